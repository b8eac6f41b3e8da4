"""The native TLS client against OpenSSL's server, whose bytes the tests deliver, split and change."""

import contextlib
import socket
import ssl

import pytest
from bench_fastpath import Endpoint, EventParser, Poller, ResponseSocket, TlsContext, TokenLog

from nobleflow.network.tls import create_server_context
from tests.support.certificates import create_certificates

HOST = "127.0.0.1"
REQUEST, RESPONSE = b"request" * 3000, b"response"


class Exchange:
    """One request and its response. `edit_output` gets the position and the bytes of each of the server's writes."""

    def __init__(self, client_context, server_context, edit_output=lambda position, data: [data]):
        self.request, self.response, self.output, self.is_closed = b"", b"", b"", False
        self._poller, self._edit_output = Poller(), edit_output
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.server = server_context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        client = ResponseSocket(self._poller, TokenLog(EventParser([" a"], 1), None), self._receive_data, self._close)
        with socket.create_server((HOST, 0)) as listener:
            client.connect(Endpoint(HOST, HOST, listener.getsockname()[1], client_context))
            client.write(REQUEST)
            self._socket = listener.accept()[0]
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with self._socket, contextlib.suppress(ConnectionError, ssl.SSLError):
            self._serve_request()
        while not self.is_closed:
            self._poller.poll()

    def _serve_request(self):
        while len(self.request) < len(REQUEST) and not self.is_closed:
            self._poller.poll()
            with contextlib.suppress(BlockingIOError):
                self._incoming.write(self._socket.recv(1 << 16, socket.MSG_DONTWAIT))
            with contextlib.suppress(ssl.SSLWantReadError):
                self.request += self.server.read(1 << 16)
            if self.request == REQUEST:
                self.server.write(RESPONSE)
            data = self._outgoing.read()
            position, self.output = len(self.output), self.output + data
            for fragment in self._edit_output(position, data):
                self._socket.sendall(fragment)
                self._poller.poll()

    def _receive_data(self, data):
        self.response += data

    def _close(self):
        self.is_closed = True


@pytest.fixture
def contexts(tmp_path):
    ca_file, *server_files = create_certificates(tmp_path)
    return TlsContext(str(ca_file)), create_server_context(*server_files)


def test_each_connection_makes_a_full_handshake_however_its_bytes_are_split(contexts):
    for size in (1, 7, 1 << 16):
        exchange = Exchange(*contexts, lambda _, data, size=size: [data[i:][:size] for i in range(0, len(data), size)])
        assert (exchange.request, exchange.response) == (REQUEST, RESPONSE)
        assert (exchange.server.version(), exchange.server.session_reused) == ("TLSv1.3", False)


def test_a_changed_byte_ends_the_connection_before_any_data(contexts):
    def list_content_positions(output):
        """Leave out the headers, whose lengths could make the client wait, and ChangeCipherSpec, which it ignores."""
        positions, start = [], 0
        while start < len(output):
            end = start + 5 + int.from_bytes(output[start + 3 : start + 5])
            # The signature's length varies, so the first and last bytes of a record may move into another.
            positions += range(start + 12, end - 6, 5)
            start = end
        return positions

    positions = list_content_positions(Exchange(*contexts).output)
    assert len(positions) > 100
    for changed_position in positions:

        def change_byte(position, data, changed_position=changed_position):
            return [bytes(byte ^ (index == changed_position) for index, byte in enumerate(data, position))]

        assert Exchange(*contexts, change_byte).response == b""
