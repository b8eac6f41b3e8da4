"""Finds llama-server among this machine's processes, because its API does not say when it loaded its model."""

import contextlib
from pathlib import Path

import psutil

_START_TIME_ERROR_SECONDS = 1.1
"""Linux reports the time of its boot in whole seconds."""


def is_newer_than_server(model_file: Path, port: int | None, model_path: str) -> bool:
    """Return whether `model_file` was replaced after the server started. False for a server on another machine."""
    changed_at = max(model_file.stat().st_ctime, model_file.lstat().st_ctime)
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if "llama" in process.name() and _is_server(process, port, model_path):
                return changed_at > process.create_time() + _START_TIME_ERROR_SECONDS
    return False


def _is_server(process: psutil.Process, port: int | None, model_path: str) -> bool:
    try:
        sockets = process.net_connections("tcp")
    except psutil.AccessDenied:  # Another user's process, as under the shipped systemd unit.
        return model_path in process.cmdline()
    return any(socket.status == psutil.CONN_LISTEN and socket.laddr.port == port for socket in sockets)
