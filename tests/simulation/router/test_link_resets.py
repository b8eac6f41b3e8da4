"""The death of a peer costs each survivor little."""

from nobleflow.scheduling.handoff import Handoff
from tests.simulation.cluster.cluster import SimulatedCluster


def test_link_reset_reaches_the_streams_of_that_peer_once(monkeypatch):
    cluster = SimulatedCluster(router_count=4).start()
    leader, lender = cluster.routers[0], cluster.routers[3]
    cluster.add_worker(router=leader, slot_count=2)
    cluster.add_worker(router=lender, slot_count=1)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=leader, answer_length=150) for _ in range(3)]
    cluster.run_until(lambda: all(client.token_times for client in clients))
    reset_handoffs = []
    monkeypatch.setattr(Handoff, "handle_link_reset", lambda handoff, *_: reset_handoffs.append(handoff))

    for _ in range(5):
        leader.processes[0].handle_link_reset(lender.processes[0].info.process_id)

    assert len(reset_handoffs) == 1
