"""Reads of long finished streams share the event loop with everything else."""

from collections import Counter
from itertools import pairwise

from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.router.core_config import CoreConfig
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster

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
