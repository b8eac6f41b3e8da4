"""Keeps a worker connected to one router, and replaces that connection before giving it up.

A router may route the worker's jobs to any connection on which it has read Hello, and it prefers the highest
connection number. Two rules keep the worker on that connection: only one Hello is unanswered at a time, and once a
Hello is sent, dialing continues until one is answered, even if the older connection still works.
"""

from collections import deque
from random import Random
from typing import Protocol

import msgspec

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import (
    PING_INTERVAL_SECONDS,
    ROUTER_TIMEOUT_SECONDS,
    Hello,
    Inquire,
    Move,
    Moved,
    Prepare,
    Rejected,
    RouterFrame,
    Welcome,
    WorkerFrame,
    decode_router_frame,
    encode_frame,
)
from nobleflow.worker.inquiry import InquiryConnection
from nobleflow.worker.interface import TIMER_RESOLUTION_SECONDS, Dialer, Timer, Timers
from nobleflow.worker.refusals import RefusalTracker
from nobleflow.worker.routers import RouterDirectory
from nobleflow.worker.spare import SpareConnection, SpareKeeper

MIN_ATTEMPT_TIMEOUT_SECONDS = 1.0
MAX_ATTEMPT_TIMEOUT_SECONDS = 10.0
ATTEMPT_INTERVAL_SECONDS = 0.25
IMMEDIATE_ATTEMPT_COUNT = 3
URGENT_ATTEMPT_COUNT = 40
"""A worker with jobs makes this many attempts without backoff, to cover a restart of all routers."""
URGENT_HANDSHAKE_COUNT = 12
"""So many of them may cost a router a handshake. They cover a new leader's wait for re-attachment."""
MAX_BACKOFF_SECONDS = 5.0
MIN_STABLE_CONNECTION_SECONDS = 1.0
"""A connection that ends sooner does not reset the backoff."""
MAX_OPEN_INQUIRIES = 6
"""A router sends two a second, and each can take INQUIRY_TIMEOUT_SECONDS."""


class LinkListener(Protocol):
    def has_jobs(self) -> bool: ...

    def build_hello(self, connection_number: int) -> Hello: ...

    def handle_connected(self, url: str, welcome: Welcome) -> None: ...

    def handle_frame(self, frame: RouterFrame) -> None: ...

    def handle_partial_frame(self) -> None: ...

    def handle_disconnected(self, reason: str) -> None: ...

    def handle_recovered(self) -> None:
        """The connection that was reported as silent has delivered a frame."""

    def handle_rejected(self, message: str) -> None: ...

    def handle_duplicate(self, message: str) -> None: ...


