"""Every call of libc and libssl that touches a connection. The wrappers take arrays, so no caller computes an address.

All TLS sessions of a table share two memory BIOs, which therefore stay in the CPU cache. Each wrapper leaves both
empty, so no byte of one connection can reach another.
"""

import _ssl
import ctypes
import os
import platform
from collections.abc import Sequence
from errno import EPROTO, ESHUTDOWN
from socket import MSG_DONTWAIT, MSG_NOSIGNAL
from typing import Any

import numba
from llvmlite import binding  # type: ignore[import-untyped]
from numba.core.typing.ctypes_utils import from_ctypes
from numba.extending import overload

from nobleflow.dataplane.kernels import Bytes, compile_helper
from nobleflow.dataplane.tables import Int32, Row, define_row

Pointer = ctypes.c_ssize_t
Int = ctypes.c_int
Long = ctypes.c_long

EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLL_CTL_MOD = 1, 2, 3
SO_TIMESTAMPNS = 35
MAX_RECORD_BYTES = 16 << 10
"""Of plaintext."""

_SOCKET_FLAGS = int(MSG_DONTWAIT | MSG_NOSIGNAL)
_SSL_ERROR_WANT_READ, _SSL_ERROR_ZERO_RETURN = _ssl.SSL_ERROR_WANT_READ, _ssl.SSL_ERROR_ZERO_RETURN

_libc = ctypes.PyDLL(None, use_errno=True)
# A lookup in an extension module also searches its dependencies. A built-in `_ssl` hides its copy of the library.
_libssl = ctypes.PyDLL(getattr(_ssl, "__file__", "libssl.so.3"))


@define_row
class EpollEvent(Row):
    """Linux's struct epoll_event, which is packed only on x86-64."""

    _layout_ = "ms"
    _pack_ = 4 if platform.machine() == "x86_64" else 8

    mask: Int32
    handle: int


@define_row
class ReceivedMessage(Row):
    """A 64-bit Linux's struct msghdr, then its one struct iovec, and a struct cmsghdr with a struct timespec."""

    name_address: int
    name_bytes: int
    vector_address: int
    vector_count: int
    control_address: int
    control_bytes: int
    flags: int
    buffer_address: int
    buffer_bytes: int
    timestamp_bytes: int
    timestamp_level: Int32
    timestamp_type: Int32
    seconds: int
    nanoseconds: int


_VECTOR_OFFSET = ReceivedMessage.dtype.fields["buffer_address"][1]  # type: ignore[index]
_CONTROL_OFFSET = ReceivedMessage.dtype.fields["timestamp_bytes"][1]  # type: ignore[index]
_CONTROL_BYTES = ReceivedMessage.dtype.itemsize - _CONTROL_OFFSET


def bind_function(name: str, result_type: Any, *parameter_types: Any, library: ctypes.CDLL = _libssl) -> Any:
    """Return a function for the interpreter."""
    function = library[name]
    function.restype, function.argtypes = result_type, parameter_types
    return function


def _bind_for_kernels(name: str, result_type: Any, *parameter_types: Any, library: ctypes.CDLL = _libssl) -> Any:
    """Compiled code refers to the function by name, because its address would be wrong in a cached kernel."""
    function = bind_function(name, result_type, *parameter_types, library=library)
    if numba.config.DISABLE_JIT:  # type: ignore[attr-defined]
        return function
    binding.add_symbol(f"nobleflow_{name}", ctypes.cast(function, ctypes.c_void_p).value)
    result, *parameters = map(from_ctypes, (result_type, *parameter_types))
    return numba.types.ExternalFunction(f"nobleflow_{name}", result(*parameters))


_errno_location = _bind_for_kernels("__errno_location", ctypes.POINTER(Int), library=_libc)
_epoll_wait = _bind_for_kernels("epoll_wait", Int, Int, Pointer, Int, Int, library=_libc)
_recvmsg = _bind_for_kernels("recvmsg", Long, Int, Pointer, Int, library=_libc)
_send = _bind_for_kernels("send", Long, Int, Pointer, Long, Int, library=_libc)
_bio_pending = _bind_for_kernels("BIO_ctrl_pending", Long, Pointer)
_bio_read = _bind_for_kernels("BIO_read", Int, Pointer, Pointer, Int)
_bio_write = _bind_for_kernels("BIO_write", Int, Pointer, Pointer, Int)
_err_clear_error = _bind_for_kernels("ERR_clear_error", None)
_ssl_get_error = _bind_for_kernels("SSL_get_error", Int, Pointer, Int)
_ssl_has_pending = _bind_for_kernels("SSL_has_pending", Int, Pointer)
_ssl_read = _bind_for_kernels("SSL_read", Int, Pointer, Pointer, Int)
_ssl_shutdown = _bind_for_kernels("SSL_shutdown", Int, Pointer)
_ssl_write = _bind_for_kernels("SSL_write", Int, Pointer, Pointer, Int)

