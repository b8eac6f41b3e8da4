"""An open bug of the tokens that a worker generates while its leader is paused. See journal/bugs."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.support.simulation.undelivered_answers import create_cluster


def count_unread_charged_tokens(delay_seconds):
    """The caller leaves `delay_seconds` after a pause of all routers."""
    cluster = create_cluster()
    client = cluster.open_stream(api="chat", router=cluster.routers[1], answer_length=200)
    cluster.run_until(lambda: client.token_times)
    for router in cluster.routers:
        router.pause()
    cluster.advance_time(2)
    for router in cluster.routers:
        router.resume()
        cluster.checker.resumed_at[router.router_id] = cluster.events.now
    received_count = len(client.texts)
    cluster.advance_time(delay_seconds)
    if len(client.texts) > received_count:
        return None
    client.disconnect()
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    return cluster.ledger.get_record(client.receipt).charged - received_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="credits-4: a backlog is journaled in one commit")
def test_credits_4_caller_that_leaves_just_after_a_pause_pays_for_few_unread_tokens():
    with check_setup():
        # Bisect for the last moment before the backlog arrives.
        early_seconds, late_seconds, unread_count = 0.0, 1.0, None
        while late_seconds - early_seconds > 0.0005:
            delay_seconds = (early_seconds + late_seconds) / 2
            if (token_count := count_unread_charged_tokens(delay_seconds)) is None:
                late_seconds = delay_seconds
            else:
                early_seconds, unread_count = delay_seconds, token_count
        assert unread_count is not None

    assert unread_count <= 10
