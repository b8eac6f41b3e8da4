"""When a process reads its workers, proposes entries and writes its log. See journal/tick.md.

An idle process takes these three steps at once. A busy one starts them at each multiple of the tick on a clock that it
shares with its peers. It proposes when it has the runs that they relay to it, and writes when it has their entries, so
a token waits for one tick on any path.

A failover is a chain of about 20 such steps, so for its duration they are *expedited*: none waits for a tick or a peer.
"""

from collections import deque
from collections.abc import Callable, Iterable
from math import floor, inf
from typing import Protocol

from nobleflow.cluster.outbox import RelayMessage
from nobleflow.journal.messages import Append
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.scheduling.messages import RelayRuns

RELAY_PERIOD_TICKS = 2
"""A loaded process reads each worker in every second tick, so its runs for one leader repeat with this period."""

# Shares of a tick.
_MAX_WAIT_SHARE = 0.25
"""How long a step waits for a peer's frame, or for a grammar process."""
_EARLY_SHARE = 0.1
"""How early a timer, or a peer's clock, may be."""
_EXTRA_PROPOSAL_SHARE = 0.25
"""The least time between two proposals that do not wait for the tick."""
_REPLAY_SHARE = 0.125
"""The least time between two steps that replay readers' backlogs."""


class NoRuns(RelayMessage, tag="no_runs"):
    """The sender relayed runs RELAY_PERIOD_TICKS ago and has none in this tick, so the receiver need not wait."""


class TickTime(RelayMessage, tag="t"):
    """The sender's tick clock, at the end of every frame. A receiver that is behind it advances its own.

    This is Lamport's rule for physical clocks: a delayed frame changes nothing, and no wall clock is involved.
    """

    boot_id: int
    seconds: float
    tick_seconds: float
    """The sender's. Ticks of different lengths do not coincide, so a receiver waits only if its own is equal."""
    late_score: float = 0.0
    """How often the receiver's frames have lately reached the sender late."""
    lag_seconds: float = 0.0
    """How late the sender's event loop has lately been."""


class Timers(Protocol):
    def call_later(self, delay: float, callback: Callable[[], None], /) -> object: ...


class _Barrier:
    """Delays a step until each peer whose frame was in time `period_ticks` ago has sent one for this tick."""

    def __init__(self, clock: Clock, timers: Timers, run_step: Callable[[], None], period_ticks: int) -> None:
        self.awaited_ids: set[ProcessId] = set()
        self._clock = clock
        self._timers = timers
        self._run_step = run_step
        self._arrival_times: dict[ProcessId, float] = {}
        self._regular_ids: deque[set[ProcessId]] = deque((set() for _ in range(period_ticks)), period_ticks)
        """The peers that were in time for each of the last ticks, the oldest first."""
        self._deadline = -inf

    def start_waiting(self, tick_started_at: float, timeout_seconds: float) -> None:
        early_ids = {peer_id for peer_id, time in self._arrival_times.items() if time >= tick_started_at}
        self._arrival_times.clear()
        self.awaited_ids = self._regular_ids[0] - early_ids if timeout_seconds else set()
        self._regular_ids.append(early_ids)
        self._deadline = self._clock.monotonic() + timeout_seconds
        if self.awaited_ids:
            self._timers.call_later(timeout_seconds, self.stop_waiting)
        else:
            self._run_step()

    def record_frame(self, sender_id: ProcessId) -> None:
        if self._is_in_time():
            self._regular_ids[-1].add(sender_id)
        else:
            self._arrival_times[sender_id] = self._clock.monotonic()
        self._remove_awaited_peer(sender_id)

    def remove_peer(self, peer_id: ProcessId) -> None:
        """Expect no frame in a period from now, or in the next tick if this call is too late for the present one."""
        self._regular_ids[-1 if self._is_in_time() else 0].discard(peer_id)
        self._arrival_times.pop(peer_id, None)
        self._remove_awaited_peer(peer_id)

    def stop_waiting(self) -> None:
        if self.awaited_ids:
            self.awaited_ids.clear()
            self._run_step()

    def _is_in_time(self) -> bool:
        return self._clock.monotonic() <= self._deadline or bool(self.awaited_ids)

    def _remove_awaited_peer(self, peer_id: ProcessId) -> None:
        if self.awaited_ids == {peer_id}:
            self.stop_waiting()
        self.awaited_ids.discard(peer_id)


