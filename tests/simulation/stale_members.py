"""Clusters whose members have missed the end of a segment, or wait for the ledger."""

from functools import partial

from nobleflow.journal.storage.catalog import Catalog, encode_catalog
from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import RevokeSegment
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import assert_progress, start_stream


def get_phase(router, client):
    return router.processes[0].core.journal.get_phase(parse_receipt(client.receipt).segment_id)


def can_end_again(cluster, client, routers):
    """Ask `routers` to cancel the stream, and return whether one of them reports that ending."""
    cluster.ledger.apply_operation = lambda operation: apply_operation(cluster.ledger.state, operation)
    outcomes = []
    for _ in range(10):
        for router in routers:
            process = router.processes[0]
            process.core.stream_service.query_stream(
                client.receipt, None, lambda outcome, _: outcomes.append(outcome), cancels=True
            )
        cluster.advance_time(1)
    assert outcomes
    return any((end := getattr(outcome, "end", None)) and end.reason == "cancelled" for outcome in outcomes)


def force_close_without_two_members(fault, survivor_index, *, is_ledger_available=True):
    """Return the cluster, the client, the survivor, which is down again, and the two others, which have returned."""
    cluster, client, absent_routers = start_stream(3)
    survivor = absent_routers.pop(survivor_index)
    client.disconnect()
    cluster.advance_time(1)
    for router in absent_routers:
        {"pause": router.pause, "partition": partial(cluster.isolate_router, router), "power": router.kill}[fault]()
    cluster.isolate_router(survivor)
    cluster.advance_time(4)
    force_close(cluster, survivor, client)
    cluster.run_until(lambda: get_phase(survivor, client) == "closed")
    cluster.advance_time(1)
    survivor.kill(is_power_loss=True)
    cluster.ledger.outage_started_at = None if is_ledger_available else cluster.events.now
    cluster.network.blocked_links.clear()
    for router in absent_routers:
        router.start() if fault == "power" else router.resume()
    return cluster, client, survivor, absent_routers


def expire_stream_without_one_member(retention_seconds=1):
    """The two other members then lose the tombstone, as 0.3.0 discarded the horizons of 0.2.0."""
    config = CoreConfig(retention_seconds=retention_seconds, segment_duration_seconds=1)
    cluster = SimulatedCluster(config=config).start(worker_count=1)
    *upgraded_routers, absent = cluster.routers
    client = cluster.open_stream(router=upgraded_routers[0], answer_length=100, max_tokens=100)
    cluster.run_until(lambda: len(client.token_ids) > 10)
    absent.kill()
    cluster.run_until(lambda: {get_phase(router, client) for router in upgraded_routers} == {"deleted"}, 120)
    for router in upgraded_routers:
        router.kill()
        router.disks[0].files["catalog"] = bytearray(encode_catalog(Catalog()))
    return cluster, client


def restore_former_members(*, is_stream_finished):
    """Replace all three members, and start their backups where they reach only each other and the ledger."""
    cluster, client, former_members = start_stream(6)
    backups = {router: router.disks[0].copy() for router in former_members}
    for router in former_members:
        cluster.lose_router(router)
        cluster.advance_time(15)
    if is_stream_finished:
        cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), 120)
    client.disconnect()
    for router, backup in backups.items():
        cluster.isolate_router(router, cluster.routers)
        router.disks[0] = backup
        router.start()
    return cluster, client, former_members


def restart_all_routers(cluster):
    for router in cluster.routers:
        if router.is_running:
            router.kill()
    for router in cluster.routers:
        router.start()


def force_close(cluster, router, client):
    """Act as the operator's command, which revokes the segment in the ledger first."""
    segment_id = parse_receipt(client.receipt).segment_id
    cluster.ledger.apply_operation(RevokeSegment(segment_id))
    router.processes[0].core.force_close_segment(segment_id)


def assert_wait_for_ledger(cluster, client, router):
    """The stream is unavailable for longer than any timeout, and then continues exactly when the ledger returns."""
    token_ids = list(client.token_ids)
    for _ in range(4):
        client.connect(router)
        response = client.response
        cluster.run_until(lambda response=response: not response.is_open, timeout_seconds=5)
        assert response.error.code == "unavailable"
        client.disconnect()
        cluster.advance_time(10)
    assert (client.token_ids, client.end) == (token_ids, None)

    cluster.ledger.outage_started_at = None
    cluster.advance_time(1)
    client.connect(router)
    assert_progress(cluster, client)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 120, step_seconds=0.5)
    [stream] = cluster.checker.check_final_state()
    assert len(stream.token_ids) == client.request.max_tokens
