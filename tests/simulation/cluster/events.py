"""Simulated time, and machines that can be paused or stopped."""

import heapq
from itertools import count

START_UNIX_TIME = 1_800_000_000
START_MONOTONIC_TIME = 1000


class EventQueue:
    def __init__(self):
        self.now = 0.0
        self._heap = []
        self._sequence = count()

    def schedule(self, delay_seconds, callback, *arguments):
        heapq.heappush(self._heap, (self.now + delay_seconds, next(self._sequence), callback, arguments))

    def advance_time(self, seconds):
        end = self.now + seconds
        heap = self._heap
        while heap and heap[0][0] <= end:
            self.now, _, callback, arguments = heapq.heappop(heap)
            callback(*arguments)
        self.now = end


class Timer:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback, arguments):
        self.callback = callback
        self.arguments = arguments

    def cancel(self):
        self.callback = None


class Machine:
    """One boot of a process: its skewed clock and its event loop. Events wait while it is paused."""

    def __init__(self, events, *, clock_rate=1.0, unix_offset_seconds=0.0):
        self.events = events
        self.is_running = True
        self.is_paused = False
        self.unix_offset_seconds = unix_offset_seconds
        self.cpu_seconds = 0.0
        """Simulated work takes no time. A test raises this to turn a pause into work."""
        self._clock_rate = clock_rate
        self._held_timers = []

    def monotonic(self):
        return START_MONOTONIC_TIME + self.events.now * self._clock_rate

    def time(self):
        return START_UNIX_TIME + self.events.now + self.unix_offset_seconds

    def thread_time(self):
        return self.cpu_seconds

    def call_later(self, delay_seconds, callback, *arguments):
        timer = Timer(callback, arguments)
        self.events.schedule(delay_seconds / self._clock_rate, self._run_timer, timer)
        return timer

    def run_event(self, callback, *arguments):
        self._run_timer(Timer(callback, arguments))

    def resume(self):
        self.is_paused = False
        timers, self._held_timers = self._held_timers, []
        for timer in timers:
            self._run_timer(timer)

    def _run_timer(self, timer):
        if self.is_paused:
            self._held_timers.append(timer)
        elif self.is_running and timer.callback:
            timer.callback(*timer.arguments)


class OrderedChannel:
    """One direction of a TCP connection to `machine`."""

    def __init__(self, machine, draw_delay):
        self._machine = machine
        self._draw_delay = draw_delay
        self._arrival_time = 0.0

    def send(self, callback, *arguments):
        events = self._machine.events
        self._arrival_time = max(self._arrival_time + 1e-7, events.now + self._draw_delay())
        events.schedule(self._arrival_time - events.now, self._machine.run_event, callback, *arguments)
