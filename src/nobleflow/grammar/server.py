"""A router process's fork server. It has loaded llguidance, so that a grammar process starts in about a millisecond.

Its standard input is a socket. Each message on it has a new process's socket and status, and says whether that is
shared. Every process exits when its socket is closed.
"""

import contextlib
import gc
import mmap
import os
import resource
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import Any

import msgspec

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import create_lark_matcher, create_matcher
from nobleflow.grammar.messages import (
    FRAME_HEADER,
    MAX_COMPILE_SECONDS,
    STATUS_BYTES,
    Compilation,
    CompileGrammar,
    Reply,
    Request,
)
from nobleflow.grammar.verifier import ISOLATED_LIMITS, SHARED_LIMITS, Verifier
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR

_COMPILER_STACK_BYTES = 1 << 20
"""A schema that compiles here does not overflow a worker's stack either."""
_MAX_ISOLATED_BYTES = 1 << 30
_MAX_SHARED_BYTES = 4 << 30
_MAX_REUSABLE_BYTES = 64 << 20
_ISOLATED_NICENESS = 10

_decode_request = msgspec.msgpack.Decoder(Request).decode
_set_cpu_timer = partial(signal.setitimer, signal.ITIMER_PROF)
"""Its signal kills the process, which nothing else could do inside llguidance."""


def serve_forks() -> None:
    # A draining router still needs its processes. Ignoring SIGCHLD reaps them.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGCHLD):
        signal.signal(signal_number, signal.SIG_IGN)
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    create_matcher(JSON_OBJECT_GRAMMAR)
    create_lark_matcher(JSON_OBJECT_GRAMMAR)
    gc.freeze()
    control = socket.socket(fileno=0)
    while True:
        is_shared, descriptors, _, _ = socket.recv_fds(control, 1, 2)
        if not is_shared:
            return
        with contextlib.suppress(OSError):  # The router sees the socket close.
            if os.fork() == 0:
                try:
                    control.close()
                    _serve_requests(*descriptors, is_shared=bool(is_shared[0]))
                finally:
                    os._exit(0)
        for descriptor in descriptors:
            os.close(descriptor)


def _serve_requests(socket_descriptor: int, status_descriptor: int, *, is_shared: bool) -> None:
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # A panic of llguidance may quote a schema or an answer.
    with contextlib.suppress(ValueError):  # The hard limit is lower.
        resource.setrlimit(resource.RLIMIT_AS, (_MAX_SHARED_BYTES if is_shared else _MAX_ISOLATED_BYTES,) * 2)
    os.nice(0 if is_shared else _ISOLATED_NICENESS)
    status: Any = memoryview(mmap.mmap(status_descriptor, STATUS_BYTES)).cast("q")
    limits = SHARED_LIMITS if is_shared else ISOLATED_LIMITS
    verifier = Verifier(limits, time, status, partial(_set_cpu_timer, limits.max_step_seconds))
    connection = socket.socket(fileno=socket_descriptor)
    file = connection.makefile("rb")
    while header := file.read(FRAME_HEADER.size):
        request = _decode_request(file.read(*FRAME_HEADER.unpack(header)))
        if isinstance(request, CompileGrammar):
            status[0] = 1
            reply: Reply = _compile_with_limits(request)
            status[0] = 0
        else:
            reply = verifier.verify_runs(request)
        payload = msgspec.msgpack.encode(reply)
        connection.sendall(FRAME_HEADER.pack(len(payload)) + payload)


def _compile_with_limits(request: CompileGrammar) -> Compilation:
    _set_cpu_timer(MAX_COMPILE_SECONDS)
    result = _get_compiler_thread().submit(compile_grammar, request).result()
    _set_cpu_timer(0)
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
    return msgspec.structs.replace(result, is_process_reusable=peak_bytes <= _MAX_REUSABLE_BYTES)


@cache
def _get_compiler_thread() -> ThreadPoolExecutor:
    threading.stack_size(_COMPILER_STACK_BYTES)
    return ThreadPoolExecutor(1)


if __name__ == "__main__":
    serve_forks()
