"""A segment's unsettled streams as parts of a journal snapshot. This is a stored format.

The first part lists the intents. Each stream then has two: its records and tokens, and its prompt, which is not copied.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from nobleflow.streams.records import Intent, Open
from nobleflow.streams.state import SegmentObserver, StreamState, Transition

_TIMING_FIELDS = (
    "first_token_at",
    "waiting_since",
    "wait_cause",
    "stall_cause",
    "stall_offset",
    "stall_seconds",
    "stall_started_at",
)
"""What TOKENS records leave in a stream's row besides the tokens."""
_get_timing = attrgetter(*_TIMING_FIELDS)


class _StreamSnapshot(msgspec.Struct, array_like=True, gc=False):
    opening: Open
    history: list[tuple[int, Transition]]
    text_lines: bytes
    token_ids: bytes
    timing: tuple[int | float, ...]
    credit_wait_offsets: tuple[int, ...] = ()


_encode = msgspec.msgpack.Encoder().encode
_decode_stream = msgspec.msgpack.Decoder(_StreamSnapshot).decode
_decode_intents = msgspec.msgpack.Decoder(list[Intent]).decode


def build_parts(intents: Mapping[int, Intent], streams: Mapping[int, StreamState]) -> list[bytes]:
    parts = [_encode(list(intents.values()))]
    for stream_index, stream in streams.items():
        if stream_index not in intents:  # A leader builds the state before OPEN commits.
            request, token_log = stream.opening.request, stream.token_log
            opening = replace(stream.opening, request=replace(request, generation_request=b""))
            snapshot = _StreamSnapshot(
                opening,
                stream.history,
                token_log.text_lines,
                token_log.encode_token_ids(),
                _get_timing(token_log.row),
                stream.credit_wait_offsets,
            )
            parts += _encode(snapshot), request.generation_request
    return parts


def find_prompt_parts(part_count: int, read_part: Callable[[int], bytes]) -> Iterator[tuple[int, int]]:
    """Yield each stream's index, with the index of the part that is its prompt."""
    for part_index in range(1, part_count, 2):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            yield _decode_stream(read_part(part_index)).opening.stream_index, part_index + 1


def restore_parts(parts: Sequence[bytes], segment: SegmentObserver) -> None:
    """`segment` must be empty."""
    for intent in _decode_intents(parts[0]):
        segment.add_intent(intent)
    for data, prompt in zip(parts[1::2], parts[2::2], strict=True):
        snapshot = _decode_stream(data)
        snapshot.opening.request.generation_request = prompt
        stream = segment.add_stream(snapshot.opening)
        stream.token_log.append_stored_tokens(snapshot.text_lines, snapshot.token_ids)
        stream.replay_history(snapshot.history)
        stream.credit_wait_offsets = snapshot.credit_wait_offsets
        segment.handle_assignment(stream)
        for name, value in zip(_TIMING_FIELDS, snapshot.timing, strict=False):
            setattr(stream.token_log.row, name, value)
        segment.handle_opened_stream(stream)
