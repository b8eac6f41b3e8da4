"""What a router process and its grammar processes send each other. Each request gets one reply, in order."""

import struct
from collections.abc import Callable
from enum import IntEnum
from typing import Protocol

from msgspec import Struct

from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.tools import ToolFormat

FRAME_HEADER = struct.Struct("<I")
"""The size of the MessagePack that follows."""
RUN_ENTRY = struct.Struct("=qqq")
"""A matcher's id, where the run's bytes end in `VerifyRuns.data`, and whether the answer stops after them."""
STATUS_BYTES = 8
"""Shared memory with the id of the matcher that is running, or 0. It names the cause of a crash or a timeout."""

MAX_COMPILE_SECONDS = 1.0
"""Of CPU time."""

# Neither byte occurs in UTF-8.
TRIGGER_BYTE = 0xFF
"""Stands for the control token that begins the tool calls."""
INVALID_BYTE = 0xFE
"""Stands for any other token that no grammar allows."""


class SchemaSource(Struct, array_like=True, frozen=True):
    parameter: str
    """Where the request has it."""
    text: bytes
    tool_name: str = ""
    is_strict: bool = True
    is_allowed: bool = True
    """False for a tool that `tool_choice` excludes."""


class CompileGrammar(Struct, array_like=True, frozen=True, tag="compile"):
    schema: SchemaSource | None
    tools: tuple[SchemaSource, ...]
    tool_format: ToolFormat | None
    is_call_required: bool
    allows_parallel_calls: bool
    reasoning: ReasoningFormat | None
    trigger_includes_name: bool = False


class Compilation(Struct, array_like=True, frozen=True, tag="compilation"):
    """It has either `grammar` or `error`."""

    grammar: str = ""
    is_expensive: bool = False
    error: str = ""
    parameter: str | None = None
    is_process_reusable: bool = True
    """False if the process holds so much memory that the next schema could exceed its limit."""


class OpenMatcher(Struct, array_like=True):
    matcher_id: int
    wallet_id: str
    """Only a wallet's own matchers share a compiled grammar, whose speed would reveal it to others."""
    account: str
    """Matchers with the same one share a budget of CPU time."""
    grammar: str
    answer: bytes
    """The tokens so far."""


class VerifyRuns(Struct, array_like=True, tag="verify"):
    opened: list[OpenMatcher]
    closed_ids: list[int]
    entries: bytes
    """One RUN_ENTRY for each run."""
    data: bytes


class Failure(IntEnum):
    INVALID_TOKEN = 1
    EARLY_STOP = 2
    TOO_COMPLEX = 3
    """The matcher has exceeded a limit, so it cannot tell whether the run is valid."""


class Verdicts(Struct, array_like=True, tag="verdicts"):
    failures: list[tuple[int, Failure]]
    """By run index. A failure closes its matcher, whose later runs are not examined. All other runs are valid."""
    opening_seconds: float = 0.0


Request = CompileGrammar | VerifyRuns
Reply = Compilation | Verdicts


class GrammarChannel(Protocol):
    """The connection to one process, which exits when it is closed."""

    def send_request(self, request: Request) -> None: ...

    def close(self) -> None:
        """No callback follows."""


class GrammarProcesses(Protocol):
    def prepare_processes(self) -> None:
        """Make the first `open_channel` quick."""

    def open_channel(
        self, receive_reply: Callable[[Reply], None], handle_exit: Callable[[int], None], *, is_shared: bool
    ) -> GrammarChannel:
        """Start a process. A shared one has strict limits, and any other a low priority.

        `handle_exit` gets the last value of its status. Neither callback is called from inside a method.
        """
