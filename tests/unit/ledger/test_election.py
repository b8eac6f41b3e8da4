"""Parts of the election that its model does not reach: timeouts, lags, restores and the files of a term."""

import pytest

from nobleflow.ledger.node.election import Vote, has_conflict, select_winner
from nobleflow.ledger.node.history import Timeline, prepare_term, read_history, remove_placeholders
from nobleflow.ledger.node.lag_detector import LagDetector
from nobleflow.ledger.node.peers import MAX_SILENCE_TIMEOUT_SECONDS, MIN_SILENCE_TIMEOUT_SECONDS, SilenceTimeout
from nobleflow.ledger.node.recovery import LOWEST_RANK, EmptyCopy, FormationError, NodeStatus, ReadableCopy
from nobleflow.ledger.node.version1.formation import may_stop_postgres
from tests.support.unit.ledger_nodes import THIRD, create_database


def build_copy(*timelines, position=500):
    history = (Timeline(1), Timeline(2, 100, "patroni"), *timelines)
    return ReadableCopy("system", history[-1].number, position, history)


ABANDONED = build_copy(Timeline(3, 200, "term_a"))
ELECTED = build_copy(Timeline(4, 300, "term_b"))


@pytest.mark.parametrize(
    ("copy", "primary", "is_replaceable"),
    [
        pytest.param(ABANDONED, ELECTED, True, id="abandoned_term"),
        pytest.param(build_copy(Timeline(9, 200, "patroni_again")), ELECTED, True, id="abandoned_by_patroni"),
        pytest.param(build_copy(position=300), build_copy(Timeline(4, 300, "term_b", True)), True, id="same_backup"),
        pytest.param(ELECTED, ABANDONED, False, id="later_term"),
        pytest.param(build_copy(Timeline(4, 300, "term_c")), ELECTED, False, id="reused_term"),
        pytest.param(ABANDONED, build_copy(Timeline(4, 300, "term_b", True)), False, id="before_a_restore"),
        pytest.param(build_copy(Timeline(3, 200, "term_a", True)), ELECTED, False, id="restored"),
        pytest.param(ReadableCopy("other", 1, 9, (Timeline(1),)), ELECTED, False, id="other_ledger"),
    ],
)
def test_only_a_copy_without_commits_of_its_own_is_replaced(copy, primary, is_replaceable):
    assert has_conflict(copy, primary) != is_replaceable


def test_restarted_node_votes_only_for_a_copy_that_reaches_its_bound():
    cloning_vote = Vote(EmptyCopy(), ELECTED.rank, False)
    assert select_winner({"a": cloning_vote, "b": Vote(ELECTED, LOWEST_RANK, False)}) == "b"
    for lagging_copy in (ABANDONED, build_copy(ELECTED.history[-1], position=499)):
        with pytest.raises(FormationError):
            select_winner({"a": cloning_vote, "b": Vote(lagging_copy, LOWEST_RANK, False)})


def test_former_primary_wins_only_if_it_is_ahead():
    standby_vote = Vote(ELECTED, LOWEST_RANK, False)
    assert select_winner({"a": Vote(ELECTED, LOWEST_RANK, True), "b": standby_vote}) == "b"
    longer_copy = build_copy(ELECTED.history[-1], position=501)
    assert select_winner({"a": Vote(longer_copy, LOWEST_RANK, True), "b": standby_vote}) == "a"


def test_placeholders_of_skipped_terms_are_no_history(tmp_path):
    history = read_history(create_database(tmp_path, THIRD))
    (tmp_path / "pg_wal/archive_status").mkdir()

    prepare_term(tmp_path, 6, is_restore=False)

    assert sorted(int(path.stem) for path in tmp_path.glob("pg_wal/*.history")) == [3, 4, 5]
    assert len(list(tmp_path.glob("pg_wal/archive_status/*.history.ready"))) == 2
    assert read_history(tmp_path) == history
    remove_placeholders(tmp_path)
    assert [int(path.stem) for path in tmp_path.glob("pg_wal/*.history")] == [3]


def test_silence_timeout_grows_with_repeated_gaps_and_shrinks_again():
    timeout = SilenceTimeout()
    timeout.record_gap(2.0, now=10)
    assert timeout.seconds == MIN_SILENCE_TIMEOUT_SECONDS, "one pause is no sign of a starved machine"
    timeout.record_gap(0.3, now=11)
    assert timeout.seconds == pytest.approx(0.9)
    timeout.record_gap(2.5, now=12)
    assert timeout.seconds == MAX_SILENCE_TIMEOUT_SECONDS
    for now in range(13, 50):
        timeout.record_gap(0.1, now)
    assert timeout.seconds == MIN_SILENCE_TIMEOUT_SECONDS


@pytest.mark.parametrize(("flush_lag", "replay_lag", "is_slow"), [(2, 20, False), (3, 3, True), (0, 21, True)])
def test_standby_is_slow_while_it_stays_some_samples_behind(flush_lag, replay_lag, is_slow):
    detector = LagDetector()
    for position in range(100, 140):
        detector.record_positions(
            position, {"a": (position, position), "b": (position - flush_lag, position - replay_lag)}
        )
    assert detector.streaming_standbys == {"a": False, "b": is_slow}
    for _ in range(10):
        detector.record_positions(140, {"b": (140, 140)})
    assert detector.streaming_standbys == {"b": False}


@pytest.mark.parametrize(
    ("own_seconds", "standby_seconds", "has_slow_links"),
    [
        ([0.6, 0.6], 0.18, True),
        ([0.6, 0.6], 0.34, False),
        ([0.6, 0.01], 0.01, False),
        ([0.25, 0.25], 0.01, False),
        ([0.6, None], 0.01, False),
        ([0.6, 0.6], None, False),
    ],
)
def test_primary_hands_over_only_to_a_much_faster_link(own_seconds, standby_seconds, has_slow_links):
    detector = LagDetector()
    detector.record_round_trips(own_seconds, standby_seconds)
    assert not detector.has_slow_links
    for _ in range(10):
        detector.record_round_trips(own_seconds, standby_seconds)
    assert detector.has_slow_links == has_slow_links


def test_primary_stops_after_the_quorum_of_etcd_and_before_its_standbys():
    primary = NodeStatus(attempt_id="a", role="primary", is_patroni_running=True, has_left_patroni=True)
    standby = NodeStatus(attempt_id="b", role="synchronous_standby", is_patroni_running=True)
    assert not may_stop_postgres(primary, {"b": standby})
    standby.has_left_patroni = True
    assert may_stop_postgres(primary, {"b": standby})
    assert not may_stop_postgres(standby, {"a": primary})
    assert may_stop_postgres(standby, {}), "the primary may have crashed"
    assert may_stop_postgres(standby, {"a": NodeStatus(attempt_id="a", role="primary")}), "an elected one never stops"


@pytest.mark.parametrize("phase", range(8))
def test_standby_that_catches_up_after_each_slow_sync_stays_slow(phase):
    detector, flushed, results = LagDetector(), 0, []
    for position in range(100, 160):
        flushed = position if position % 8 == phase else flushed
        detector.record_positions(position, {"a": (flushed, flushed)})
        results.append(detector.streaming_standbys["a"])
    assert results[-1] and results == sorted(results)
