"""A rolling change of a model's weights, under the same name, while streams are open."""

from functools import partial

from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.fault_log import ROUTERS
from tests.simulation.cluster.workloads import build_cluster, start_random_client

NEW_MODEL = replace(SIMULATED_MODEL, fingerprint="simulated-2")


def run_model_change(random):
    """The routers restart one by one with the new model, and workers of both models come and go."""
    cluster = build_cluster(random, shapes=[(3, 1), (3, 2), (4, 1)])
    fault = cluster.fault_log.start_fault(ROUTERS)
    for router in 2 * cluster.routers:
        cluster.add_worker(router=router, slot_count=4, decode_tokens_per_second=8)
    cluster.advance_time(1.5)
    cluster.config = replace(cluster.config, models=(NEW_MODEL,))
    for router in random.sample(cluster.routers, len(cluster.routers)):
        for _ in range(random.randint(2, 5)):
            fields = {"answer_length": random.choice([5, 150]), "max_tokens": 150, "is_streaming": True}
            cluster.events.schedule(random.uniform(0, 2), partial(start_random_client, cluster, **fields))
        cluster.advance_time(random.uniform(2, 4))
        if random.random() < 0.5:
            drain_router(cluster, router)
        router.kill()
        router.start()
        cluster.run_until(cluster.is_ready)
        for _ in range(2):
            worker = cluster.add_worker(router=router, slot_count=4, decode_tokens_per_second=8)
            worker.profile = worker.generator.profile = replace(worker.profile, model_fingerprint=NEW_MODEL.fingerprint)
        cluster.advance_time(random.uniform(1, 3))
        random.choice(cluster.workers).drop(is_silent=random.random() < 0.5)
    cluster.advance_time(5)
    _check_one_model_per_stream(cluster)
    for worker in cluster.workers:
        worker.profile = replace(worker.profile, model_fingerprint=NEW_MODEL.fingerprint)
        worker.restart()
        cluster.fault_log.start_fault(worker).ended_at = cluster.events.now
    fault.ended_at = cluster.events.now
    return cluster


def _check_one_model_per_stream(cluster):
    fingerprints = {}
    for worker in cluster.workers:
        for job in worker.list_jobs():
            fingerprint = fingerprints.setdefault(job.receipt, worker.profile.model_fingerprint)
            assert fingerprint == worker.profile.model_fingerprint, f"{job.receipt} reached workers of two models"
