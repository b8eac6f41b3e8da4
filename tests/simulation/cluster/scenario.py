"""One random run per kind and seed: a cluster, load and faults, then repair, quiescence and the final checks."""

import logging
from collections import Counter
from functools import partial
from math import inf
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from nobleflow.protocol.generation import GRAMMAR
from nobleflow.protocol.prices import ModelPrice
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.attrition import run_attrition
from tests.simulation.cluster.behaviors import draw_behavior
from tests.simulation.cluster.client_actions import run_client_actions
from tests.simulation.cluster.cluster import WALLET_ID
from tests.simulation.cluster.fault_log import ROUTERS
from tests.simulation.cluster.faults import FaultInjector
from tests.simulation.cluster.large_clusters import run_large_cluster
from tests.simulation.cluster.lasting_faults import run_lasting_faults
from tests.simulation.cluster.limits import randomize_limits
from tests.simulation.cluster.liveness import MAX_STALL_SECONDS, LivenessMonitor
from tests.simulation.cluster.model_changes import run_model_change
from tests.simulation.cluster.partitions import run_partitions
from tests.simulation.cluster.timing_checks import (
    check_billing_follows_reader,
    check_handoffs_have_causes,
    check_interruption_has_cause,
    check_latency,
    check_unreceived_is_free,
    check_waiting_reader_is_not_billed,
)
from tests.simulation.cluster.workloads import OTHER_WALLET_ID, add_small_worker, build_cluster, start_random_client

LOAD_SECONDS = 10
BATCHED_STREAM_COUNT = 64
QUIESCENCE_TIMEOUT_SECONDS = 120

logger = logging.getLogger(__name__)


def run_scenario(kind, seed):
    """Raise AssertionError if a promise is broken. Return counts of what happened."""
    random = Random(f"{kind}-{seed}")
    id_random = Random(seed)  # The id of an SDK's retry is in frames and in the ledger.
    seeded_secrets = SimpleNamespace(token_hex=lambda byte_count: id_random.randbytes(byte_count).hex())
    with randomize_limits(random), patch("nobleflow.api.openai.retries.secrets", seeded_secrets):
        return _finish_run(SCENARIOS[kind](random))


def run_prices(random):
    """As `run_faults`, at random prices, and with many requests without max_tokens from a wallet that runs empty."""
    price = ModelPrice(random.choice([0, 1, 3, 7]), random.choice([0, 33, 100]), random.choice([0, 40, 1001]))
    cluster = build_cluster(random, price=price)
    cluster.ledger.create_wallet(wallet_id := "small", random.randint(1, 250) * (price.output_credits_per_token + 1))
    for _ in range(random.randint(3, 8)):
        start_client = partial(start_random_client, cluster, [wallet_id], max_tokens=None, stop=())
        cluster.events.schedule(random.uniform(2, 6), start_client)
    return run_faults(random, cluster)


def run_faults(random, cluster=None, start_client=start_random_client):
    """A few streams under many overlapping faults."""
    cluster = cluster or build_cluster(random)
    for _ in range(random.randint(2, 6)):
        add_small_worker(cluster)
    cluster.advance_time(1)
    LivenessMonitor(cluster)
    injector = FaultInjector(cluster)
    # Each run uses a few kinds of fault, which finds deeper interleavings than a uniform mix.
    faults = random.sample(injector.list_faults(), random.randint(2, 8))
    for _ in range(random.choice([random.randint(0, 2), random.randint(2, 16), random.randint(2, 16)])):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), random.choice(faults))
    for _ in range(random.randint(4, 14)):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), start_client, cluster)
    cluster.advance_time(LOAD_SECONDS)
    cluster.run_until(lambda: not injector.active_fault_count)
    return cluster


def run_grammars(random):
    """`faults` with tools and schemas, and with grammar processes that exit."""
    cluster = build_cluster(random)
    cluster.worker_capabilities = (GRAMMAR,)
    for _ in range(random.choice([0, 0, 3])):
        cluster.events.schedule(random.uniform(1, LOAD_SECONDS), _crash_grammar_processes, cluster)
    return run_faults(random, cluster, _start_constrained_client)


def _start_constrained_client(cluster):
    constraint = cluster.random.choice([None, "people", "people", "words", "tools"])
    fields = {"api": "native", "is_streaming": True, "is_sdk": False} if constraint == "tools" else {}
    start_random_client(cluster, constraint=constraint, has_messages=True, **fields)


def _crash_grammar_processes(cluster):
    cluster.fault_log.start_fault(ROUTERS).ended_at = cluster.events.now
    for process in cluster.list_processes():
        for channel in process.grammar_processes.channels:
            process.machine.call_later(0, lambda channel=channel: channel.is_open and channel.crash())


def run_caches(random):
    """As `run_faults`, with repeated prompts, and further workers that have caches and extra sequences."""
    cluster = build_cluster(random)
    for _ in range(random.randint(2, 5)):
        cache_tokens = random.choice([0, 1500, 50_000])
        add_small_worker(cluster, cache_tokens=cache_tokens, extra_sequence_count=2, shared_context_tokens=4000)
    for _ in range(random.randint(6, 12)):
        start_client = partial(start_random_client, cluster, [WALLET_ID, OTHER_WALLET_ID], prompt_length=700)
        cluster.events.schedule(1 + random.uniform(0, LOAD_SECONDS), start_client)
    return run_faults(random, cluster)