_epoll_ctl = bind_function("epoll_ctl", Int, Int, Int, Int, ctypes.POINTER(EpollEvent), library=_libc)
_bio_new = bind_function("BIO_new", Pointer, Pointer)
_bio_s_mem = bind_function("BIO_s_mem", Pointer)
_bio_up_ref = bind_function("BIO_up_ref", Int, Pointer)
_ssl_new = bind_function("SSL_new", Pointer, Pointer)
_ssl_set_accept_state = bind_function("SSL_set_accept_state", None, Pointer)
_ssl_set_bio = bind_function("SSL_set_bio", None, Pointer, Pointer, Pointer)
free_bio = bind_function("BIO_free", Int, Pointer)
free_session = bind_function("SSL_free", None, Pointer)


def update_epoll(epoll_fd: int, operation: int, fd: int, mask: int, handle: int) -> None:
    if _epoll_ctl(epoll_fd, operation, fd, EpollEvent(mask, handle)):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def create_bio() -> int:
    return _require_pointer(_bio_new(_bio_s_mem()))


def create_session(context: int, input_bio: int, output_bio: int) -> int:
    """Return a server's SSL object. `decrypt_bytes` runs its handshake."""
    session = _require_pointer(_ssl_new(context))
    _bio_up_ref(input_bio)
    _bio_up_ref(output_bio)
    _ssl_set_bio(session, input_bio, output_bio)
    _ssl_set_accept_state(session)
    return session


def _require_pointer(pointer: int) -> int:
    if not pointer:
        raise MemoryError("OpenSSL could not allocate an object")
    return pointer


def _get_errno() -> int:
    return ctypes.get_errno()


@overload(_get_errno, strict=False)
def _compile_get_errno() -> Any:
    return lambda: _errno_location()[0]


@compile_helper
def poll_events(epoll_fd: int, events: Sequence[EpollEvent]) -> int:
    """Return how many of `events` were filled, without waiting."""
    return max(int(_epoll_wait(epoll_fd, events.ctypes.data, len(events), 0)), 0)  # type: ignore[attr-defined]


@compile_helper
def receive_bytes(fd: int, buffer: Bytes, messages: Sequence[ReceivedMessage]) -> tuple[int, float]:
    """Return the number of bytes or a negated errno, and the Unix time at which the last byte arrived.

    That time is 0 for a socket without SO_TIMESTAMPNS.
    """
    message, address = messages[0], int(messages.ctypes.data)  # type: ignore[attr-defined]
    message.vector_address, message.vector_count = address + _VECTOR_OFFSET, 1
    message.control_address, message.control_bytes = address + _CONTROL_OFFSET, _CONTROL_BYTES
    message.buffer_address, message.buffer_bytes = buffer.ctypes.data, len(buffer)
    message.seconds = message.nanoseconds = 0
    size: int = _recvmsg(fd, address, _SOCKET_FLAGS)
    return size if size >= 0 else -_get_errno(), message.seconds + message.nanoseconds / 1e9


@compile_helper
def send_bytes(fd: int, data: Bytes) -> int:
    """Return the number of bytes, or a negated errno."""
    size: int = _send(fd, data.ctypes.data, len(data), _SOCKET_FLAGS)
    return size if size >= 0 else -_get_errno()


@compile_helper
def clear_tls_errors() -> None:
    """An error that another user of the library has left in the thread's queue would fail a healthy session."""
    _err_clear_error()


@compile_helper
def _take_output(output_bio: int, output: Bytes) -> int:
    size = max(int(_bio_read(output_bio, output.ctypes.data, len(output))), 0)
    if size == len(output):
        raise IndexError("the shared output BIO must be empty before another session uses it")
    return size


@compile_helper
def decrypt_bytes(session: int, input_bio: int, output_bio: int, data: Bytes, output: Bytes) -> tuple[int, int, int]:
    """Store the plaintext of `data` in `output`, and after it the session's own answer, such as a handshake message.

    Return both sizes, and ESHUTDOWN after a close_notify alert, EPROTO after an error, or 0. `data` is overwritten.
    """
    size = 0
    error = 0 if _bio_write(input_bio, data.ctypes.data, len(data)) == len(data) else EPROTO
    while not error and (_ssl_has_pending(session) or _bio_pending(input_bio)):
        if size + MAX_RECORD_BYTES > len(output):
            raise IndexError("output must have space for a whole record")
        result = _ssl_read(session, output[size:].ctypes.data, MAX_RECORD_BYTES)
        if result > 0:
            size += result
            continue
        reason = _ssl_get_error(session, result)
        if reason != _SSL_ERROR_WANT_READ:
            error = ESHUTDOWN if reason == _SSL_ERROR_ZERO_RETURN else EPROTO
        elif not _bio_pending(input_bio):
            break  # The session holds a part of a record.
    if error:
        _err_clear_error()
        _bio_read(input_bio, data.ctypes.data, len(data))
    return size, _take_output(output_bio, output[size:]), error


@compile_helper
def encrypt_bytes(session: int, output_bio: int, data: Bytes, is_last: bool, output: Bytes) -> int:
    """Store the records of `data` in `output`, and a close_notify alert if `is_last`. Return their size, or -EPROTO."""
    is_written = not len(data) or _ssl_write(session, data.ctypes.data, len(data)) == len(data)
    if not is_written or (is_last and _ssl_shutdown(session) < 0):
        _err_clear_error()
    size = _take_output(output_bio, output)
    return size if is_written else -EPROTO
