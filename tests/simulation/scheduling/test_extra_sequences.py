"""A worker's extra sequences continue the streams of lost workers, within its memory."""

import pytest
from msgspec.structs import replace

from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER_LENGTH = 400
RESERVED_TOKEN_COUNT = 20 + ANSWER_LENGTH


def open_stream(cluster):
    return cluster.open_stream(
        router=cluster.routers[0], prompt_length=20, answer_length=ANSWER_LENGTH, max_tokens=ANSWER_LENGTH
    )


def start_full_fleet(*, extra_sequence_count, shared_context_tokens, router_index=0, max_slots=8):
    """Return the cluster, a worker with one slot and extra sequences, and a worker with two slots."""
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys="never")).start()
    survivor = cluster.add_worker(router=cluster.routers[router_index], slot_count=1)
    survivor.max_slots = max_slots
    survivor.generator.profile = replace(
        survivor.profile, extra_sequence_count=extra_sequence_count, shared_context_tokens=shared_context_tokens
    )
    other = cluster.add_worker(router=cluster.routers[0], slot_count=2)
    cluster.advance_time(1.5)
    clients = [open_stream(cluster) for _ in range(3)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    cluster.advance_time(1)
    return cluster, survivor, other


@pytest.mark.parametrize("router_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize(
    ("extra_sequence_count", "shared_context_tokens", "max_slots", "expected_interruption_count"),
    [
        (2, 3 * RESERVED_TOKEN_COUNT, 8, 0),
        (2, 3 * RESERVED_TOKEN_COUNT - 1, 8, 1),
        (1, 3 * RESERVED_TOKEN_COUNT, 8, 1),
        (2, 3 * RESERVED_TOKEN_COUNT, 4, 1),
        (0, 3 * RESERVED_TOKEN_COUNT, 8, 2),
    ],
    ids=["fits", "memory", "count", "credential", "undeclared"],
)
def test_handoffs_take_the_extra_sequences_that_fit(
    router_index, extra_sequence_count, shared_context_tokens, max_slots, expected_interruption_count
):
    cluster, survivor, other = start_full_fleet(
        extra_sequence_count=extra_sequence_count,
        shared_context_tokens=shared_context_tokens,
        router_index=router_index,
        max_slots=max_slots,
    )

    other.drop()
    cluster.run_until(lambda: all(client.is_finished for client in cluster.clients), timeout_seconds=60)

    completed = [client for client in cluster.clients if len(client.token_ids) == ANSWER_LENGTH]
    assert len(completed) == 3 - expected_interruption_count
    assert max(client.get_longest_stall() for client in completed) < 0.6
    assert len(survivor.list_jobs()) == len(completed), "the worker got a job that it had to refuse"


def test_new_stream_gets_no_extra_sequence():
    cluster, survivor, _ = start_full_fleet(extra_sequence_count=2, shared_context_tokens=100_000)

    client = open_stream(cluster)
    cluster.advance_time(2)

    assert not client.token_ids and len(survivor.list_jobs()) == 1
