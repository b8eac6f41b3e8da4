"""The digest that links a keyless retry to the earlier attempts of its call.

The ledger stores it, and the attempts may reach routers of different releases, so the digest of a body must never
change. A body is encoded with the fields below in their order, followed by any other field that is set.
At cluster version 1, the other fields of nested objects are omitted, because release 0.5.0 drops them.
"""

import hashlib
from typing import Any

import msgspec

from nobleflow.api.constraints import OutputFormat
from nobleflow.api.openai.requests import (
    ChatCompletionBody,
    InputItem,
    InputMessage,
    OpenAiBody,
    ResponseBody,
    TextOptions,
)
from nobleflow.protocol.ledger import CALL_DIGEST_BYTES
from nobleflow.protocol.versions import FIRST_VERSION

_SHARED_FIELDS = (
    "model ignore_eos temperature top_p top_k min_p seed frequency_penalty presence_penalty repetition_penalty stop "
    "service_tier stream stream_options metadata store tools tool_choice top_logprobs parallel_tool_calls "
    "prompt_cache_key prompt_cache_options prompt_cache_retention safety_identifier user "
)
_FIELD_NAMES: dict[type, list[str]] = {
    body_type: names.split()
    for body_type, names in {
        ChatCompletionBody: _SHARED_FIELDS + "messages max_completion_tokens max_tokens n functions function_call "
        "modalities response_format logit_bias logprobs prediction reasoning_effort verbosity",
        ResponseBody: _SHARED_FIELDS + "input instructions max_output_tokens background text previous_response_id "
        "include max_tool_calls reasoning truncation",
        InputMessage: "role content tool_calls function_call audio",
        InputItem: "type id role content",
        TextOptions: "format",
        OutputFormat: "type",
    }.items()
}


def compute_call_digest(key_id: str, path: str, body: OpenAiBody, sent_tools: object, cluster_version: int) -> bytes:
    """`sent_tools` has the body's tools with all their keys, in the client's order."""
    digest = hashlib.sha256(f"{key_id} {path} ".encode())
    digest.update(msgspec.json.encode(_order_fields(body, cluster_version) | {"tools": sent_tools}))
    return digest.digest()[:CALL_DIGEST_BYTES]


def _order_fields(value: Any, cluster_version: int) -> Any:
    if type(value) is list:
        return [_order_fields(item, cluster_version) for item in value]
    if (names := _FIELD_NAMES.get(type(value))) is None:
        return value
    fields = msgspec.structs.asdict(value)
    ordered_fields = {name: (item := fields.pop(name)) and _order_fields(item, cluster_version) for name in names}
    if cluster_version == FIRST_VERSION and not isinstance(value, OpenAiBody):
        return ordered_fields
    return ordered_fields | {name: item for name, item in fields.items() if item}
