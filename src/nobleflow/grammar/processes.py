"""Starts grammar processes and talks to them, on a router's event loop."""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress

import msgspec

from nobleflow.grammar.messages import FRAME_HEADER, STATUS_BYTES, Reply, Request

logger = logging.getLogger(__name__)

REPLY_TIMEOUT_SECONDS = 15.0
"""A process limits its own CPU time, so this is only for one that does not run, and whose status does not change."""
_READ_BYTES = 1 << 16
_HUGE_PAGE_TUNABLE = "glibc.malloc.hugetlb=1"
"""Transparent huge pages for the matchers' heap save a fifth of a verifier's time. glibc before 2.35 ignores it."""

_decode_reply = msgspec.msgpack.Decoder(Reply).decode
_encode_request = msgspec.msgpack.Encoder().encode


class ForkServer:
    """Implements GrammarProcesses. It starts on demand, so a router without constrained streams has no such process."""

    def __init__(self, cpus: set[int] | None = None) -> None:
        """`cpus` are those that the processes may use, if this process is bound to fewer."""
        self._cpus = cpus
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def prepare_processes(self) -> None:
        if self._server is None:
            try:
                self._server = self._start_server()
            except OSError as error:
                logger.warning("cannot start the grammar server", extra={"reason": str(error)})

    def open_channel(
        self, receive_reply: Callable[[Reply], None], handle_exit: Callable[[int], None], *, is_shared: bool
    ) -> "_Channel":
        if self._server and self._server[0].poll() is not None:
            self.stop_server()
        self.prepare_processes()
        channel = _Channel(receive_reply, handle_exit, self.stop_server)
        channel.connect(self._server and self._server[1], is_shared=is_shared)
        return channel

    def stop_server(self) -> None:
        """The processes that it has forked continue."""
        if self._server:
            (process, control), self._server = self._server, None
            control.close()
            process.kill()
            process.wait()

    def _start_server(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        control, server_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with server_end:
            command = [sys.executable, "-P", "-m", "nobleflow.grammar.server"]
            environment = {"GLIBC_TUNABLES": _HUGE_PAGE_TUNABLE, **os.environ}
            process = subprocess.Popen(command, stdin=server_end.fileno(), stdout=subprocess.DEVNULL, env=environment)
        control.setblocking(False)
        if self._cpus:
            with suppress(OSError):
                os.sched_setaffinity(process.pid, self._cpus)
        return process, control


class _Channel:
    """Implements GrammarChannel."""

    def __init__(
        self,
        receive_reply: Callable[[Reply], None],
        handle_exit: Callable[[int], None],
        handle_timeout: Callable[[], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._receive_reply, self._handle_exit, self._handle_timeout = receive_reply, handle_exit, handle_timeout
        self._socket: socket.socket | None = None
        self._status_descriptor: int | None = None
        self._input, self._output = bytearray(), bytearray()
        self._unanswered_count = 0
        self._waiting_since = 0.0
        self._last_status = 0
        self._timer: asyncio.Handle = self._loop.call_later(REPLY_TIMEOUT_SECONDS, self._check_timeout)

    def connect(self, control: socket.socket | None, *, is_shared: bool) -> None:
        try:
            if control is None:
                raise OSError("the grammar server is not running")
            self._status_descriptor = os.memfd_create("grammar-status")
            os.ftruncate(self._status_descriptor, STATUS_BYTES)
            self._socket, process_end = socket.socketpair()
            self._socket.setblocking(False)
            with process_end:
                socket.send_fds(control, [bytes([is_shared])], [process_end.fileno(), self._status_descriptor])
            self._loop.add_reader(self._socket.fileno(), self._read_replies)
        except OSError as error:
            logger.warning("cannot start a grammar process", extra={"reason": str(error)})
            self.close()
            self._timer = self._loop.call_soon(self._handle_exit, 0)

    def send_request(self, request: Request) -> None:
        if not self._unanswered_count:
            self._waiting_since = self._loop.time()
        self._unanswered_count += 1
        payload, was_empty = _encode_request(request), not self._output
        self._output += FRAME_HEADER.pack(len(payload)) + payload
        if was_empty and self._socket and not self._write_output():
            self._loop.add_writer(self._socket.fileno(), self._resume_writing)

    def close(self) -> None:
        self._timer.cancel()
        if self._socket:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
        if self._status_descriptor is not None:
            os.close(self._status_descriptor)
        self._socket = self._status_descriptor = None

    def _write_output(self) -> bool:
        """Return whether nothing is left."""
        assert self._socket is not None
        try:
            del self._output[: self._socket.send(self._output)]
        except BlockingIOError:
            pass
        except OSError:
            self._output.clear()  # The reader reports the exit.
        return not self._output

    def _resume_writing(self) -> None:
        if self._socket and self._write_output():
            self._loop.remove_writer(self._socket.fileno())

    def _read_replies(self) -> None:
        assert self._socket is not None
        try:
            data = self._socket.recv(_READ_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            status = self._read_status()
            self.close()
            self._handle_exit(status)
            return
        self._input += data
        while self._socket and len(self._input) >= FRAME_HEADER.size:
            if len(self._input) < (end := FRAME_HEADER.size + FRAME_HEADER.unpack_from(self._input)[0]):
                return
            reply = _decode_reply(self._input[FRAME_HEADER.size : end])
            del self._input[:end]
            self._unanswered_count, self._waiting_since = self._unanswered_count - 1, self._loop.time()
            self._receive_reply(reply)

    def _read_status(self) -> int:
        assert self._status_descriptor is not None
        return int.from_bytes(os.pread(self._status_descriptor, STATUS_BYTES, 0), sys.byteorder)

    def _check_timeout(self) -> None:
        if (status := self._read_status()) != self._last_status:
            self._last_status, self._waiting_since = status, self._loop.time()
        if self._unanswered_count and self._loop.time() > self._waiting_since + REPLY_TIMEOUT_SECONDS:
            logger.warning("a grammar process does not answer", extra={"timeout_seconds": REPLY_TIMEOUT_SECONDS})
            self.close()
            self._handle_timeout()
            self._handle_exit(0)
        else:
            self._timer = self._loop.call_later(REPLY_TIMEOUT_SECONDS / 10, self._check_timeout)