class _Channel:
    """One connection, from the dial on."""

    def __init__(self, link: "RouterLink", dialer: Dialer, url: str, now: float) -> None:
        self.link = link
        self.url = url
        self.is_silent = False
        self.dialed_at = now
        self.received_at = now
        self.is_tcp_connected = self.is_open = False
        self.timer: Timer | None = None
        self.connection = dialer.dial(url, self)

    def handle_tcp_connected(self) -> None:
        self.is_tcp_connected = True

    def handle_open(self) -> None:
        self.is_tcp_connected = self.is_open = True
        self.link.send_hello()

    def handle_data(self, data: bytes) -> None:
        try:
            frame = decode_router_frame(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.link.handle_failure(self, f"malformed frame: {error}")
        else:
            self.link.handle_frame(self, frame)

    def handle_partial_data(self) -> None:
        self.link.handle_partial_frame(self)

    def handle_close(self, reason: str, is_permanent: bool = False) -> None:
        self.is_open = False
        self.link.handle_failure(self, reason, is_permanent)

    def set_timer(self, timer: Timer | None) -> None:
        if self.timer is not None:
            self.timer.cancel()
        self.timer = timer

    def close(self, *, keeps_jobs: bool) -> None:
        self.set_timer(None)
        if keeps_jobs and self.is_open:
            self.connection.send(encode_frame(Moved()))
        self.connection.close()


class RouterLink:
    def __init__(
        self,
        listener: LinkListener,
        directory: RouterDirectory,
        *,
        dialer: Dialer,
        clock: Clock,
        timers: Timers,
        random: Random,
    ) -> None:
        self._listener = listener
        self._directory = directory
        self._dialer = dialer
        self._clock = clock
        self._timers = timers
        self._random = random
        self._spares = SpareKeeper(directory, dialer, timers, random)
        self._inquiries: deque[InquiryConnection] = deque()
        self._refusals = RefusalTracker(was_welcomed=directory.was_welcomed)
        self._has_new_credential = False
        """The current connection proves nothing about it."""
        self._current: _Channel | None = None
        self._attempts: list[_Channel] = []
        self._candidate: _Channel | None = None
        """The attempt whose Hello is unanswered."""
        self._dial_timer: Timer | None = None
        self._is_dialing = False
        self._is_dial_due = False
        """The next dial waits for the end of an attempt whose TCP connection is established."""
        self._is_move_required = False
        self._attempt_count = self._handshake_count = 0
        self._timeout_count = 0
        self._connection_number = 0
        self._connected_at = 0.0
        self._handshake_seconds = 0.0
        self.has_timed_out = False
        """The current connection has fallen silent since the dialing began."""
        self.is_superseded = False
        """Hello was sent on a newer connection, whose router would not know a job accepted now."""

    @property
    def is_connected(self) -> bool:
        return self._current is not None

    @property
    def awaits_welcome(self) -> bool:
        return self._candidate is not None

    def start(self) -> None:
        self._start_dialing()

    def send(self, frame: WorkerFrame) -> bool:
        """Send `frame` on the current connection. Return False if there is none."""
        if self._current is None:
            return False
        self._current.connection.send(encode_frame(frame))
        return True

    def move(self, preferred_url: str | None = None, prefers_spare: bool = False) -> None:
        """Connect to another router, and keep the current connection until that succeeds."""
        self._is_move_required = True
        self._start_dialing(preferred_url, prefers_spare)

    def reconnect(self) -> None:
        """Replace every connection, because the dialer has another credential."""
        self._has_new_credential = True
        self._spares.stop()
        self._stop_dialing()
        self.move(self._current.url if self._current else None)

    def close(self) -> None:
        self._stop_dialing()
        self._spares.stop()
        self._close_inquiries()
        if self._current is not None:
            self._current.close(keeps_jobs=False)
            self._current = None

    def send_hello(self) -> None:
        """Send Hello on the oldest open attempt, unless one is unanswered."""
        if self._candidate is not None:
            return
        self._candidate = next((attempt for attempt in self._attempts if attempt.is_open), None)
        if self._candidate is not None:
            # The router has paid for the handshake, so the time in its queue does not count against Hello.
            self._restart_attempt_timer(self._candidate)
            self._connection_number += 1
            self.is_superseded = self._is_move_required = True
            self._candidate.connection.send(encode_frame(self._listener.build_hello(self._connection_number)))

    def handle_frame(self, channel: _Channel, frame: RouterFrame) -> None:
        if isinstance(frame, Rejected) and frame.is_duplicate:
            self._listener.handle_duplicate(frame.message)
        elif isinstance(frame, Rejected):
            self._listener.handle_frame(frame)
            self.handle_failure(channel, frame.message, frame.is_permanent)
        elif channel is self._current:
            channel.received_at = self._clock.monotonic()
            if channel.is_silent:
                channel.is_silent = False
                self._listener.handle_recovered()
            if isinstance(frame, Move):
                self.move(frame.router_url, frame.prefers_spare)
                return
            if self._is_dialing and not self._is_move_required:
                self._stop_dialing()
            if isinstance(frame, Welcome):
                self._record_routers(channel, frame)
            elif isinstance(frame, Inquire):
                self._start_inquiry(frame)
            else:
                if isinstance(frame, Prepare):  # The inquiries have offered a worker without this job.
                    self._close_inquiries()
                self._listener.handle_frame(frame)
        elif channel is self._candidate and isinstance(frame, Welcome):
            self._adopt_channel(channel, frame)
        else:
            self.handle_failure(channel, f"expected Welcome, received {type(frame).__name__}")

    def handle_partial_frame(self, channel: _Channel) -> None:
        """On a slow link, a long frame delays the pings behind it."""
        if channel is self._current:
            channel.received_at = self._clock.monotonic()
            self._listener.handle_partial_frame()

    def handle_failure(self, channel: _Channel, reason: str, is_permanent: bool = False) -> None:
        now, urls = self._clock.monotonic(), self._directory.urls
        if not is_permanent:
            self._refusals.record_failure(channel.url)
        else:
            self._refusals.record_refusal(channel.url, now)
            is_accepted = self._current not in (None, channel) and not self._has_new_credential
            if not is_accepted and self._refusals.is_final(urls, now):
                self._listener.handle_rejected(reason)
                return
        if channel is self._current:
            channel.close(keeps_jobs=True)
            self._start_dialing()
            self._current = None
        else:
            self._close_attempt(channel)
            self.send_hello()
            is_retried_at_once = self._attempt_count < IMMEDIATE_ATTEMPT_COUNT and self._listener.has_jobs()
            is_retried_at_once |= is_permanent and self._refusals.is_in_first_round(urls)
            if self._is_dial_due or (is_retried_at_once and not self._attempts):
                self._dial_router()
        if self._current is None:
            self._listener.handle_disconnected(f"{channel.url}: {reason}")

    def _start_inquiry(self, frame: Inquire) -> None:
        self._close_inquiries(kept_count=MAX_OPEN_INQUIRIES - 1)
        url = self._directory.resolve_inquiry_url(frame.router_url)
        self._inquiries.append(InquiryConnection(self._dialer, url, frame.payload, self._timers, self._move_to_inquiry))

    def _move_to_inquiry(self, inquiry: InquiryConnection) -> None:
        self._start_dialing(inquiry.url, open_connection=inquiry)

    def _close_inquiries(self, kept_count: int = 0) -> None:
        while len(self._inquiries) > kept_count:
            self._inquiries.popleft().close()

    def _adopt_channel(self, channel: _Channel, welcome: Welcome) -> None:
        self._close_inquiries()
        self._attempts.remove(channel)
        self._handshake_count += 1
        self._stop_dialing()
        if self._current is not None:
            self._current.close(keeps_jobs=True)
        self._current = channel
        self._connected_at = channel.received_at = self._clock.monotonic()
        self._handshake_seconds = self._connected_at - channel.dialed_at
        self._timeout_count = 0
        self.is_superseded = self._is_move_required = self._has_new_credential = False
        self._refusals.record_welcome()
        self._record_routers(channel, welcome)
        self._schedule_silence_check(channel, ROUTER_TIMEOUT_SECONDS)
        self._listener.handle_connected(channel.url, welcome)

    def _record_routers(self, channel: _Channel, welcome: Welcome) -> None:
        self._directory.set_advertised_urls(welcome.router_urls)
        self._spares.start(channel.url, welcome)

    def _schedule_silence_check(self, channel: _Channel, delay_seconds: float) -> None:
        due_time = self._clock.monotonic() + delay_seconds
        channel.set_timer(self._timers.call_later(delay_seconds, lambda: self._check_silence(channel, due_time)))

    def _check_silence(self, channel: _Channel, due_time: float) -> None:
        now = self._clock.monotonic()
        remaining_seconds = channel.received_at + ROUTER_TIMEOUT_SECONDS - now
        if remaining_seconds > TIMER_RESOLUTION_SECONDS:
            self._schedule_silence_check(channel, remaining_seconds)
            return
        # A late timer means that this process was suspended, and the router's frames may be unread in the socket.
        if now - due_time < PING_INTERVAL_SECONDS:
            channel.is_silent = self.has_timed_out = True
            self._start_dialing()
            self._listener.handle_disconnected(f"{channel.url}: no frame for {now - channel.received_at:.1f} s")
            self._schedule_silence_check(channel, ROUTER_TIMEOUT_SECONDS)
        else:
            self._schedule_silence_check(channel, PING_INTERVAL_SECONDS)

    def _start_dialing(
        self,
        preferred_url: str | None = None,
        prefers_spare: bool = False,
        open_connection: SpareConnection | None = None,
    ) -> None:
        if self._is_dialing:
            return
        self._is_dialing = True
        self._directory.start_round(preferred_url=preferred_url, last_url=self._current.url if self._current else None)
        if self._clock.monotonic() - self._connected_at >= MIN_STABLE_CONNECTION_SECONDS:
            self._attempt_count = self._handshake_count = 0
        if spare := open_connection or self._spares.take_spare(None if prefers_spare else preferred_url):
            self._start_attempt(spare, spare.url).handle_open()
        elif self._attempt_count < IMMEDIATE_ATTEMPT_COUNT:
            self._dial_router()
        else:
            self._schedule_dial()

    def _stop_dialing(self) -> None:
        self._is_dialing = self._is_dial_due = self.has_timed_out = False
        if self._dial_timer is not None:
            self._dial_timer.cancel()
            self._dial_timer = None
        for attempt in list(self._attempts):
            self._close_attempt(attempt)
        self._candidate = None

    def _close_attempt(self, attempt: _Channel) -> None:
        self._attempts.remove(attempt)
        self._handshake_count += attempt.is_tcp_connected
        attempt.close(keeps_jobs=attempt is self._candidate)
        if attempt is self._candidate:
            self._candidate = None

    def _dial_router(self) -> None:
        # A router that has accepted the connection is more likely busy than dead, and a second handshake adds load.
        self._is_dial_due = any(attempt.is_tcp_connected for attempt in self._attempts)
        if not self._is_dial_due:
            self._start_attempt(self._dialer, self._directory.take_url())

    def _start_attempt(self, dialer: Dialer, url: str) -> _Channel:
        attempt = _Channel(self, dialer, url, self._clock.monotonic())
        self._restart_attempt_timer(attempt)
        self._attempts.append(attempt)
        self._attempt_count += 1
        self._schedule_dial()
        return attempt

    def _restart_attempt_timer(self, attempt: _Channel) -> None:
        attempt.set_timer(self._timers.call_later(self._get_attempt_timeout(), lambda: self._expire_attempt(attempt)))

    def _expire_attempt(self, attempt: _Channel) -> None:
        self._timeout_count += 1
        self.handle_failure(attempt, f"no Welcome after {self._clock.monotonic() - attempt.dialed_at:.1f} s")

    def _get_attempt_timeout(self) -> float:
        """Allow three times the last handshake, and more after each timeout, in case the network became slower."""
        timeout_seconds = max(MIN_ATTEMPT_TIMEOUT_SECONDS, 3 * self._handshake_seconds)
        return min(timeout_seconds * 1.25 ** min(self._timeout_count, 16), MAX_ATTEMPT_TIMEOUT_SECONDS)

    def _schedule_dial(self) -> None:
        if self._listener.has_jobs():
            base_seconds = max(ATTEMPT_INTERVAL_SECONDS, min(1.25 * self._handshake_seconds, 0.75))
            backoff_count = max(
                0, self._attempt_count - URGENT_ATTEMPT_COUNT, self._handshake_count - URGENT_HANDSHAKE_COUNT
            )
        else:
            base_seconds, backoff_count = (
                MIN_ATTEMPT_TIMEOUT_SECONDS,
                max(0, self._attempt_count - IMMEDIATE_ATTEMPT_COUNT),
            )
        delay_seconds = min(base_seconds * 1.5 ** min(backoff_count, 16), MAX_BACKOFF_SECONDS)
        if self._dial_timer is not None:
            self._dial_timer.cancel()
        self._dial_timer = self._timers.call_later(delay_seconds * self._random.uniform(0.7, 1.3), self._dial_router)
