"""Finds llama-server among this machine's processes, because its API reports neither its start nor most options."""

import contextlib
import itertools
import re
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import psutil

_START_TIME_ERROR_SECONDS = 1.1
"""Linux reports the time of its boot in whole seconds."""
_LIBRARY = re.compile(r"^\w+-\w+ ..x. \w+ \S+ \d+ +(/.*)$", re.MULTILINE)
_PER_RUN_OPTIONS = ("--port", "--slot-save-path")
_PER_RUN_VARIABLES = ("LLAMA_API_KEY", "INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID")
"""A worker or systemd gives these options and variables new values at each start. None affects the computation."""
_MAPPING = re.compile(r"^\w+-\w+ \S+ \w+ \S+ (\d+) +(/.*)\nSize: +(\d+) kB\n(?:.*\n)*?Rss: +(\d+) kB", re.MULTILINE)


@dataclass(frozen=True)
class FileMapping:
    inode: int
    path: str
    is_resident: bool
    """The server reads all pages when it loads a model, and truncating the file discards them."""


class _FileStatus(NamedTuple):
    inode: int
    size: int
    change_time: float


@dataclass(frozen=True)
class ServerConfiguration:
    file_statuses: dict[str, _FileStatus]
    settings: tuple[list[str], dict[str, str], Path | None]
    """The arguments, the environment and the working directory."""

    def covers_run(self, later_run: "ServerConfiguration") -> bool:
        """`later_run` may have fewer files, because a server loads some libraries only for its first prompt."""
        return (
            later_run.settings == self.settings
            and later_run.file_statuses.items() <= self.file_statuses.items()
            and all(_read_status(file) == status for file, status in self.file_statuses.items())
        )


def _read_status(file: str) -> _FileStatus | None:
    try:
        status = Path(file).stat()
    except OSError:
        return None
    return _FileStatus(status.st_ino, status.st_size, status.st_ctime)


@dataclass(frozen=True)
class ServerProcess:
    """The mappings are empty, and the environment and the directory None, if the system does not reveal them."""

    pid: int
    latest_start_time: float
    arguments: list[str]
    environment: dict[str, str] | None
    working_directory: Path | None
    mappings: list[FileMapping]
    program_files: frozenset[str] = frozenset()
    """The executable, and on Linux its libraries."""

    def describe_configuration(self) -> ServerConfiguration | None:
        """Return None if the environment is hidden, or a program file may differ from what the process has loaded."""
        statuses = {file: status for file in self.program_files if (status := _read_status(file))}
        if self.environment is None or not statuses or len(statuses) < len(self.program_files):
            return None
        if max(status.change_time for status in statuses.values()) >= self.latest_start_time:
            return None
        arguments = [value for name, value in itertools.pairwise(self.arguments) if name not in _PER_RUN_OPTIONS]
        environment = {name: value for name, value in self.environment.items() if name not in _PER_RUN_VARIABLES}
        return ServerConfiguration(statuses, (arguments, environment, self.working_directory))

    def list_values(self, *option_names: str) -> list[str]:
        return _list_values(self.arguments, *option_names)

    def has_flag(self, option_name: str) -> bool:
        return any(argument.replace("_", "-") == option_name for argument in self.arguments)

    def resolve_path(self, path: str) -> Path:
        return (self.working_directory or Path()) / path


def find_server_process(url: str, model_path: str) -> ServerProcess | None:
    """Return None for a server on another machine, in another container or behind a proxy."""
    parts = urlsplit(url)
    port = parts.port or {"https": 443}.get(parts.scheme, 80)
    if not (addresses := _list_local_addresses(parts.hostname)):
        return None
    try:
        connections = psutil.net_connections("tcp")
    except psutil.AccessDenied:  # macOS lists them only for root.
        return None
    listener_pids = {
        connection.pid
        for connection in connections
        if connection.status == psutil.CONN_LISTEN
        and connection.laddr
        and connection.laddr.port == port
        and connection.laddr.ip in {*addresses, "0.0.0.0", "::"}
    }
    processes = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.pid in listener_pids:
                is_server = "llama-server" in process.name() or model_path in process.cmdline()
            else:
                is_server = None in listener_pids and _is_other_users_server(process, port, model_path)
            if is_server:
                processes.append(_inspect_process(process))
    if len(processes) > 1:
        processes = [process for process in processes if process.list_values("--port")]
    return processes[0] if len(processes) == 1 else None


def _list_local_addresses(host: str | None) -> list[str]:
    addresses = []
    with contextlib.suppress(OSError):
        for family, _, _, _, address in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM):
            with contextlib.suppress(OSError), socket.socket(family) as probe:
                probe.bind(address)
                addresses.append(str(address[0]))
    return addresses


def _is_other_users_server(process: psutil.Process, port: int, model_path: str) -> bool:
    """Its sockets are hidden, as under the shipped systemd unit. Its environment may name the model and the port."""
    if "llama-server" not in process.name():
        return False
    with contextlib.suppress(psutil.AccessDenied):
        process.net_connections("tcp")
        return False
    return all(
        _list_values(process.cmdline(), *option_names)[-1:] in ([], [value])
        for option_names, value in ((["--port"], str(port)), (["-m", "--model"], model_path))
    )


def _list_values(arguments: list[str], *option_names: str) -> list[str]:
    """The server also accepts underscores in an option's name."""
    pairs = itertools.pairwise(arguments)
    return [value for name, value in pairs if name.replace("_", "-") in option_names]


def _inspect_process(process: psutil.Process) -> ServerProcess:
    details = process.as_dict(["environ", "cwd", "exe"])
    mappings, program_files = [], [details["exe"]] if details["exe"] else []
    with contextlib.suppress(OSError):  # psutil's memory_maps has no inodes.
        text = Path(f"/proc/{process.pid}/smaps").read_text(errors="replace")
        mappings = [FileMapping(int(inode), path, size == rss) for inode, path, size, rss in _MAPPING.findall(text)]
        program_files += _LIBRARY.findall(text)
    return ServerProcess(
        process.pid,
        process.create_time() + _START_TIME_ERROR_SECONDS,
        process.cmdline(),
        details["environ"],
        Path(details["cwd"]) if details["cwd"] else None,
        mappings,
        frozenset(program_files),
    )
