"""The network between a simulated worker and its routers: delay, jitter, outages, and the ways to leave it."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Literal

from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.sockets import HALF_OPEN_SECONDS, accept_incoming_packets, drop_incoming_packets
from nobleflow.bench.load.timers import TimerGroup
from nobleflow.worker.interface import ConnectionListener
from nobleflow.worker.websocket import WebSocketConnection, WebSocketDialer

CloseMode = Literal["close", "reset", "silent"]


class DelayLine:
    """One direction. Callbacks run in order, each after the fixed delay and an exponential jitter."""

    __slots__ = ("_delay_seconds", "_get_random", "_jitter_seconds", "_last_due_time", "timers")

    def __init__(self, context: LoadContext, delay_seconds: float) -> None:
        self.timers = TimerGroup(context.wheel)
        self._delay_seconds = delay_seconds
        self._jitter_seconds = context.settings.workload.fleet.jitter_ms / 1000
        self._get_random = context.random.random
        self._last_due_time = 0.0

    def transmit(self, callback: Callable[[], object]) -> None:
        due_time = time.monotonic() + self._delay_seconds - self._jitter_seconds * math.log(1 - self._get_random())
        if due_time > self._last_due_time:
            self._last_due_time = due_time
        self.timers.call_at(self._last_due_time, callback)


class WorkerNetwork:
    """The agent's Dialer."""

    def __init__(self, context: LoadContext, credential: str, rtt_seconds: float) -> None:
        self.context = context
        self.websocket_dialer = WebSocketDialer(credential, context.tls_context)
        self.outbound = DelayLine(context, rtt_seconds / 2)
        self.inbound = DelayLine(context, rtt_seconds / 2)
        self.close_mode: CloseMode = "close"
        """What the router sees when the agent closes a connection."""
        self.observe_frame: Callable[[], Callable[[], None]] | None = None
        """Called when the agent sends a frame. Its result is called when the frame is written to the socket."""
        self.connections: list[DelayedConnection] = []
        self._filtered_transports: list[asyncio.Transport] = []

    def dial(self, url: str, listener: ConnectionListener) -> "DelayedConnection":
        self.connections.append(DelayedConnection(self, url, listener))
        return self.connections[-1]

    def start_outage(self) -> None:
        self.outbound.timers.hold()
        self.inbound.timers.hold()

    def end_outage(self) -> None:
        self.outbound.timers.release()
        self.inbound.timers.release()

    def start_sleep(self) -> None:
        """Frames in flight still reach the router. After them, not even a TCP acknowledgement does."""
        self.inbound.timers.hold()
        self.outbound.transmit(self._drop_incoming_packets)

    def end_sleep(self) -> None:
        self.outbound.transmit(self._accept_incoming_packets)
        self.inbound.timers.release()

    def _drop_incoming_packets(self) -> None:
        transports = (connection.get_transport() for connection in self.connections)
        self._filtered_transports = [transport for transport in transports if transport is not None]
        for transport in self._filtered_transports:
            drop_incoming_packets(transport)

    def _accept_incoming_packets(self) -> None:
        while self._filtered_transports:
            accept_incoming_packets(self._filtered_transports.pop())


class DelayedConnection:
    """A Connection for the agent, and the ConnectionListener of the real WebSocket."""

    __slots__ = ("_listener", "_network", "_websocket")

    def __init__(self, network: WorkerNetwork, url: str, listener: ConnectionListener) -> None:
        self._network = network
        self._listener: ConnectionListener | None = listener
        self._websocket: WebSocketConnection | None = None
        # The upgrade request arrives after the SYN and the SYN-ACK.
        send_upgrade = partial(network.outbound.transmit, partial(self._connect, url))
        network.outbound.transmit(partial(network.inbound.transmit, send_upgrade))

    def get_transport(self) -> asyncio.Transport | None:
        if self._websocket is None or self._websocket.transport is None:
            return None
        return self._websocket.transport.underlying_transport

    def send(self, data: bytes) -> None:
        assert self._websocket is not None
        network = self._network
        if network.observe_frame is None:
            network.outbound.transmit(partial(self._websocket.send, data))
        else:
            network.outbound.transmit(partial(self._write_observed_frame, data, network.observe_frame()))

    def close(self) -> None:
        if self._listener is not None:
            self._listener = None
            self._network.connections.remove(self)
            self._network.outbound.transmit(partial(self._close_websocket, self._network.close_mode))

    def handle_open(self) -> None:
        self._network.inbound.transmit(self._deliver_open)

    def handle_data(self, data: bytes) -> None:
        self._network.inbound.transmit(partial(self._deliver_data, data))

    def handle_close(self, reason: str, is_permanent: bool = False) -> None:
        self._network.inbound.transmit(partial(self._deliver_close, reason, is_permanent))

    def _connect(self, url: str) -> None:
        if self._listener is not None:
            self._websocket = self._network.websocket_dialer.dial(url, self)

    def _write_observed_frame(self, data: bytes, handle_write: Callable[[], None]) -> None:
        assert self._websocket is not None
        if self._websocket.transport is not None:
            handle_write()
            self._websocket.send(data)

    def _close_websocket(self, mode: CloseMode) -> None:
        if self._websocket is None:
            return
        if mode == "close":
            self._websocket.close()
        elif mode == "silent" and (transport := self.get_transport()):
            drop_incoming_packets(transport)
            self._network.context.timers.call_later(HALF_OPEN_SECONDS, self._websocket.abort)
        else:
            self._websocket.abort()

    def _deliver_open(self) -> None:
        if self._listener is not None:
            self._listener.handle_open()

    def _deliver_data(self, data: bytes) -> None:
        if self._listener is not None:
            self._listener.handle_data(data)

    def _deliver_close(self, reason: str, is_permanent: bool) -> None:
        if self._listener is not None:
            self._listener.handle_close(reason, is_permanent)
