"""Finds llama-server among this machine's processes, because its API does not say when it loaded its model."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import psutil

_START_TIME_ERROR_SECONDS = 1.1
"""Linux reports the time of its boot in whole seconds."""


def is_newer_than_server(model_file: Path, port: int | None, model_path: str) -> bool:
    """Return whether `model_file` was replaced after the server started. False for a server on another machine."""
    changed_at = max(model_file.stat().st_ctime, model_file.lstat().st_ctime)
    start_times = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if "llama" in process.name() and _may_be_server(process, port, model_path):
                start_times.append(process.create_time())
    return changed_at > max(start_times, default=changed_at) + _START_TIME_ERROR_SECONDS


def _may_be_server(process: psutil.Process, port: int | None, model_path: str) -> bool:
    try:
        sockets = process.net_connections("tcp")
    except psutil.AccessDenied:  # Another user's process, as under the shipped systemd unit.
        arguments = process.cmdline()
        # Without these options, its environment or a preset names the model.
        is_candidate = model_path in arguments or (
            "llama-server" in process.name() and not {"-m", "--model"} & {*arguments}
        )
        return is_candidate and _has_listener(psutil.net_connections("tcp"), port)
    return _has_listener(sockets, port)


def _has_listener(sockets: Iterable[Any], port: int | None) -> bool:
    return any(socket.status == psutil.CONN_LISTEN and socket.laddr.port == port for socket in sockets)
