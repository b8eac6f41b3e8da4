"""Decides whether llama-server has loaded what its model's files hold now. See journal/llama-weights.md."""

import contextlib
import hashlib
import os
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from nobleflow.network.files import replace_file
from nobleflow.worker.llama_client import LlamaLoadingError, LlamaServerError, LlamaStoppedError
from nobleflow.worker.llama_process import ServerProcess

TRUST_ADVICE = "give --trust-llama-server if you are sure that it has loaded this file with the reference's options"
INSPECTION_ADVICE = "restart llama-server and run this command on its machine, in its container and as its user"


class _Run(msgspec.Struct):
    """The last run of the server that a worker saw."""

    run_id: str | None
    """None if it was still loading."""
    seen_at: float
    """Every other run started later."""
    verified_digest: str = ""
    is_proven: bool = False
    """Otherwise the files may have been overwritten after the run had loaded them."""


class FileWatcher:
    def __init__(self, files: Sequence[Path]) -> None:
        self._statuses = {file: file.stat() for file in files}

    def find_changed_file(self, *, may_reload: bool) -> Path | None:
        """A server keeps a file that was replaced or deleted, until it loads its model again."""
        for file, old_status in self._statuses.items():
            is_changed = may_reload
            with contextlib.suppress(OSError):
                if os.path.samestat(status := file.stat(), old_status):
                    is_changed = _get_version(status) != _get_version(old_status)
            if is_changed:
                return file
        return None


class WeightsVerifier:
    def __init__(self, server_url: str, state_directory: Path, *, is_trusted: bool) -> None:
        """`is_trusted` is the volunteer's word for a server whose process cannot be identified."""
        self.is_trusted = is_trusted
        self._record_file = state_directory / f"{hashlib.sha256(server_url.encode()).hexdigest()[:16]}.server"
        self._run: _Run | None = None
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._run = msgspec.json.decode(self._record_file.read_bytes(), type=_Run)

    def record_error(self, error: LlamaServerError) -> None:
        """A refused connection alone proves no restart, because a tunnel to a running server may be down."""
        if isinstance(error, LlamaLoadingError) and (self._run is None or self._run.run_id is not None):
            self._run = _Run(None, time.time())
        elif isinstance(error, LlamaStoppedError) and self._run:
            self._run.seen_at = time.time()

    def verify_files(
        self, files: Sequence[Path], digest: str, media_marker: str, process: ServerProcess | None, seen_at: float
    ) -> bool:
        """Return whether the run that had `media_marker` at `seen_at` is proven to have loaded `files`.

        Raise LlamaServerError if that is not even plausible.
        The marker is random in each run. `digest` covers all files.
        """
        run_id = f"{media_marker} {process.pid} {process.latest_start_time:.0f}" if process else media_marker
        previous_run, problem = self._run, None
        known_digest = previous_run.verified_digest if previous_run and previous_run.run_id == run_id else ""
        is_proven = process is not None and max(map(_get_change_time, files)) < process.latest_start_time
        if previous_run and known_digest == digest:
            is_proven |= previous_run.is_proven
        elif known_digest and run_id:
            problem = (
                f"model_file={files[0]} has changed since llama-server loaded it; restart llama-server. "
                f"If you set LLAMA_MEDIA_MARKER, delete {self._record_file} too"
            )
        elif process:
            if file := next((file for file in files if not _may_have_loaded(process, file, file == files[0])), None):
                problem = f"model_file={file} has changed since llama-server loaded it; restart llama-server"
        elif (
            previous_run and previous_run.run_id != run_id and max(map(_get_change_time, files)) < previous_run.seen_at
        ):
            is_proven = True
        elif not self.is_trusted:
            problem = (
                f"model_file={files[0]} may have changed since llama-server loaded it, and its process is not visible "
                f"here; restart llama-server and then repeat this command, or {TRUST_ADVICE}"
            )
        self._run = _Run(run_id, seen_at, known_digest if problem else digest, is_proven and not problem)
        with contextlib.suppress(OSError):  # A worker needs no writable directory.
            self._record_file.parent.mkdir(parents=True, exist_ok=True)
            replace_file(self._record_file, msgspec.json.encode(self._run))
        if problem:
            raise LlamaServerError(problem)
        return is_proven


def _get_version(status: os.stat_result) -> tuple[int, int, int]:
    """A writer can restore the modification time, but not the change time."""
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _get_change_time(file: Path) -> float:
    """A download can set the modification time, but not this one. A new link in the path counts too."""
    links = [path for path in (file, *file.parents) if path.is_symlink()]
    return max([file.stat().st_ctime, *(link.lstat().st_ctime for link in links)])


def _may_have_loaded(process: ServerProcess, file: Path, is_model: bool) -> bool:
    """The server maps a model, unless it has --no-mmap, and reads adapters into its memory."""
    status = file.stat()
    mappings = [mapping for mapping in process.mappings if mapping.inode == status.st_ino]
    if is_model and not mappings and any(".gguf" in mapping.path for mapping in process.mappings):
        return False
    if _get_change_time(file) < process.latest_start_time:
        return True
    # chmod, chown and ln change only that time, and so does `rsync --inplace --times`. `cp -p` truncates the file.
    return status.st_mtime < process.latest_start_time and {mapping.is_resident for mapping in mappings} == {True}
