"""Clusters of several neighborhoods, in which most workers, readers and spare connections are far from the leader."""

from tests.simulation.cluster.faults import FaultInjector
from tests.simulation.cluster.liveness import LivenessMonitor
from tests.simulation.cluster.workloads import add_small_worker, build_cluster, start_random_client

LOAD_SECONDS = 10
SHAPES = [(20, 1), (10, 2), (6, 4), (6, [8, 4, 2, 2, 1, 1])]


def run_large_cluster(random):
    """Any faults."""
    cluster = build_cluster(random, SHAPES, zone_count=random.choice([1, 2, 3]))
    for _ in range(random.choice([2, 6, 30])):
        add_small_worker(cluster)
    cluster.advance_time(1.5)
    LivenessMonitor(cluster)
    injector = FaultInjector(cluster)
    faults = random.sample(injector.list_faults(), random.randint(2, 8))
    for _ in range(random.randint(0, 24)):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), random.choice(faults))
    for _ in range(random.randint(10, 40)):
        cluster.events.schedule(random.uniform(0, LOAD_SECONDS), start_random_client, cluster)
    cluster.advance_time(LOAD_SECONDS)
    cluster.run_until(lambda: not injector.active_fault_count)
    return cluster
