"""The certificate files that were last accepted, which a supervisor keeps for the processes that it restarts."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec


class AcceptedFiles:
    """A file in memory that children inherit. Each version is one appended line, so a killed writer loses no other."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    @classmethod
    def create_empty(cls) -> Self:
        descriptor = os.memfd_create("accepted-files")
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
            copy_paths = {}
            for path, content in self._read_contents().items():
                stack.callback(os.close, descriptor := os.memfd_create("accepted-file"))
                copy_paths[path] = f"/proc/self/fd/{descriptor}"
                Path(copy_paths[path]).write_bytes(content)
            yield copy_paths

    def _read_contents(self) -> dict[str, bytes]:
        for line in reversed(os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0).splitlines()):
            with contextlib.suppress(msgspec.DecodeError):
                return msgspec.json.decode(line, type=dict[str, bytes])
        return {}
