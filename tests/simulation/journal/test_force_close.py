"""A forced close leaves no credits reserved, however far the surviving copy lags."""

from random import Random

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.router.admin.segment_routes import LEADER_WAIT_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.workloads import add_small_worker, build_cluster, start_random_client
from tests.simulation.stale_members import force_close
from tests.support.simulation.router_scenarios import start_stream


@pytest.mark.parametrize("seed", range(10))
def test_no_reservation_of_a_forced_segment_stays_open(seed):
    random = Random(seed)
    cluster = build_cluster(random, shapes=[(3, 1)])
    ledger, (survivor, *lost_routers) = cluster.ledger, cluster.routers
    for _ in range(8):
        add_small_worker(cluster)
    cluster.advance_time(1)
    for _ in range(20):
        cluster.events.schedule(random.uniform(0, 2), start_random_client, cluster)
    cluster.events.schedule(random.uniform(0.5, 2), cluster.isolate_router, survivor)
    cluster.advance_time(2)
    for router in lost_routers:
        cluster.lose_router(router)
    for client in cluster.clients:
        client.disconnect()
    cluster.advance_time(10)
    # The copy may lack a settlement, so a conflict is no defect here.
    ledger.apply_operation = lambda operation: apply_operation(ledger.state, operation)
    for client in cluster.clients:
        client.disconnect()
    core = survivor.processes[0].core
    segment_ids = tuple(core.journal.list_open_segments())

    for segment_id in segment_ids:
        core.force_close_segment(segment_id)
    cluster.run_until(lambda: not core.journal.list_open_segments())

    states = [record.state for record in ledger.state.receipts.values() if record.receipt.startswith(segment_ids)]
    assert states and "reserved" not in states


def test_member_stays_alive_for_the_command_while_any_other_router_reaches_it():
    """The command refuses while a member is alive and does not answer."""
    cluster = SimulatedCluster(router_count=5).start()
    operator_router, relay, member, *_ = cluster.routers
    cluster.isolate_router(member, [router for router in cluster.routers if router is not relay])
    peer = operator_router.processes[0]._membership.get_peer(member.processes[0].info.process_id)
    cluster.advance_time(LEADER_WAIT_SECONDS - 1)
    for _ in range(100):
        cluster.advance_time(0.2)
        assert peer.is_alive

    member.kill(is_power_loss=True)

    cluster.run_until(lambda: not peer.is_alive, timeout_seconds=LEADER_WAIT_SECONDS)


def test_stream_that_the_remaining_copy_lacks_ends_as_interrupted():
    cluster, first_client, (leader, follower, survivor) = start_stream(3)
    cluster.add_worker(router=leader)
    cluster.advance_time(1.5)
    cluster.isolate_router(survivor)
    client = cluster.open_stream(router=leader, answer_length=200)
    cluster.run_until(lambda: client.receipt)
    assert parse_receipt(client.receipt).segment_id == parse_receipt(first_client.receipt).segment_id
    for caller, router in (first_client, leader), (client, follower):
        caller.disconnect()
        cluster.lose_router(router)
    cluster.advance_time(10)
    force_close(cluster, survivor, client)
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    client.connect(survivor)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("journal_lost", 0), client.error
    assert cluster.ledger.get_record(client.receipt).charged == 0