class _VerdictWait:
    """Delays a proposal until the runs that have a grammar are verified, unless the previous verdicts were late."""

    def __init__(self, clock: Clock, timers: Timers, run_step: Callable[[], None]) -> None:
        self._clock = clock
        self._timers = timers
        self._run_step = run_step
        self._deadline: float | None = None
        """None while no tick's verdicts are missing."""
        self._is_waiting = self._was_late = False

    def start_waiting(self, timeout_seconds: float) -> None:
        self._is_waiting = not self._was_late and self._deadline is None
        self._deadline = self._clock.monotonic() + timeout_seconds
        if self._is_waiting:
            self._timers.call_later(timeout_seconds, self.stop_waiting)
        else:
            self._run_step()

    def record_verdicts(self) -> None:
        if self._deadline is not None:
            self._was_late, self._deadline = self._clock.monotonic() > self._deadline, None
            self.stop_waiting()

    def stop_waiting(self) -> None:
        if self._is_waiting:
            self._is_waiting = False
            self._run_step()


class TickSchedule:
    def __init__(
        self,
        clock: Clock,
        timers: Timers,
        *,
        read_input: Callable[[], None],
        start_verification: Callable[[], bool],
        propose_entries: Callable[[bool], None],
        write_log: Callable[[], None],
        replay_backlogs: Callable[[], None],
    ) -> None:
        """`propose_entries` is told whether the call is between two ticks.

        `start_verification` returns whether a call of `verdict_wait.record_verdicts` will follow.
        """
        self.tick_seconds = 0.0
        """0 while the process is idle."""
        self.run_barrier = _Barrier(clock, timers, self._verify_runs, RELAY_PERIOD_TICKS)
        self.verdict_wait = _VerdictWait(clock, timers, self._run_proposal)
        self.entry_barrier = _Barrier(clock, timers, self._start_write, 1)
        self._clock = clock
        self._timers = timers
        self._read_input = read_input
        self._start_verification = start_verification
        self._propose_entries = propose_entries
        self._write_log = write_log
        self._replay_backlogs = replay_backlogs
        self._is_tick_scheduled = self._is_proposal_pending = self._is_replay_scheduled = False
        self._is_extra_proposal_requested = self._is_write_requested = False
        self._tick_started_at = self._next_tick_at = 0.0
        """Both are early by `_EARLY_SHARE`."""
        self._next_extra_proposal_at = self._expedited_until = -inf
        self._output_due_at: float | None = None
        self._clock_offset_seconds = -clock.monotonic()
        """The tick clock starts at 0, so a process that joins adopts the cluster's."""

    @property
    def is_expedited(self) -> bool:
        return self._clock.monotonic() < self._expedited_until

    def was_expedited_within(self, seconds: float) -> bool:
        return self._clock.monotonic() < self._expedited_until + seconds

    def expedite_steps(self, seconds: float) -> None:
        self._expedited_until = max(self._expedited_until, self._clock.monotonic() + seconds)

    def run_expedited_steps(self) -> None:
        """Call it before long work, which the event loop would otherwise run before the results of the last input."""
        if self.tick_seconds and self.is_expedited and not self._is_proposal_pending:
            self._is_extra_proposal_requested, self._output_due_at = False, None
            self._next_extra_proposal_at = self._clock.monotonic() + _EXTRA_PROPOSAL_SHARE * self.tick_seconds
            self._propose_entries(True)
            self._start_write()

    def limit_output_delay(self) -> None:
        """Call it after each input. A successor's pass can take 0.1 s, and its output should not wait for the end."""
        if self.tick_seconds and self.is_expedited:
            self._start_write()
            now = self._clock.monotonic()
            if self._output_due_at is None:
                self._output_due_at = now + _EXTRA_PROPOSAL_SHARE * self.tick_seconds
            elif now > self._output_due_at:
                self.run_expedited_steps()

    def get_tick_time(self) -> float:
        return self._clock.monotonic() + self._clock_offset_seconds

    def find_running_tick(self) -> tuple[int, float]:
        """Return its number, and the monotonic time at which it was due. `tick_seconds` must not be 0."""
        number = floor(self.get_tick_time() / self.tick_seconds + _EARLY_SHARE)
        return number, number * self.tick_seconds - self._clock_offset_seconds

    def record_frame(self, sender_id: ProcessId, peer_time: TickTime, messages: Iterable[object]) -> None:
        self._clock_offset_seconds = max(self._clock_offset_seconds, peer_time.seconds - self._clock.monotonic())
        if peer_time.tick_seconds != self.tick_seconds:
            self.run_barrier.remove_peer(sender_id)
            self.entry_barrier.remove_peer(sender_id)
            return
        for message in messages:
            if type(message) is RelayRuns:
                self.run_barrier.record_frame(sender_id)
            elif type(message) is NoRuns:
                self.run_barrier.remove_peer(sender_id)
            elif type(message) is Append and message.entries:
                self.entry_barrier.record_frame(sender_id)

    def compute_delay(self, period_seconds: float, phase_share: float) -> float:
        """Return the time until the tick clock is next at `phase_share` of a period, unless it is about to be."""
        early_seconds = _EARLY_SHARE * period_seconds
        seconds = self.get_tick_time() - phase_share * period_seconds
        return period_seconds + early_seconds - (seconds + early_seconds) % period_seconds

    def request_flush(self) -> None:
        if not self._is_tick_scheduled:
            self._is_tick_scheduled = True
            delay_seconds = self.tick_seconds and self.compute_delay(self.tick_seconds, 0.0)
            self._next_tick_at = self._clock.monotonic() + delay_seconds - _EARLY_SHARE * self.tick_seconds
            self._timers.call_later(delay_seconds, self._start_tick)

    def request_proposal(self) -> None:
        """Propose without waiting for the next tick: for a handoff, or for runs that have already waited for one."""
        if self._is_proposal_pending or self._is_extra_proposal_requested:
            return
        now = self._clock.monotonic()
        due_time = max(now, self._next_extra_proposal_at)
        if self.tick_seconds and (due_time < self._next_tick_at or self.is_expedited):
            self._is_extra_proposal_requested = True
            self._next_extra_proposal_at = due_time + _EXTRA_PROPOSAL_SHARE * self.tick_seconds
            self._timers.call_later(due_time - now, self._run_extra_proposal)
        self.request_flush()

    def request_write(self) -> None:
        if not self.tick_seconds:
            self.request_flush()
        elif not self._is_write_requested:
            self._is_write_requested = True
            is_step_pending = self._is_proposal_pending or self.entry_barrier.awaited_ids
            if not is_step_pending and (self._clock.monotonic() < self._next_tick_at or self.is_expedited):
                self._timers.call_later(0, self._start_write)

    def request_replay(self, earliest_time: float) -> None:
        if not self._is_replay_scheduled:
            self._is_replay_scheduled = True
            delay_seconds = max(earliest_time - self._clock.monotonic(), _REPLAY_SHARE * self.tick_seconds)
            self._timers.call_later(delay_seconds, self._run_replay)

    def _run_replay(self) -> None:
        self._is_replay_scheduled = False
        self._replay_backlogs()

    def _start_tick(self) -> None:
        self.run_barrier.stop_waiting()
        self.verdict_wait.stop_waiting()
        self.entry_barrier.stop_waiting()
        self.run_expedited_steps()
        self._is_tick_scheduled, self._is_proposal_pending = False, True
        self._tick_started_at = self._next_tick_at
        if self.tick_seconds:
            self.request_flush()
        self._read_input()
        self.run_barrier.start_waiting(self._tick_started_at, self._get_barrier_timeout())

    def _get_barrier_timeout(self) -> float:
        return 0.0 if self.is_expedited else _MAX_WAIT_SHARE * self.tick_seconds

    def _verify_runs(self) -> None:
        if self.tick_seconds and self._start_verification():
            self.verdict_wait.start_waiting(_MAX_WAIT_SHARE * self.tick_seconds)
        else:
            self._run_proposal()

    def _run_proposal(self) -> None:
        self._is_extra_proposal_requested = False
        self._is_proposal_pending, self._is_write_requested = False, bool(self.tick_seconds)
        self._propose_entries(False)
        self.entry_barrier.start_waiting(self._tick_started_at, self._get_barrier_timeout())

    def _run_extra_proposal(self) -> None:
        if self._is_extra_proposal_requested and not self._is_proposal_pending:
            self._is_extra_proposal_requested, self._output_due_at = False, None
            self._propose_entries(True)
            if self.is_expedited:
                self._start_write()

    def _start_write(self) -> None:
        if self._is_write_requested:
            self._is_write_requested = False
            self._write_log()
