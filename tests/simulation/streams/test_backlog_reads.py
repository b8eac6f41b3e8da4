"""Reads of long finished streams share the event loop with everything else."""

from collections import Counter
from itertools import pairwise
from unittest.mock import patch

from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.router.core.config import CoreConfig
from nobleflow.streams.messages import SHORT_BACKLOG_TOKENS
from nobleflow.streams.readers.reader import Reader
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import start_relayed_stream

ANSWER_TOKENS = 6000
READER_COUNT = 20


def test_long_backlogs_are_read_in_bounded_parts_per_flush():
    models = (replace(SIMULATED_MODEL, max_tokens_per_second=4000),)
    cluster = SimulatedCluster(config=CoreConfig(models=models)).start(0)
    cluster.add_worker(decode_tokens_per_second=3000)
    cluster.advance_time(2)
    router = cluster.routers[0]
    writer = cluster.open_stream(router=router, answer_length=ANSWER_TOKENS, max_tokens=ANSWER_TOKENS)
    cluster.run_until(lambda: writer.is_finished)
    readers = [Client(cluster, writer.request, writer.receipt) for _ in range(READER_COUNT)]

    for reader in readers:
        reader.connect(router)
    cluster.run_until(lambda: all(reader.is_finished for reader in readers))

    assert all(reader.token_ids == writer.token_ids for reader in readers)
    assert len(writer.token_ids) == ANSWER_TOKENS
    token_counts_by_time = Counter()
    for reader in readers:
        for (_, earlier_count), (time, count) in pairwise([(0, 0), *reader.response.arrivals]):
            token_counts_by_time[time] += count - earlier_count
    assert max(token_counts_by_time.values()) < READER_COUNT * ANSWER_TOKENS / 4


def test_reader_stays_live_although_a_long_run_overtakes_its_renewal():
    cluster, client = start_relayed_stream()
    cluster.run_until(lambda: len(client.token_ids) > SHORT_BACKLOG_TOKENS)
    [process] = cluster.routers[2].processes
    [reader] = process.core._reader_registry.readers.values()
    first_index = len(client.token_ids) - 1

    with patch.object(Reader, "_next_offset", 0):
        reader.subscribe(process.machine.monotonic())
    cluster.advance_time(1)

    assert max(later - earlier for earlier, later in pairwise(client.token_times[first_index:])) < 0.09
