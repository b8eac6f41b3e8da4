"""The records of a journal entry. This is a stored format: add fields only at the end, with defaults."""

from collections.abc import Iterator
from typing import ClassVar

import msgspec
from msgspec import Struct

from nobleflow.dataplane.batches import RunBatch
from nobleflow.protocol.diagnosis import AdmissionPhases
from nobleflow.protocol.streams import DoneReason, InterruptionReason, NewStream


class StreamRecord(Struct, array_like=True, gc=False):
    stream_index: int


class Intent(StreamRecord, tag=9):
    """Commits before the ledger is called, so every reservation has an owner that survives a crash."""

    receipt: str
    wallet_id: str


class Open(StreamRecord, tag=1):
    """Proposed together with ACCEPT, so only an accepted request is stored. In journal format 1 it was the intent."""

    receipt: str
    created_at: int
    request: NewStream


class Accept(StreamRecord, tag=2):
    max_tokens: int
    """The most tokens that the ledger reserves."""
    accepted_at: float = 0.0
    phases_ms: AdmissionPhases = (0, 0, 0, 0)
    reserved_token_count: int = 0
    """If not 0, it has reserved only this many so far. Since cluster version 2."""


class Reject(StreamRecord, tag=3):
    """The ledger reserved nothing, or the reservation was withdrawn."""


class Acknowledge(StreamRecord, tag=10):
    """The caller of a background or buffered request is sent the receipt, so it pays for what is journaled.

    If the caller of a background request has left by then, an UNREAD revokes it.
    """


class Assign(StreamRecord, tag=4):
    """Fences every earlier epoch. Its position in the log fixes the prefix."""

    epoch: int
    worker_id: str
    prompt_token_count: int
    cause: str
    assigned_at: float
    credential_id: str | None = None
    secret_id: str = ""
    cached_token_count: int = 0
    """Of the prompt, as the worker claims."""


class Unread(StreamRecord, tag=11):
    """The stream has lost its last reader. Until its next token or ASSIGN, another stream may have taken its slot."""

    is_closed_by_caller: bool = False
    """The close asks for a cancellation. A further UNREAD revokes that if the caller resumes."""
    left_at: float = 0.0
    is_reader_lost: bool = False
    """The reader's router or the previous leader failed, so the client may still be waiting."""
    unread_seconds: float = 0.0
    """How much of the resume window has passed. The record is repeated, so a new leader needs no shared clock."""
    lacks_receipt: bool = False
    """The caller has reported that close without a receipt. Since journal format 5."""


class Resume(StreamRecord, tag=12):
    """A reader has returned, which resets the `unread_seconds` of the last UNREAD. Since journal format 4."""


class Buffer(StreamRecord, tag=13):
    """A non-streaming repeat has joined a stream without a token, which is buffered from here on. Since format 4."""


class Extend(StreamRecord, tag=14):
    """The ledger has raised a partial reservation, so a new leader can continue that far without it."""

    min_cluster_version: ClassVar[int] = 2

    reserved_token_count: int


class TextTokens(StreamRecord, tag=5):
    """Only in journal format 1."""

    epoch: int
    offset: int
    token_count: int
    line: bytes


class Tokens(RunBatch, tag=8):
    """The new tokens of any of the segment's streams."""

    proposed_at: float = 0.0
    delay_cause: int = 0
    """The StallCause of a delay since the previous TOKENS that concerned all of the segment's streams."""


class End(StreamRecord, tag=6):
    """Fixes the charge and the payee."""

    reason: DoneReason | InterruptionReason
    prompt_token_count: int = 0
    """As counted by the workers that refused the prompt; otherwise 0, and that of the last ASSIGN applies."""
    is_withdrawn: bool = False
    format_4_ended_at: float | None = None
    """Ignored, like `format_4_end_interval`."""
    is_requested: bool = False
    revoked_epoch: int = 0
    """An epoch whose credential the leader knew to be revoked. If it is the last one, nobody is paid."""
    format_4_end_interval: tuple[bytes, float, float] | None = None
    is_undelivered: bool = False
    """The caller never got the receipt, so the settlement refunds the charge. Since journal format 5."""
    revoked_epochs: tuple[int, ...] = ()
    """All such epochs. They earn nothing even if their worker holds the last one with a valid credential."""
    ended_at: float = 0.0
    has_stop_token: bool = False
    """The last worker reported that the model ended the answer."""
    refusing_worker_ids: tuple[str, ...] = ()
    """If a stream of an audited model ends as `invalid_prompt`, the workers that themselves gave that reason."""


REVOKED_EPOCHS_CLUSTER_VERSION = 2
"""A leader of an earlier release would ignore `End.revoked_epochs`, and repeat the settlement with another amount."""


class Settled(StreamRecord, tag=7):
    is_refused: bool = False
    """The ledger answered with a conflict, so this stream's charge and payment were not applied."""
    format_4_is_payment_withheld: bool = False
    """The ledger paid nobody, for a revocation that END does not show."""
    is_sampled: bool = False
    """The ledger has queued the stream for an audit, so its archive item keeps the prompt."""


Record = (
    Intent
    | Open
    | Accept
    | Reject
    | Acknowledge
    | Assign
    | Unread
    | Resume
    | Buffer
    | Extend
    | TextTokens
    | Tokens
    | End
    | Settled
)

encode_records = msgspec.msgpack.Encoder().encode
decode_records = msgspec.msgpack.Decoder(list[Record]).decode
_split_records = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


def find_prompts(payload: bytes) -> Iterator[tuple[int, range]]:
    """Yield the stream index of each OPEN, and the offsets of its `generation_request` in an entry's `payload`."""
    sizes = list(map(len, _split_records(payload)))
    offset = len(payload) - sum(sizes)
    for record, size_bytes in zip(decode_records(payload), sizes, strict=True):
        if type(record) is Open:
            prompt = record.request.generation_request
            start = payload.index(prompt, offset)  # The fields before it are ids, which cannot contain MessagePack.
            yield record.stream_index, range(start, start + len(prompt))
        offset += size_bytes
