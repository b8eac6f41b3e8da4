"""Remembers across restarts which models have had workers, so that a new model without any is not an outage."""

import asyncio
import contextlib
import hashlib
from collections.abc import Callable, Iterable
from pathlib import Path

from nobleflow.network.files import sync_path

CHECK_INTERVAL_SECONDS = 1.0


class ServedModels:
    """Each has an empty file, which any of the router's processes may create or delete."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file_names = {path.name for path in directory.glob("*")}

    def select_models(self, models: Iterable[str]) -> list[str]:
        return [model for model in models if _get_file_name(model) in self._file_names]

    async def follow_workers(self, count_workers: Callable[[], dict[str, int]]) -> None:
        """`count_workers` has an entry for each configured model. A removed model is forgotten."""
        while True:
            counts = {_get_file_name(model): count for model, count in count_workers().items()}
            file_names = {name for name, count in counts.items() if count or name in self._file_names}
            if file_names != self._file_names:
                previous_names, self._file_names = self._file_names, file_names
                with contextlib.suppress(OSError):  # The check `disk` reports a failed disk.
                    await asyncio.to_thread(self._write_files, file_names, previous_names - file_names)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    def _write_files(self, file_names: set[str], removed_names: set[str]) -> None:
        self._directory.mkdir(exist_ok=True)
        for name in file_names:
            (self._directory / name).touch(0o600)
        for name in removed_names:
            (self._directory / name).unlink(missing_ok=True)
        sync_path(self._directory)
        sync_path(self._directory.parent)


def _get_file_name(model: str) -> str:
    return hashlib.sha256(model.encode()).hexdigest()[:32]
