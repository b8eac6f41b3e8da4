"""What the OpenAI encodings journal with a stream, so that every router encodes it alike for as long as it is kept."""

from typing import Any

import msgspec

from nobleflow.api.constraints import CallFormat
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.streams import StreamInfo


class StreamAttributes(msgspec.Struct, omit_defaults=True):
    """This is a stored format."""

    # The request's fields that a response object repeats.
    temperature: float | None = None
    top_p: float | None = None
    metadata: dict[str, str] | None = None

    reasoning: ReasoningFormat | None = None
    has_instructions: bool = False
    """The prompt's first message holds `instructions`, which a later response does not inherit."""
    call_format: CallFormat | None = None
    constraint_fields: dict[str, Any] | None = None
    """What a response object repeats of the tool options and the format, which is not their schemas."""


_decode = msgspec.msgpack.Decoder(StreamAttributes).decode


def encode_attributes(attributes: StreamAttributes) -> bytes:
    return b"" if attributes == StreamAttributes() else msgspec.msgpack.encode(attributes)


def decode_attributes(info: StreamInfo) -> StreamAttributes:
    return _decode(info.attributes) if info.attributes else StreamAttributes()
