"""The text of a request as a worker would get it."""

from typing import Any

import msgspec
import numpy as np

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.vocabulary import Vocabulary


def render_prompt(generation_request: bytes, vocabulary: Vocabulary, max_bytes: int) -> str:
    """Return a paragraph for each message, and for each other field that can hold text.

    It reads the encoded request without a type, so a field that is added to GenerationRequest cannot be left out.
    `max_bytes` limits the text of `prompt_token_ids`, which can be far longer than their request.
    """
    fields: dict[str, Any] = msgspec.msgpack.decode(generation_request)
    fields.pop("sampler_options", None)  # They are the operator's.
    paragraphs = []
    for message in fields.pop("messages", ()):
        paragraphs += [f"{message.pop('role')}: {message.pop('content', '')}", *_render_fields(message)]
    if token_ids := fields.pop("prompt_token_ids", None):
        paragraphs.append(_render_tokens(token_ids, vocabulary, max_bytes))
    return "\n\n".join(paragraphs + _render_fields(fields))


def _render_fields(fields: dict[str, Any]) -> list[str]:
    return [
        f"{name}: {_add_unescaped_text(value if isinstance(value, str) else msgspec.json.encode(value).decode())}"
        for name, value in fields.items()
        if value and not isinstance(value, int | float)
    ]


def _add_unescaped_text(text: str) -> str:
    """Tools, arguments and schemas are JSON text, whose escapes would hide words that the model gets to read.

    The original stays, because a backslash may also be literal text.
    """
    if "\\u" not in text:
        return text
    escaped = text.replace("\\\\u", "\\u").encode("raw_unicode_escape")  # Arguments are JSON within JSON.
    code_units = escaped.decode("raw_unicode_escape", "replace").encode("utf-16", "surrogatepass")
    return f"{text}\n{code_units.decode('utf-16', 'replace')}"


def _render_tokens(token_ids: list[int], vocabulary: Vocabulary, max_bytes: int) -> str:
    """An id beyond the vocabulary renders nothing, like a control token."""
    ids = np.array(token_ids)
    ids = ids[ids < vocabulary.token_count]
    boundaries = np.frombuffer(vocabulary.boundaries, np.uint32)
    starts = boundaries[ids].astype(np.int64)
    sizes = boundaries[ids + 1] - starts
    if (text_bytes := int(sizes.sum())) > max_bytes:
        message = f"prompt_token_ids spell {text_bytes=}, which exceeds max_request_bytes={max_bytes}"
        raise RequestError("too_large", message, "prompt_token_ids")
    indexes = np.repeat(starts - (sizes.cumsum() - sizes), sizes) + np.arange(text_bytes)
    return str(np.frombuffer(vocabulary.data, np.uint8)[indexes].tobytes(), errors="replace")
