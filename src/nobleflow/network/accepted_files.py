"""The certificate files that were last accepted, which a supervisor keeps for the processes that it restarts."""

import contextlib
import ctypes
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec

_MFD_CLOEXEC = 1


def create_memory_file(name: str) -> int:
    """Return its descriptor. The Python of conda-forge has no `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "memfd_create")
    return descriptor


@contextlib.contextmanager
def open_copy(content: bytes) -> Iterator[str]:
    """Yield the path of an unlinked file in memory, because the `ssl` module accepts only paths."""
    with os.fdopen(create_memory_file("certificates"), "rb") as file:
        path = f"/proc/self/fd/{file.fileno()}"
        Path(path).write_bytes(content)
        yield path


class AcceptedFiles:
    """A file in memory that children inherit. Each version is one appended line, so a killed writer loses no other."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    @classmethod
    def create_empty(cls) -> Self:
        descriptor = create_memory_file("certificates")
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        return cls(descriptor)

    def store_contents(self, contents: dict[str, bytes]) -> None:
        """`contents` is by path."""
        if contents != self._read_contents():
            os.write(self.descriptor, b"\n" + msgspec.json.encode(contents))

    @contextlib.contextmanager
    def open_copies(self) -> Iterator[dict[str, str]]:
        """Yield, by the path of each accepted file, the path of a copy in memory."""
        with contextlib.ExitStack() as stack:
            yield {path: stack.enter_context(open_copy(content)) for path, content in self._read_contents().items()}

    def _read_contents(self) -> dict[str, bytes]:
        for line in reversed(os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0).splitlines()):
            with contextlib.suppress(msgspec.DecodeError):
                return msgspec.json.decode(line, type=dict[str, bytes])
        return {}
