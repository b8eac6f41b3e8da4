"""Partitions that outlast a search, in a small fleet that loses workers. Workers and clients reach every router."""

from tests.simulation.cluster.fault_log import LEDGER, ROUTERS
from tests.simulation.cluster.ledger import RETRY_SECONDS
from tests.simulation.cluster.liveness import LivenessMonitor
from tests.simulation.cluster.workloads import add_small_worker, build_cluster


def run_partitions(random):
    cluster = build_cluster(random, shapes=[(4, 1), (5, 1), (5, 1), (6, 1), (3, 2), (4, 2)])
    for _ in range(random.randint(3, 8)):
        add_small_worker(cluster)
    LivenessMonitor(cluster)
    cluster.advance_time(1.5)
    for _ in range(random.randint(1, 4)):
        _open_stream(cluster)
    cluster.advance_time(2)
    side = random.sample(cluster.routers, random.randint(1, len(cluster.routers) // 2))
    others = [router for router in cluster.routers if router not in side]
    outbound = [(first.router_id, second.router_id) for first in side for second in others]
    inbound = [link[::-1] for link in outbound]
    links = random.choice([outbound + inbound] * 3 + [outbound, inbound, outbound[:1], outbound[:1] + inbound[:1]])
    intervals = [cluster.fault_log.start_fault(ROUTERS), cluster.fault_log.start_fault(LEDGER)]
    cluster.network.blocked_links += links
    repairs = [disconnect_ledger(router) for router in random.choice([side, side, others, [], cluster.routers])]
    lost_workers = []
    for _ in range(random.randint(1, 3)):
        cluster.advance_time(random.uniform(0, 6))
        if random.random() < 0.5:
            _open_stream(cluster)
        if workers := [worker for worker in cluster.workers if worker.agent.jobs and worker not in lost_workers]:
            lost_workers.append(random.choice(workers))
            intervals.append(cluster.fault_log.start_fault(lost_workers[-1]))
            lost_workers[-1].drop(is_silent=random.random() < 0.3)
    cluster.advance_time(16)
    cluster.network.blocked_links.clear()
    for repair in (*repairs, *(worker.start for worker in lost_workers)):
        repair()
    for interval in intervals:
        interval.ended_at = cluster.events.now
    return cluster


def disconnect_ledger(router):
    """Cut the running processes of `router` off from the ledger. Return the function that reconnects them."""
    events = router.cluster.events
    started_at, links = events.now, [process.core._ledger for process in router.processes]
    for link in links:
        link.get_outage_seconds = lambda: events.now - started_at
        link._deliver_operation = lambda *call, link=link: link._machine.call_later(RETRY_SECONDS, link.settle, *call)

    def reconnect_ledger():
        for link in links:
            del link.get_outage_seconds, link._deliver_operation

    return reconnect_ledger


def _open_stream(cluster):
    random = cluster.random
    client = cluster.open_stream(answer_length=random.randint(100, 400), max_tokens=400)
    if random.random() < 0.3:
        left_at = random.uniform(1, 6)
        cluster.schedule_action(left_at, client.disconnect)
        cluster.schedule_action(left_at + random.uniform(0, 4), client.connect)
