from random import Random

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from nobleflow.dataplane.batches import RunBatch, build_run_batch
from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.tables import INDEX_MASK
from nobleflow.dataplane.token_store import ENDED_EPOCH, TokenStore
from nobleflow.protocol.vocabulary import pack_vocabulary
from tests.unit.dataplane.support import decode_tokens, list_runs, list_texts, token_lists


def create_store(stream_count):
    store = TokenStore(VocabularyTable(), Random(0))
    logs = [store.create_log() for _ in range(stream_count)]
    for log in logs:
        log.epoch = 1
    return store, logs, np.array([log.handle & INDEX_MASK for log in logs])


def join_batches(*batches):
    return RunBatch(*(bytearray().join(getattr(batch, name) for batch in batches) for name in ("runs", "token_ids")))


def test_stored_run_has_a_fixed_layout():
    batch = build_run_batch(7, 2, 300, [1, 1 << 24])
    assert batch.runs.hex() == "0700000000000000" + "02000000" + "2c010000" + "02000000" + "00000000"
    assert batch.token_ids.hex() == "01000000" + "00000001"


@given(token_lists, st.integers(0, 12))
@example([b"\xf0", b"\x9f", b"", b"\x8c", b"\x8c"], 4)
def test_read_from_any_offset_gives_the_texts_of_a_read_from_the_start(tokens, offset):
    store, _, _ = create_store(0)
    store.read_text(np.zeros(1, np.uint32), pack_vocabulary([b"another vocabulary"]), 0, 0, range(1))
    offsets = range(min(offset, len(tokens)), len(tokens))
    batch = store.read_text(np.arange(len(tokens), dtype=np.uint32), pack_vocabulary(tokens), 0, 5, offsets)
    assert list_texts(batch) == decode_tokens(tokens)[offsets.start :]
    assert list_runs(batch) == [(5, offsets.start, list(offsets))]


@given(st.lists(st.integers(0, 255), max_size=12))
def test_any_bytes_decode_as_in_the_standard_library(values):
    store, _, _ = create_store(0)
    token_ids, vocabulary = np.array([*values, 10], np.uint32), pack_vocabulary([bytes([n]) for n in range(256)])
    batch = store.read_text(token_ids, vocabulary, 0, 0, range(len(token_ids)))
    assert "".join(list_texts(batch)) == bytes([*values, 10]).decode(errors="replace")


def test_interleaved_streams_outgrow_their_regions_and_keep_their_tokens():
    store, logs, log_indexes = create_store(3)
    for offset in range(0, 5000, 250):
        runs = [build_run_batch(index, 1, offset, range(index + offset, index + offset + 250)) for index in range(3)]
        store.append_runs(join_batches(*runs), log_indexes)
    assert [store.get_token_ids(log).tolist() for log in logs] == [list(range(n, n + 5000)) for n in range(3)]
    assert [store.release_log(log).token_count for log in logs] == [5000] * 3
    assert len(store) == 0


@pytest.mark.parametrize(("log_epoch", "offset"), [(2, 0), (ENDED_EPOCH, 0), (1, 1)])
def test_run_that_does_not_continue_its_stream_is_a_defect(log_epoch, offset):
    store, [log], log_indexes = create_store(1)
    log.epoch = log_epoch
    with pytest.raises(AssertionError):
        store.append_runs(build_run_batch(0, 1, offset, [1]), log_indexes)


def test_each_process_gets_the_text_of_its_own_readers():
    store, logs, log_indexes = create_store(3)
    vocabulary = pack_vocabulary([b"a", b"\xc3", b"\xa9"])
    store.append_runs(build_run_batch(0, 1, 0, [1]), log_indexes)
    store.subscribe_readers(logs[0], vocabulary, 0, [(9, 90)])
    store.subscribe_readers(logs[0], vocabulary, 0, [(1, 10), (2, 20)])
    store.subscribe_readers(logs[2], vocabulary, 0, [(1, 11)])
    batch = join_batches(*(build_run_batch(*run) for run in [(0, 1, 1, [2, 0]), (1, 1, 0, [0]), (2, 1, 0, [0])]))
    store.append_runs(batch, log_indexes)

    deliveries = {id_: (list_runs(text), list_texts(text)) for id_, text in store.list_deliveries(batch, log_indexes)}

    assert deliveries == {1: ([(10, 1, [2, 0]), (11, 0, [0])], ["é", "a", "a"]), 2: ([(20, 1, [2, 0])], ["é", "a"])}
