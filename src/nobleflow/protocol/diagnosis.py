"""Where a request's time went. The ledger keeps it with the receipt, as opaque bytes. See journal/diagnosis.md."""

from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, astuple

from nobleflow.protocol.ledger import MAX_DIAGNOSIS_BYTES, ReceiptInfo

MIN_STALL_SECONDS = 0.25
"""A shorter wait is the usual gap between two tokens, and is not stored."""

AdmissionPhases = tuple[int, int, int, int]
"""The milliseconds of the upload, the moderation, the queue and the reservation."""
Event = tuple[int, int, str]
"""A number of milliseconds, the offset of the next token, and a cause."""


class StoredDiagnosis(Struct, array_like=True, gc=False):
    """This is a stored format. `Diagnosis` describes the fields."""

    prompt_token_count: int
    upload_ms: int
    moderation_ms: int
    queue_ms: int
    reservation_ms: int
    prefill_ms: int
    generation_ms: int
    longest_stall: Event | None = None
    """With its duration."""
    handoffs: tuple[Event, ...] = ()
    """Each with its time since the acceptance."""
    has_lost_reader: bool = False
    omitted_handoff_count: int = 0


class PhaseSeconds(Struct):
    """The phases follow each other without a gap."""

    upload: float
    """From the request's head until its body, and any previous response, was read."""
    moderation: float
    queue: float
    """The wait for a worker's slot, for the wallet's turn, or for credits that another request releases."""
    reservation: float
    """In the journal and the ledger. It ends with the acceptance."""
    prefill: float
    """Until the first token, or until the end if there is none."""
    generation: float


class LongestStall(Struct):
    seconds: float
    offset: int
    """Of the token that was awaited."""
    cause: str


class HandoffEvent(Struct):
    seconds_after_acceptance: float
    offset: int
    """Of the new worker's first token."""
    cause: str


class Diagnosis(Struct):
    """As operators read it."""

    prompt_token_count: int | None
    """As the last worker counted it; None if no worker did."""
    total_seconds: float
    phase_seconds: PhaseSeconds
    longest_stall: LongestStall | None
    handoff_count: int
    handoffs: list[HandoffEvent]
    """At least the first 20."""
    has_lost_reader: bool
    """The stream had no reader at some time. The wait for a client that left is in its phase, and is not a stall."""


_REQUIRED_FIELD_COUNT = len(StoredDiagnosis.__struct_fields__) - len(StoredDiagnosis.__struct_defaults__)
_encode = msgspec.msgpack.Encoder().encode
decode_stored_diagnosis = msgspec.msgpack.Decoder(StoredDiagnosis).decode


def convert_to_milliseconds(seconds: float) -> int:
    """An interval that two routers' clocks have measured can be negative."""
    return round(seconds * 1000) if seconds > 0 else 0


def encode_diagnosis(stored: StoredDiagnosis) -> bytes:
    """Drop the last handoffs from `stored` until it fits MAX_DIAGNOSIS_BYTES."""
    fields = astuple(stored)
    if not any(fields[_REQUIRED_FIELD_COUNT:]):
        return _encode(fields[:_REQUIRED_FIELD_COUNT])
    while len(data := _encode(stored)) > MAX_DIAGNOSIS_BYTES:
        kept_count = min(len(stored.handoffs) - 1, MAX_DIAGNOSIS_BYTES // 8)
        stored.omitted_handoff_count += len(stored.handoffs) - kept_count
        stored.handoffs = stored.handoffs[:kept_count]
    return data


def decode_diagnosis(data: bytes) -> Diagnosis | None:
    """`data` is empty in a receipt that is open, or was settled at cluster version 1."""
    if not data:
        return None
    stored = decode_stored_diagnosis(data)
    phases_ms = [getattr(stored, f"{name}_ms") for name in PhaseSeconds.__struct_fields__]
    stall = stored.longest_stall
    return Diagnosis(
        prompt_token_count=stored.prompt_token_count or None,
        total_seconds=sum(phases_ms) / 1000,
        phase_seconds=PhaseSeconds(*(milliseconds / 1000 for milliseconds in phases_ms)),
        longest_stall=LongestStall(stall[0] / 1000, *stall[1:]) if stall else None,
        handoff_count=len(stored.handoffs) + stored.omitted_handoff_count,
        handoffs=[HandoffEvent(milliseconds / 1000, offset, cause) for milliseconds, offset, cause in stored.handoffs],
        has_lost_reader=stored.has_lost_reader,
    )


def describe_receipt(info: ReceiptInfo) -> dict[str, Any]:
    """Return its fields, with the diagnosis decoded."""
    return asdict(info) | {"diagnosis": decode_diagnosis(info.diagnosis)}
