"""The network between a simulated worker and its routers: delay, jitter, outages, and the ways to leave it."""

import base64
from collections.abc import Callable
from functools import partial
from typing import Literal

from bench_fastpath import NetworkPath, WebSocket

from nobleflow.bench.load.context import HALF_OPEN_SECONDS, LoadContext
from nobleflow.protocol.worker import REPORT_TAG, WORKER_PATH
from nobleflow.worker.interface import ConnectionListener

CloseMode = Literal["close", "reset", "silent"]


class WorkerNetwork:
    """The agent's Dialer."""

    def __init__(self, context: LoadContext, credential: str, rtt_seconds: float) -> None:
        self.context = context
        self.credential = credential
        self.path = NetworkPath(
            context.reactor.timer_queue,
            rtt_seconds=rtt_seconds,
            mean_jitter_seconds=context.settings.workload.fleet.jitter_ms / 1000,
            seed=context.random.getrandbits(32),
        )
        self.close_mode: CloseMode = "close"
        """What the router sees when the agent closes a connection."""
        self.connections: list[DelayedConnection] = []
        self.report_socket: WebSocket | None = None
        """Where the agent sent its last report."""
        self._filtered_sockets: list[WebSocket] = []

    def dial(self, url: str, listener: ConnectionListener) -> "DelayedConnection":
        self.connections.append(DelayedConnection(self, url, listener))
        return self.connections[-1]

    def start_outage(self) -> None:
        self.path.outbound.hold()
        self.path.inbound.hold()

    def end_outage(self) -> None:
        self.path.outbound.release()
        self.path.inbound.release()

    def start_sleep(self) -> None:
        """Frames in flight still reach the router. After them, not even a TCP acknowledgement does."""
        self.path.inbound.hold()
        self.path.outbound.transmit(self._drop_incoming_packets)

    def end_sleep(self) -> None:
        self.path.outbound.transmit(self._accept_incoming_packets)
        self.path.inbound.release()

    def _drop_incoming_packets(self) -> None:
        self._filtered_sockets = [connection.socket for connection in self.connections]
        for socket in self._filtered_sockets:
            socket.set_dropping_packets(True)

    def _accept_incoming_packets(self) -> None:
        while self._filtered_sockets:
            self._filtered_sockets.pop().set_dropping_packets(False)


class DelayedConnection:
    """A Connection for the agent. Its socket applies the delays of frames."""

    def __init__(self, network: WorkerNetwork, url: str, listener: ConnectionListener) -> None:
        self._network = network
        self._listener: ConnectionListener | None = listener
        self.socket = WebSocket(
            network.context.reactor.poller,
            network.path,
            self._deliver_response,
            self._deliver_message,
            self._deliver_close,
            self._deliver_tcp_connected,
        )
        network.path.outbound.transmit(partial(self._connect, url))

    def send(self, data: bytes) -> None:
        if data[0] == REPORT_TAG:
            self._network.report_socket = self.socket
        self.socket.send_message(data)

    def close(self) -> None:
        if self._listener is not None:
            self._listener = None
            self._network.connections.remove(self)
            self._network.path.outbound.transmit(partial(self._close_socket, self._network.close_mode))

    def _connect(self, url: str) -> None:
        network = self._network
        if self._listener is not None and not network.context.connect_socket(self.socket, url):
            network.path.inbound.transmit(partial(self._deliver_close, "the connection attempt failed"))

    def _deliver_tcp_connected(self) -> None:
        if self._listener is None:
            return
        self._listener.handle_tcp_connected()
        path = self._network.path
        # The round trip of TLS is injected before its handshake, which then takes no time.
        action: Callable[[], None] = partial(path.outbound.transmit, self._request_upgrade)
        for _ in range(self._network.context.handshake_round_trip_count - 1):
            action = partial(path.outbound.transmit, partial(path.inbound.transmit, action))
        action()

    def _request_upgrade(self) -> None:
        network = self._network
        request = (
            f"GET {WORKER_PATH} HTTP/1.1\r\nHost: nobleflow\r\nAuthorization: Bearer {network.credential}\r\n"
            "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {base64.b64encode(network.context.random.randbytes(16)).decode()}\r\n\r\n"
        )
        if self._listener is not None:
            self.socket.write(request.encode())

    def _close_socket(self, mode: CloseMode) -> None:
        if mode == "close":
            self.socket.send_close()
        elif mode == "silent":
            self.socket.set_dropping_packets(True)
            self._network.context.timers.call_later(HALF_OPEN_SECONDS, self.socket.reset)
        else:
            self.socket.reset()

    def _deliver_response(self, head: bytes) -> None:
        if self._listener is None:
            return
        status = head[len("HTTP/1.1 ") :][:3].decode(errors="replace")
        if status == "101":
            self._listener.handle_open()
        else:
            self._listener.handle_close(f"HTTP {status}", is_permanent=status in ("401", "403"))

    def _deliver_message(self, data: bytes) -> None:
        if self._listener is not None:
            self._listener.handle_data(data)

    def _deliver_close(self, reason: str) -> None:
        if self._listener is not None:
            self._listener.handle_close(reason)
