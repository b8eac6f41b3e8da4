"""The TCP connection between a client and the HTTP server of a router process."""

import socket
import struct
from io import BytesIO
from math import inf

from nobleflow.dataplane.message_queue import MESSAGE_HEADER
from tests.simulation.cluster.events import OrderedChannel

UPSTREAM_DELAY_SECONDS = 0.001

# The fields tcpi_retransmits, tcpi_probes and tcpi_last_ack_recv of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("2xBB52xI")


class SimulatedSocket:
    """The options that the server sets, and the TCP state from which it detects a half-open connection."""

    family = socket.AF_INET

    def __init__(self, events):
        self._events = events
        self.silent_since = inf

    def setsockopt(self, *arguments):
        pass

    def getsockopt(self, level, option, size):
        assert (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO)
        silence_seconds = max(self._events.now - self.silent_since, 0)
        return _TCP_INFO.pack(min(int(silence_seconds), 255), 0, int(1000 * silence_seconds)).ljust(size, b"\0")


class SimulatedConnectionTable:
    """Also its own write queue."""

    def __init__(self):
        self.transports = [None]
        """By handle."""

    def listen(self, listener, create_protocol, max_connections, siblings):
        self.create_protocol = create_protocol

    def list_disconnected_protocols(self):
        transports = (transport for transport in self.transports[1:] if transport.protocol)
        return [item.protocol for item in transports if item.is_closing() or not item.is_established()]

    def add_messages(self, headers, data):
        read_bytes = BytesIO(data).read
        for handle, size in MESSAGE_HEADER.iter_unpack(headers):
            message = read_bytes(size)
            if handle:
                self.transports[handle].write(message)


class ClientTransport:
    """The server's end. What it writes reaches `receiver` without delay, so a sent byte is also a received one."""

    def __init__(self, process, receiver):
        self._events = process.cluster.events
        self.socket = SimulatedSocket(self._events)
        self.write_queue, self.handle = process.client_table, len(process.client_table.transports)
        process.client_table.transports.append(self)
        self._process = process
        self._receiver = receiver
        self._protocol = None
        self._written_bytes = self._acknowledged_bytes = 0
        self._is_buffer_full = self._is_closed_by_client = False
        self._upstream = OrderedChannel(process.machine, lambda: UPSTREAM_DELAY_SECONDS)
        self.closed_at = inf
        """When the server's end was closed, by either side or by the death of its process."""

    @property
    def protocol(self):
        return self._protocol

    # The client's calls.

    def send_request(self, data):
        self._send_upstream(self._accept, data)

    def set_buffer_full(self, is_full):
        if self._protocol is None:
            self._is_buffer_full = is_full
        else:
            self._call_server(self._protocol.pause_writing if is_full else self._protocol.resume_writing)

    def send_fin(self):
        """Close the socket, which then answers any data with a reset."""
        self._is_closed_by_client = True
        self._send_upstream(lambda: self._protocol.eof_received(is_tls_alert=False))

    def stop_answering(self):
        """Leave the connection half-open."""
        self.socket.silent_since = self._events.now

    # The process's calls.

    def reset(self):
        self.closed_at = min(self.closed_at, self._events.now)
        self._events.schedule(0, self._receiver.handle_reset)

    # The protocol's calls, as in the product's Connection.

    def write(self, data):
        if not self.is_closing():
            self._events.schedule(0, self._receiver.receive_data, bytes(data))
            self._written_bytes += len(data)
            if self._is_closed_by_client:
                self._send_upstream(self.close, ConnectionResetError())
            elif self.socket.silent_since == inf:
                self._acknowledged_bytes = self._written_bytes

    def count_written_bytes(self):
        return self._written_bytes

    def count_acknowledged_bytes(self):
        return self._acknowledged_bytes

    def close(self, error=None):
        if not self.is_closing():
            self.closed_at = self._events.now
            del self._process.connections[self]
            self._process.loop.call_soon(self._protocol.connection_lost, error)
            self._events.schedule(0, self._receiver.handle_server_close)

    abort = close

    def is_established(self):
        return not self._is_closed_by_client

    def is_closing(self):
        return self.closed_at < inf or not self._process.machine.is_running

    def get_write_buffer_size(self):
        return 0

    def set_reading_paused(self, is_paused):
        pass

    def set_cause(self, name):
        pass

    def charge_coroutine(self, coroutine):
        return coroutine

    def queue_buffered_input(self):
        self._process.loop.call_soon(self._protocol.data_received, b"")

    def _send_upstream(self, callback, *arguments):
        self._upstream.send(self._call_server, callback, *arguments)

    def _call_server(self, callback, *arguments):
        loop = self._process.loop
        self._process.machine.run_event(lambda: self.is_closing() or loop.run_callback(callback, *arguments))

    def _accept(self, data):
        self._process.connections[self] = None
        self._protocol = self._process.client_table.create_protocol(self)
        if self._is_buffer_full:
            self._protocol.pause_writing()
        self._protocol.data_received(data)