def run_busy(random):
    """Hundreds of simultaneous streams, which put every process into the batched mode, and a few faults."""
    cluster = build_cluster(random, shapes=[(3, 1)])
    cluster.checker.disk_search_interval = 16
    for _ in range(random.randint(50, 60)):
        cluster.add_worker(
            slot_count=random.choice([6, 8, 12]),
            prefill_tokens_per_second=random.choice([2000, 8000]),
            decode_tokens_per_second=random.choice([15, 40]),
            round_trip_seconds=random.choice([0.005, 0.05, 0.25]),
        )
    LivenessMonitor(cluster)
    cluster.advance_time(1.5)
    start_client = partial(start_random_client, cluster, [WALLET_ID, OTHER_WALLET_ID], prompt_length=20, max_tokens=50)
    for _ in range(random.randint(340, 400)):
        cluster.events.schedule(random.uniform(0, 0.5), partial(start_client, answer_length=random.randint(25, 60)))
    cluster.advance_time(0.5)
    stream_count = sum(client.response.is_open for client in cluster.clients)
    assert stream_count > BATCHED_STREAM_COUNT * len(cluster.routers), f"{stream_count=} is too low for this scenario"
    injector = FaultInjector(cluster)
    for _ in range(random.randint(0, 4)):
        cluster.events.schedule(random.uniform(0, 2), random.choice(injector.list_faults()))
    cluster.advance_time(2)
    cluster.run_until(lambda: not injector.active_fault_count)
    return cluster


def run_workers(random):
    """Healthy routers with default policies, a few correct workers, and others with generated behaviour."""
    cluster = build_cluster(random, config=CoreConfig(resume_window_seconds=5, segment_duration_seconds=4))
    for _ in range(random.randint(1, 4)):
        add_small_worker(cluster)
    shared_behavior_seed = random.choice([None, random.random()])
    faulty_workers = [
        cluster.add_worker(slot_count=4, prefill_tokens_per_second=random.choice([2000, 8000]))
        for _ in range(random.choice([1, 2, 2, 4, 8]))
    ]
    for worker in faulty_workers:
        worker.restart(draw_behavior(Random(shared_behavior_seed or random.random())))
        logger.warning("%s behaves as %s", worker.worker_id, worker.behavior)
    faults = [cluster.fault_log.start_fault(worker) for worker in faulty_workers]
    LivenessMonitor(cluster)
    cluster.advance_time(1.5)
    for _ in range(random.randint(4, 10)):
        start_client = partial(start_random_client, cluster, answer_length=random.randint(1, 20), is_streaming=True)
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), start_client)
    cluster.advance_time(LOAD_SECONDS)
    # A worker may keep a stream for long by being slow, so the monitor checks the stalls and not this timeout.
    deadline = cluster.events.now + MAX_STALL_SECONDS * (len(faulty_workers) + 2)
    cluster.run_until(lambda: cluster.events.now > deadline or not _count_waiting_clients(cluster), inf, 0.5)
    for worker, fault in zip(faulty_workers, faults, strict=True):
        worker.restart()
        fault.ended_at = cluster.events.now
    return cluster


def run_overload(random):
    """Bursts of requests for more slots than exist, with answers that outlast the search for a worker."""
    cluster = build_cluster(random, shapes=[(3, 1), (5, 1), (3, 2)])
    for _ in range(random.randint(2, 6)):
        cluster.add_worker(slot_count=random.randint(1, 4), decode_tokens_per_second=10)
    LivenessMonitor(cluster)
    cluster.advance_time(1.5)
    injector = FaultInjector(cluster)
    for _ in range(random.randint(1, 3)):
        burst_time, burst_seconds = random.uniform(0.1, LOAD_SECONDS), random.choice([0, 0.1, 2])
        if random.random() < 0.4:
            fault = random.choice([injector.inject_ledger_outage, injector.inject_unreliable_ledger])
            cluster.events.schedule(burst_time - 0.1, fault)
        for _ in range(random.randint(10, 40)):
            fields = {"answer_length": random.choice([5, 120, 120]), "max_tokens": 120, "stop": ()}
            start_client = partial(start_random_client, cluster, **fields)
            cluster.events.schedule(burst_time + random.uniform(0, burst_seconds), start_client)
    cluster.advance_time(LOAD_SECONDS + 2)
    cluster.run_until(lambda: not injector.active_fault_count)
    return cluster


SCENARIOS = {
    "faults": run_faults,
    "prices": run_prices,
    "grammars": run_grammars,
    "caches": run_caches,
    "busy": run_busy,
    "workers": run_workers,
    "clients": run_client_actions,
    "large": run_large_cluster,
    "overload": run_overload,
    "attrition": run_attrition,
    "models": run_model_change,
    "lasting": run_lasting_faults,
    "partitions": run_partitions,
}


def _count_waiting_clients(cluster):
    return sum(client.is_connected and not client.is_finished for client in cluster.clients)


def _finish_run(cluster):
    cluster.run_until(lambda: not cluster.describe_remaining_work(), QUIESCENCE_TIMEOUT_SECONDS, step_seconds=0.5)
    for client in cluster.clients:
        client.disconnect()
    counts = Counter(client.error.code for client in cluster.clients if client.error)
    for stream in cluster.checker.check_final_state():
        check_billing_follows_reader(cluster, stream)
        check_waiting_reader_is_not_billed(cluster, stream)
        check_unreceived_is_free(cluster, stream)
        check_interruption_has_cause(cluster, stream)
        check_handoffs_have_causes(cluster, stream)
        counts["timed_tokens"] += check_latency(cluster, stream)
        counts["tokens"] += len(stream.token_ids)
        counts["cache_hits"] += stream.summary.end.cached_token_count > 0
        counts["handoffs"] += len(stream.summary.assignments[1:])
        counts[stream.end.reason] += 1
    counts["takeovers"] = sum(process.core.metrics.takeover_count for process in cluster.list_processes())
    counts["added_holders"] = sum(len(process.core.journal._context.added_ids) for process in cluster.list_processes())
    return counts
