import heapq
from itertools import count

import pytest

from nobleflow.router.core.ticks import TickSchedule

TICK_MILLISECONDS = 40
FIRST_LEADER_ID, SECOND_LEADER_ID, RELAY_ID = 1, 2, 3


class Process:
    """Each flush proposes an entry. Times are in milliseconds."""

    def __init__(self):
        self.proposal_times, self.write_times = [], []
        self.min_delay_seconds, self.has_grammar = 0.0, False
        self._now = 0.0
        self._timers, self._sequence_numbers = [], count()
        self.schedule = TickSchedule(
            self,
            self,
            read_input=lambda: None,
            start_verification=lambda: self.has_grammar,
            propose_entries=self._propose_entries,
            write_log=self._record_write,
            replay_backlogs=lambda: None,
        )
        self.schedule.tick_seconds = TICK_MILLISECONDS / 1000
        self.schedule.request_flush()

    def time(self):
        return self._now

    monotonic = time

    def call_later(self, delay_seconds, callback):
        due_time = self._now + max(delay_seconds, self.min_delay_seconds)
        heapq.heappush(self._timers, (due_time, next(self._sequence_numbers), callback))

    def run_until(self, milliseconds):
        while self._timers and self._timers[0][0] <= milliseconds / 1000:
            self._now, _, callback = heapq.heappop(self._timers)
            callback()
        self._now = milliseconds / 1000

    def receive_entries(self, milliseconds, leader_id):
        self.run_until(milliseconds)
        self.schedule.request_write()
        self.schedule.entry_barrier.record_frame(leader_id)

    def receive_runs(self, milliseconds, sender_id):
        self.run_until(milliseconds)
        self.schedule.request_proposal()
        self.schedule.run_barrier.record_frame(sender_id)

    def _propose_entries(self, is_between_ticks):
        self.proposal_times.append(round(self._now * 1000))
        self.schedule.request_write()

    def _record_write(self):
        self.write_times.append(round(self._now * 1000))


@pytest.mark.parametrize(
    ("arrival_times", "expected_write_times"),
    [
        ((82, 85), [85, 130]),
        ((77, 83), [83, 130]),
        ((77, 78), [80, 130]),
        ((82, 95), [90, 95, 130]),
        ((82,), [90, 130]),
        ((), [90, 120]),
    ],
    ids=["on_time", "one_early", "both_early", "one_late", "one_silent", "both_silent"],
)
def test_write_waits_for_the_leaders_of_the_previous_tick(arrival_times, expected_write_times):
    process = Process()
    process.receive_entries(42, FIRST_LEADER_ID)
    process.receive_entries(43, SECOND_LEADER_ID)

    for milliseconds, leader_id in zip(arrival_times, (FIRST_LEADER_ID, SECOND_LEADER_ID), strict=False):
        process.receive_entries(milliseconds, leader_id)
    process.run_until(135)

    assert process.write_times == [40, 42, 43, *expected_write_times]


def test_due_write_does_not_wait_again_when_a_flush_overtakes_its_timer():
    process = Process()
    process.receive_entries(42, FIRST_LEADER_ID)
    process.run_until(74)
    process.min_delay_seconds = 0.006

    process.receive_entries(75, SECOND_LEADER_ID)
    process.run_until(100)

    assert process.write_times == [40, 42, 81]


def test_write_that_waits_for_a_leader_is_not_lost_when_the_process_becomes_idle():
    process = Process()
    process.receive_entries(42, FIRST_LEADER_ID)
    process.run_until(81)

    process.schedule.tick_seconds = 0.0
    process.run_until(100)

    assert process.write_times == [40, 42, 90]


@pytest.mark.parametrize(
    ("arrival_time", "expected_proposal_times"),
    [(125, [125, 160, 210]), (118, [120, 160, 210]), (135, [130, 135, 160, 200])],
    ids=["on_time", "early", "late"],
)
def test_proposal_waits_for_the_peers_whose_runs_were_in_time_two_ticks_ago(arrival_time, expected_proposal_times):
    process = Process()
    process.receive_runs(42, RELAY_ID)

    process.receive_runs(arrival_time, RELAY_ID)
    process.run_until(215)

    assert process.proposal_times == process.write_times == [40, 42, 80, *expected_proposal_times]


@pytest.mark.parametrize(("arrival_time", "expected_proposal_time"), [(123, 123), (118, 120)])
def test_proposal_does_not_wait_for_a_peer_that_has_no_runs(arrival_time, expected_proposal_time):
    process = Process()
    process.receive_runs(42, RELAY_ID)
    process.receive_runs(82, RELAY_ID)
    process.run_until(arrival_time)

    process.schedule.run_barrier.remove_peer(RELAY_ID)
    process.run_until(215)

    assert process.proposal_times == [40, 42, 80, 82, expected_proposal_time, 170, 200]


def test_proposals_between_ticks_start_at_once_and_have_a_bounded_rate():
    process = Process()

    for milliseconds in range(45, 80):
        process.run_until(milliseconds)
        process.schedule.request_proposal()
    process.run_until(100)

    assert process.proposal_times == [40, 45, 55, 65, 75, 80]


@pytest.mark.parametrize(
    ("verdict_times", "expected_proposal_times"),
    [
        ((43, 84, 122), [43, 84, 122]),
        ((55, 95, 122, 163), [50, 80, 120, 163]),
        ((), [50, 80, 120]),
    ],
    ids=["on_time", "late", "silent"],
)
def test_proposal_waits_for_verdicts_only_while_they_are_on_time(verdict_times, expected_proposal_times):
    process = Process()
    process.has_grammar = True
    for milliseconds in verdict_times:
        process.run_until(milliseconds)
        process.schedule.verdict_wait.record_verdicts()
    process.run_until(expected_proposal_times[-1] + 1)
    assert process.proposal_times == expected_proposal_times
