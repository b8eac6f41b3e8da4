"""A guest moves, and its move counts as successful, only while the leaders of all its jobs answer."""

from random import Random
from unittest.mock import Mock

from nobleflow.scheduling.trust.history import WorkerHistory
from nobleflow.scheduling.workers import unserved_models as guests
from nobleflow.scheduling.workers.unserved_models import UnservedModelWorkers

WORKER_ID = "worker"
LEADER_ID = 1


def create_guest_table():
    """Return a table, its mock dependencies, and a session whose job "second" has no leader."""
    history, dependencies = WorkerHistory(), Mock()
    dependencies.histories.get_history.return_value = history
    jobs = {"first": Mock(lease=Mock(source_id=LEADER_ID)), "second": Mock(lease=Mock(source_id=None))}
    session = Mock(worker=Mock(worker_id=WORKER_ID, history=history, jobs=jobs, connected_at=0.0))
    table = UnservedModelWorkers(
        dependencies.membership, dependencies.histories, dependencies.inquiries, dependencies.move_worker, Random(0)
    )
    return table, dependencies, session


def test_guest_moves_only_once_all_leaders_answer(monkeypatch):
    monkeypatch.setattr(guests, "matches_pool_key", lambda *_: True)
    monkeypatch.setattr(guests, "compute_fingerprint_digest", lambda _: b"")
    table, dependencies, session = create_guest_table()
    target = Mock(load=Mock(pools=["pool"]))
    dependencies.membership.list_serving_peers.return_value = [target]
    table.add_session(session, "model", "fingerprint", 0.0)

    table.check_sessions({WORKER_ID: session}, 10.0)
    dependencies.move_worker.assert_not_called()

    session.worker.jobs["second"].lease.source_id = LEADER_ID
    table.check_sessions({WORKER_ID: session}, 11.0)
    dependencies.move_worker.assert_called_once_with(session, target.info.worker_url, 11.0)


def test_target_allows_the_next_move_only_once_all_leaders_answer():
    table, dependencies, session = create_guest_table()
    membership, history = dependencies.membership, session.worker.history
    subscribers = dict(call.args for call in membership.subscribe_to_topic.call_args_list)
    subscribers[guests._TOPIC](WORKER_ID.encode())

    table.check_sessions({WORKER_ID: session}, 10.0)
    assert not history.allows_guest_move(10.0)
    membership.announce_to_peers.assert_not_called()

    session.worker.jobs["second"].lease.source_id = LEADER_ID
    table.check_sessions({WORKER_ID: session}, 11.0)
    assert history.allows_guest_move(11.0)
    membership.announce_to_peers.assert_called_once_with(guests._ARRIVAL_TOPIC, WORKER_ID.encode())
