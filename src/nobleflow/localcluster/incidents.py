"""Finds in a node's log what no client may notice: a child that its supervisor restarted, or a stalled event loop."""

import contextlib
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import msgspec
from msgspec import Struct


class UnplannedExit(Struct):
    node_id: str
    time: float
    """Unix time."""
    process: str
    """`main`, or the child of the node's supervisor."""
    exit_code: int
    """Negative for a signal."""


class LoopStall(Struct):
    node_id: str
    time: float
    """Unix time of its end."""
    process_index: int
    seconds: float
    cause: str
    stack: list[str]


class _LogLine(Struct):
    time: datetime
    message: str
    process_index: int = 0
    code: int = 0
    exit_code: int = 0
    reason: str = ""
    seconds: float = 0.0
    cause: str = ""
    stack: list[str] = []


def list_child_exits(node_id: str, log_file: Path) -> list[UnplannedExit]:
    exits = []
    for line in _read_lines(log_file, b" exited"):
        server_name, _, exit_code = line.reason.partition(" exited with code=")
        if line.message == "router process exited":
            exits.append(UnplannedExit(node_id, line.time.timestamp(), f"process {line.process_index}", line.code))
        elif line.message == "ledger service exited":
            exits.append(UnplannedExit(node_id, line.time.timestamp(), "ledger service", line.exit_code))
        elif line.message == "restarting the servers" and server_name in ("postgres", "etcd", "Patroni"):
            exits.append(UnplannedExit(node_id, line.time.timestamp(), server_name, int(exit_code)))
    return exits


def list_loop_stalls(node_id: str, log_file: Path) -> list[LoopStall]:
    return [
        LoopStall(node_id, line.time.timestamp(), line.process_index, line.seconds, line.cause, line.stack)
        for line in _read_lines(log_file, b'"message": "event loop stalled"')
    ]


def _read_lines(log_file: Path, text: bytes) -> Iterator[_LogLine]:
    """Yield Nobleflow's lines that contain `text`. PostgreSQL, Patroni and etcd write other formats to the file."""
    with log_file.open("rb") as log:
        for line in log:
            if text in line:
                with contextlib.suppress(msgspec.DecodeError):
                    yield msgspec.json.decode(line, type=_LogLine)
