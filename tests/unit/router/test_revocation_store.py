"""A change of a long revocation list writes few bytes, and only a complete list is loaded."""

import json
import zlib
from unittest.mock import Mock

import pytest

from nobleflow.network.files import replace_file
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.runtime import revocation_store
from nobleflow.router.runtime.revocation_store import MAX_HEAD_ENTRIES, RevocationStore

ENTRIES = [("key", f"wallet-{index}", "key") for index in range(10_001)]


def open_store(directory, version=3):
    store = RevocationStore(directory / "revocations", ClusterVersion(version))
    return store, store.load_entries()


def test_one_revocation_writes_few_bytes(tmp_path, monkeypatch):
    open_store(tmp_path)[0].store_entries(ENTRIES[:-1])
    monkeypatch.setattr(revocation_store, "replace_file", write := Mock(wraps=replace_file))

    open_store(tmp_path)[0].store_entries(ENTRIES)

    assert 0 < sum(len(call.args[1]) for call in write.call_args_list) < 1000
    assert open_store(tmp_path)[1] == ENTRIES


def test_earlier_release_can_read_the_list_until_the_version_rises(tmp_path):
    open_store(tmp_path, version=2)[0].store_entries(ENTRIES[:-1])
    assert list(map(tuple, json.loads(zlib.decompress((tmp_path / "revocations").read_bytes())))) == ENTRIES[:-1]

    open_store(tmp_path)[0].store_entries(ENTRIES)

    assert open_store(tmp_path)[1] == ENTRIES


@pytest.mark.parametrize("damage", ["missing", "truncated", "of another list"])
def test_list_with_a_damaged_chunk_is_not_loaded(tmp_path, damage):
    store, _ = open_store(tmp_path)
    store.store_entries(ENTRIES[:1000])
    store.store_entries(ENTRIES)
    path = tmp_path / "revocations.0"
    if damage == "missing":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[:-1] if damage == "truncated" else zlib.compress(b"[]"))

    store, entries = open_store(tmp_path)

    assert (store.entry_count, entries) == (None, [])


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("failing_index", range(6))
def test_failed_write_loses_no_stored_entry(tmp_path, monkeypatch, failing_index, is_written):
    def write_file(path, content):
        fails = write.call_count == failing_index + 1
        if is_written or not fails:
            replace_file(path, content)
        if fails:
            raise OSError

    monkeypatch.setattr(revocation_store, "replace_file", write := Mock(side_effect=write_file))
    store, _ = open_store(tmp_path)
    error_count = 0
    for count in range(200, 6 * MAX_HEAD_ENTRIES, 200):
        try:
            store.store_entries(ENTRIES[:count])
        except OSError:
            error_count += 1
        entries = open_store(tmp_path)[1]
        assert entries == ENTRIES[: len(entries)] and len(entries) >= (store.entry_count or 0)

    assert (error_count, store.entry_count) == (1, count)
