"""Keeps each kernel's machine code in one file, so that a router starts quickly. See journal/kernel-cache.md.

The cache only saves time. A file that is missing, damaged or unreadable is a miss, and one that cannot be written is
left out. Numba's own cache raises in these cases, and notices a change only in the kernel's own source file.
"""

import contextlib
import fcntl
import gc
import hashlib
import itertools
import os
import pickle
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from numba.core import serialize
from numba.core.bytecode import FunctionIdentity
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.runtime.nrt import rtsys

LOCK_TIMEOUT_SECONDS = 30.0
"""A paused process may hold a lock for ever."""
_CHECKSUM_BYTES = hashlib.sha256().digest_size

write_errors: list[OSError] = []
"""One for each kernel that the next start has to compile again."""


def get_cache_directory() -> Path:
    root = os.path.expanduser(os.environ.get("XDG_CACHE_HOME") or "~/.cache")
    if root.startswith("~"):
        raise FileNotFoundError(f"uid={os.getuid()} has no home directory")
    return Path(root, "nobleflow")


def compile_with_cache(kernel: Any, signature: tuple[Any, ...], digest: bytes) -> None:
    """Give the Numba dispatcher `kernel` its machine code, which `digest` must identify."""
    cache = kernel._cache = _CacheFile(f"{kernel.__name__}-{digest.hex()[:32]}")
    with contextlib.nullcontext() if cache.read_payload() else cache.lock_file():
        # Kernels from different processes are loaded together, and Numba's symbols are unique only by this counter.
        FunctionIdentity._unique_ids = itertools.count(int.from_bytes(digest[:7]))
        kernel.compile(signature)


class _CacheFile(NullCache):
    def __init__(self, name: str) -> None:
        self._name = name

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        """Load without Numba's compiler, whose imports would add a third to a router's start."""
        if not (payload := self.read_payload()):
            return None
        rtsys.initialize(target_context)
        return CompileResult._rebuild(target_context, *pickle.loads(payload))  # type: ignore[no-untyped-call]

    def save_overload(self, sig: Any, cres: Any) -> None:
        assert not cres.library.has_dynamic_globals, f"{self._name} holds an address; use types.ExternalFunction"
        payload = serialize.dumps(cres._reduce())  # type: ignore[no-untyped-call]
        try:
            get_cache_directory().mkdir(parents=True, exist_ok=True)
            (get_cache_directory() / self._name).write_bytes(self._compute_checksum(payload) + payload)
        except OSError as error:
            write_errors.append(error.with_traceback(None))
        gc.collect()  # A server freezes its heap without a collection.

    def read_payload(self) -> bytes | None:
        try:
            data = (get_cache_directory() / self._name).read_bytes()
        except OSError:
            return None
        payload = data[_CHECKSUM_BYTES:]
        return payload if data[:_CHECKSUM_BYTES] == self._compute_checksum(payload) else None

    @contextlib.contextmanager
    def lock_file(self) -> Iterator[None]:
        """Let routers that start together compile once. Safety does not need the lock: the checksum covers a race."""
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                get_cache_directory().mkdir(parents=True, exist_ok=True)
                file = stack.enter_context((get_cache_directory() / self._name).open("ab"))
                deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
                while time.monotonic() < deadline:
                    with contextlib.suppress(BlockingIOError):
                        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        break
                    time.sleep(0.02)
            yield

    def _compute_checksum(self, payload: bytes) -> bytes:
        return hashlib.sha256(self._name.encode() + payload).digest()
