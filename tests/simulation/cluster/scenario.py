"""One random run per seed: a random cluster, load and faults, then repair, quiescence and the final checks.

python -m tests.simulation.cluster.scenario FIRST_SEED SEED_COUNT [PROCESS_COUNT]
"""

import logging
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random

from nobleflow.router.core_config import CoreConfig
from tests.simulation.cluster.cluster import WALLET_ID, SimulatedCluster
from tests.simulation.cluster.faults import FaultInjector

LOAD_SECONDS = 10
QUIESCENCE_TIMEOUT_SECONDS = 120


def run_scenario(seed):
    """Raise AssertionError if a promise is broken. Return counts of what happened."""
    cluster = build_cluster(seed)
    random, injector = cluster.random, FaultInjector(cluster)
    # Each run uses a few kinds of fault, which finds deeper interleavings than a uniform mix.
    faults = random.sample(injector.list_faults(), random.randint(2, 8))
    for _ in range(random.randint(2, 16)):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), random.choice(faults))
    for index in range(random.randint(4, 14)):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), start_client, cluster, f"key{index}")
    cluster.advance_time(LOAD_SECONDS)
    cluster.run_until(lambda: not injector.active_fault_count)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), QUIESCENCE_TIMEOUT_SECONDS, step_seconds=0.5)
    for client in cluster.clients:
        client.disconnect()
    cluster.checker.check_final_state()
    counts = Counter(client.end.reason if client.end else "no_end" for client in cluster.clients)
    counts["handoffs"] = sum(job.epoch > 1 for worker in cluster.workers for job in worker.list_jobs())
    counts["takeovers"] = sum(process.core.metrics.takeover_count for process in cluster.list_processes())
    counts["tokens"] = sum(map(len, cluster.checker.token_ids.values()))
    return counts


def build_cluster(seed):
    random = Random(f"cluster-{seed}")
    config = CoreConfig(
        resume_window_seconds=random.choice([2, 5]),
        segment_duration_seconds=random.choice([1, 4]),
        speculative_standby=random.random() < 0.8,
        predictive_handoff=random.random() < 0.8,
        interference_limit=random.random() < 0.8,
        slow_worker_replacement=random.random() < 0.8,
        reserve_share=random.choice([0, 0.3]),
        comparison_threshold_seconds=random.choice([0.01, 0.7]),
        fence_delay_seconds=random.choice([0, 0.85]),
    )
    router_count, process_count = random.choice([(3, 1), (3, 1), (3, 1), (4, 1), (5, 1), (3, 2)])
    cluster = SimulatedCluster(seed=seed, router_count=router_count, process_count=process_count, config=config)
    cluster.min_flush_seconds = random.choice([0.001, 0.01, 0.03])
    cluster.ledger.create_wallet("nearly-empty", random.randint(0, 300))
    for router in cluster.routers:
        router.clock_rate = random.uniform(0.99, 1.01)
        router.unix_offset_seconds = random.uniform(-30, 30)
    cluster.start()
    for _ in range(random.randint(2, 6)):
        cluster.add_worker(
            slot_count=random.randint(1, 3),
            prefill_tokens_per_second=random.choice([400, 2000, 8000]),
            decode_tokens_per_second=random.choice([8, 15]),
            round_trip_seconds=random.choice([0.005, 0.05, 0.25]),
        )
    cluster.advance_time(1)
    return cluster


def start_client(cluster, idempotency_key):
    random, schedule = cluster.random, cluster.events.schedule
    fields = {
        "wallet_id": random.choice([WALLET_ID, WALLET_ID, "nearly-empty"]),
        "answer_length": random.randint(1, 60),
        "max_tokens": random.choice([1, 20, 100, 100]),
        "prompt_length": random.choice([5, 200, 700]),
        "is_max_tokens_default": random.random() < 0.2,
        "is_background": random.random() < 0.15,
        "stop": random.choice([(), (), ("s t", "ee")]),
        "idempotency_key": random.choice([None, idempotency_key, idempotency_key]),
    }
    client = cluster.open_stream(**fields)
    delay_seconds = random.expovariate(0.7)
    behavior = random.choice(["read", "read", "resume", "abandon", "cancel", "duplicate", "pause"])
    if behavior in ("resume", "abandon"):
        schedule(delay_seconds, client.disconnect)
    if behavior == "resume":
        schedule(delay_seconds + random.expovariate(0.7), client.connect)
    if behavior == "cancel":
        schedule(delay_seconds, client.cancel)
    if behavior == "duplicate":
        schedule(random.choice([0, min(delay_seconds, 1)]), lambda: cluster.open_stream(**fields))
    if behavior == "pause":
        response = client.response
        schedule(delay_seconds, response.set_paused, True)
        schedule(delay_seconds + random.expovariate(0.7), response.set_paused, False)


def try_scenario(seed):
    try:
        return run_scenario(seed)
    except Exception:
        print(f"seed={seed} failed\n{traceback.format_exc(limit=-3)}", flush=True)
        return Counter(failed_seeds=1)


def main(first_seed, seed_count, process_count=None):
    logging.disable()
    with ProcessPoolExecutor(process_count) as executor:
        totals = sum(executor.map(try_scenario, range(first_seed, first_seed + seed_count), chunksize=4), Counter())
    print(f"{seed_count=}", dict(totals))
    return 1 if totals["failed_seeds"] else 0


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
