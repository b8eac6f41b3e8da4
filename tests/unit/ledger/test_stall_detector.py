"""When a standby replaces a primary that still answers queries."""

import itertools
from collections.abc import Callable

import pytest

from nobleflow.cli.ledger_node import _describe_node
from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.damaged_pages import can_switch_over
from nobleflow.ledger.node.recovery import NodeStatus, is_fully_replicated
from nobleflow.ledger.node.stall_detector import SAMPLE_INTERVAL_SECONDS, StallDetector
from nobleflow.ledger.service.activity import ServiceActivity

request_counts = itertools.count(1)


def build_primary(**fields: object) -> NodeStatus:
    return NodeStatus(attempt_id="a", role="primary", service=ServiceActivity(**fields))


def count_samples_until_failover(
    detector: StallDetector, get_primary: Callable[[int], NodeStatus | None], *, has_clients: bool = True
) -> int | None:
    detector.reset_samples()
    for sample_count in range(1, 1000):
        local = ServiceActivity(refused_request_count=next(request_counts) * has_clients)
        detector.record_sample(local, get_primary(sample_count))
        if detector.needs_failover:
            return sample_count
    return None


@pytest.mark.parametrize(
    ("get_primary", "has_clients", "expected_sample_count"),
    [
        pytest.param(lambda _: build_primary(commit_count=7), True, 10, id="no_commit"),
        pytest.param(lambda _: None, True, 4, id="no_status"),
        pytest.param(
            lambda index: build_primary(commit_count=index, failure_count=index // 2), True, 10, id="failures"
        ),
        pytest.param(lambda _: build_primary(commit_count=7), False, None, id="idle"),
        pytest.param(lambda index: build_primary(commit_count=index // 8), True, None, id="slow_commits"),
        pytest.param(lambda _: build_primary(is_migrating=True), True, None, id="migration"),
        pytest.param(lambda _: NodeStatus(attempt_id="a"), True, 10, id="no_report"),
    ],
)
def test_failover_needs_waiting_clients_and_no_commit(get_primary, has_clients, expected_sample_count) -> None:
    assert count_samples_until_failover(StallDetector(), get_primary, has_clients=has_clients) == expected_sample_count


def test_timeout_doubles_until_a_failover_is_followed_by_a_commit() -> None:
    detector = StallDetector()
    detector.record_failover()
    assert count_samples_until_failover(detector, lambda _: build_primary()) == 20
    assert count_samples_until_failover(detector, lambda index: build_primary(commit_count=min(index, 2))) == 12


@pytest.mark.parametrize("field_name", ["has_stalled_primary", "has_silent_service"])
def test_healthy_roles_do_not_hide_a_fault(field_name: str) -> None:
    statuses = {name: NodeStatus(attempt_id=name, role="synchronous_standby") for name in "bc"}
    assert not is_fully_replicated(statuses | {"a": build_primary(is_active=False)})
    statuses["a"] = build_primary(is_active=True)
    assert is_fully_replicated(statuses)
    setattr(statuses["b"], field_name, True)
    assert not is_fully_replicated(statuses)


@pytest.mark.parametrize(
    ("retry_seconds", "follows_failover", "needs_failover"),
    [(2, False, True), (8, False, True), (31, False, False), (2, True, False)],
)
def test_stalls_from_failed_batches_accumulate(retry_seconds, follows_failover, needs_failover) -> None:
    stall_samples = [True] * round(4 / SAMPLE_INTERVAL_SECONDS)
    retry_delay_samples = [False] * round(retry_seconds / SAMPLE_INTERVAL_SECONDS)
    detector, failure_count = StallDetector(), 0
    if follows_failover:
        detector.record_failover()
    for commit_count, is_batch_failing in enumerate(stall_samples + retry_delay_samples + stall_samples):
        failure_count += is_batch_failing
        primary = build_primary(commit_count=commit_count, failure_count=failure_count)
        detector.record_sample(ServiceActivity(refused_request_count=failure_count), primary)
    assert detector.is_stalled
    assert detector.needs_failover == needs_failover


def test_switchover_needs_synchronous_standbys_that_are_intact() -> None:
    def build_peer(**fields: object) -> NodeStatus:
        return NodeStatus(**{"attempt_id": "b", "role": "synchronous_standby", "service": ServiceActivity()} | fields)

    assert can_switch_over([build_peer(), build_peer(role="catching_up")])
    assert not can_switch_over([build_peer(role="catching_up")])
    assert not can_switch_over([build_peer(), build_peer(has_damaged_page=True)])


def test_ledger_status_shows_a_damaged_page():
    def get_reason(**fields):
        status = NodeStatus(attempt_id="node", role="synchronous_standby", **fields)
        return _describe_node(Member("127.0.0.1", 8430), status)["waiting_reason"]

    assert get_reason() is None
    assert get_reason(has_damaged_page=True) == "database has a damaged page"
    assert (
        get_reason(has_damaged_page=True, has_silent_peer=True)
        == "no response from a peer; database has a damaged page"
    )
