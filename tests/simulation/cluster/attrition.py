"""Routers that never return. No stream may need one of them, so the final checks prove that none hangs."""

from functools import partial

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.vocabulary import pack_vocabulary
from tests.simulation.cluster.fault_log import ROUTERS
from tests.simulation.cluster.faults import FaultInjector
from tests.simulation.cluster.workloads import build_cluster, start_random_client
from tests.support.simulation.memory_storage import MemoryDisk

SECONDS_BETWEEN_LOSSES = 15
DRAIN_TIMEOUT_SECONDS = 10


def run_attrition(random):
    """Long streams while routers are lost or retired one by one, with any other fault in between."""
    cluster = build_cluster(random, shapes=[(3, 1), (3, 2), (4, 1), (5, 1), (6, 1), (4, 2)])
    for _ in range(4):
        cluster.add_worker(slot_count=8, decode_tokens_per_second=8)
    cluster.advance_time(1.5)
    injector = FaultInjector(cluster)
    router_faults = [injector.inject_router_crash, injector.inject_cluster_crash, injector.inject_partition]
    router_faults += [injector.inject_router_pause, injector.inject_full_disk, injector.inject_drain]
    for _ in range(random.randint(1, 3)):
        for _ in range(random.randint(2, 5)):
            fields = {"answer_length": random.choice([5, 150, 400]), "max_tokens": 400, "is_streaming": True}
            cluster.events.schedule(random.uniform(0, 3), partial(start_random_client, cluster, **fields))
        cluster.advance_time(random.uniform(3, 6))
        router = random.choice(cluster.routers)
        if random.random() < 0.3:
            drain_router(cluster, router)
        cluster.lose_router(router, is_power_loss=random.random() < 0.5)
        if len(cluster.routers) == 2:
            _restart_one_of_two_routers(cluster, random.choice(cluster.routers))
            cluster.add_router()
        cluster.advance_time(SECONDS_BETWEEN_LOSSES)
        if random.random() < 0.6:
            injector.select_lossy_router()
            random.choice([*router_faults, injector.inject_disk_loss])()
            cluster.run_until(lambda: not injector.active_fault_count)
            cluster.advance_time(SECONDS_BETWEEN_LOSSES)
    if random.random() < 0.3:
        _replace_all_routers(cluster)
    return cluster


def add_router_of_another_model(cluster):
    cluster.add_router()
    router = cluster.routers[-1]
    router.kill()
    router.vocabularies.by_model[SIMULATED_MODEL.name] = pack_vocabulary([b" other"])
    router.start()


def _replace_all_routers(cluster):
    """The final checks then read every answer from routers that were never configured with its vocabulary."""
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    old_routers = cluster.routers.copy()
    for _ in range(3):
        add_router_of_another_model(cluster)
    for router in old_routers:
        cluster.advance_time(SECONDS_BETWEEN_LOSSES)
        cluster.lose_router(router)


def drain_router(cluster, *routers):
    """Return when the routers would exit."""
    processes = [process for router in routers for process in router.processes]
    fault = cluster.fault_log.start_fault(ROUTERS)
    for process in processes:
        process.core.start_drain()
    cluster.run_until(lambda: all(process.core.is_drained() for process in processes), DRAIN_TIMEOUT_SECONDS)
    for process in processes:
        process.core.journal.resign()
    cluster.advance_time(0.1)
    fault.ended_at = cluster.events.now


def _restart_one_of_two_routers(cluster, router):
    """A graceful restart may come at any time. A crash, with any disk, may come once the third voter is removed."""
    random, fault = cluster.random, cluster.fault_log.start_fault(ROUTERS)
    if random.random() < 0.7:
        cluster.advance_time(random.choice([0, 1, 10]))
        drain_router(cluster, router)
        router.kill()
    else:
        cluster.advance_time(35)
        router.kill(is_power_loss=random.random() < 0.5)
        if random.random() < 0.5:
            router.disks = [MemoryDisk() for _ in router.disks]
    cluster.advance_time(random.uniform(0, 2))
    router.start()
    cluster.advance_time(3)
    fault.ended_at = cluster.events.now
