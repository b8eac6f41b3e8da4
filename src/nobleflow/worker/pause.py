"""Pause requests: files in a directory that the workers poll, so a worker needs no port and may start later."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_SUFFIX = ".pause"


class PauseRequests:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @property
    def is_paused(self) -> bool:
        return any(self._list_files())

    def add_request(self, name: str = "manual") -> Path:
        self.directory.mkdir(parents=True, exist_ok=True)
        path = self.directory / f"{name}{_SUFFIX}"
        path.touch()
        return path

    @contextmanager
    def hold_request(self) -> Iterator[None]:
        """Pause for the duration of the block, independently of other processes' requests."""
        path = self.add_request(f"process-{os.getpid()}")
        try:
            yield
        finally:
            path.unlink(missing_ok=True)

    def remove_all_requests(self) -> None:
        for path in self._list_files():
            path.unlink(missing_ok=True)

    def _list_files(self) -> Iterator[Path]:
        return self.directory.glob(f"*{_SUFFIX}")
