"""The two models of the applications, and the only correct answer of the scripted one.

A scripted answer's text depends on the whole conversation, so an SDK shows a wrong prompt or a repeated token.
Each piece of text has several token ids. The choice of piece and id depends on the author and on the exact context.
"""

import base64
import hashlib
import itertools
import json
import struct
import zlib
from pathlib import Path
from random import Random

from audit.records import JsonObject

SCRIPTED_MODEL = "audit-scripted"
SCRIPTED_FINGERPRINT = "audit-scripted-1"
SIMULATED_MODEL = "nobleflow-sim"  # It is served by `nobleflow worker --simulate`.
DEFAULT_MAX_TOKENS = 400
PRICE_FIELDS = (
    "output_credits_per_token",
    "prompt_credits_per_thousand_tokens",
    "priority_output_credits_per_token",
    "worker_share_percent",
)
PRICE_LISTS = [
    {model: dict(zip(PRICE_FIELDS, values, strict=True)) for model, values in prices.items()}
    for prices in [
        {SCRIPTED_MODEL: (3, 700, 4, 70), SIMULATED_MODEL: (7, 1300, 11, 45)},
        {SCRIPTED_MODEL: (5, 333, 6, 33), SIMULATED_MODEL: (2, 0, 3, 99)},
    ]
]
AUDIT = {"sample_ratio": 0.3, "suspension_seconds": 40, "limits": {"max_mean_margin": 0.016, "max_token_margin": 2.0}}

PIECES = [bytes([value]) for value in range(256)] + list(map(bytes, itertools.product(range(32, 127), repeat=2)))
PIECE_INDEXES = {piece: index for index, piece in enumerate(PIECES)}
ALIAS_COUNT = 8
CONTROL_TOKEN_ID = ALIAS_COUNT * len(PIECES)
WORDS = [
    "tide",
    "harbor",
    "keel",
    "anchor",
    "north",
    "rope",
    "sail",
    "quay",
    "café",
    "🌙",
    '"aye"',
    "a\\b",
    "{x}",
    "\n",
]

SCHEMA = {
    "type": "object",
    "properties": {
        "name": {"type": "string", "maxLength": 40},
        "berth_count": {"type": "integer", "minimum": 0, "maximum": 999},
        "kind": {"type": "string", "enum": ["sea", "river"]},
        "is_open": {"type": "array", "items": {"type": "boolean"}, "maxItems": 3},
    },
    "required": ["name", "berth_count", "kind", "is_open"],
    "additionalProperties": False,
}
TIDE_SCHEMA = {
    "type": "object",
    "properties": {"day": {"type": "integer", "minimum": 1, "maximum": 31}},
    "required": ["day"],
    "additionalProperties": False,
}
TOOL_SCHEMAS = {"add_harbor": SCHEMA, "get_tide": TIDE_SCHEMA}
TOOLS = [
    {"type": "function", "function": {"name": name, "parameters": schema, "strict": True}}
    for name, schema in TOOL_SCHEMAS.items()
]
RESPONSE_FORMAT = {"type": "json_schema", "json_schema": {"name": "harbor", "schema": SCHEMA, "strict": True}}


def write_vocabulary(vocabulary_file: Path) -> None:
    tokens = [base64.b64encode(piece).decode() for piece in [*PIECES * ALIAS_COUNT, b"<end>"]]
    vocabulary = {"model_fingerprint": SCRIPTED_FINGERPRINT, "tokens": tokens, "control_token_ids": [CONTROL_TOKEN_ID]}
    vocabulary_file.write_text(json.dumps(vocabulary))


def build_model_entries(vocabulary_file: Path, prices: dict[str, JsonObject], *, has_audits: bool) -> list[JsonObject]:
    """Without `prices`, the entries have only the fields of release 0.5.0."""
    entries = [
        {"name": SCRIPTED_MODEL, "fingerprint": SCRIPTED_FINGERPRINT, "vocabulary_file": str(vocabulary_file)},
        {"name": SIMULATED_MODEL, "fingerprint": "simulated-1"},
    ]
    for entry in entries:
        entry |= {"context_tokens": 8192, "default_max_tokens": DEFAULT_MAX_TOKENS}
        if prices:
            entry |= {"price": prices[entry["name"]], "tool_format": {"name": "hermes"}}
    if prices and has_audits:
        entries[1]["audit"] = AUDIT
    return entries


def digest_conversation(messages: list[JsonObject]) -> bytes:
    """Routers rename the ids of calls, so a result names its call by its index."""
    items, call_ids = [], []
    for message in messages:
        if message["role"] == "tool":
            call_id = message["tool_call_id"]
            items.append(["result", call_ids.index(call_id) if call_id in call_ids else -1, message["content"]])
        elif message.get("content"):
            items.append([message["role"], message["content"]])
        for call in message.get("tool_calls") or []:
            call_ids.append(call["id"])
            items.append(["call", call["function"]["name"], json.loads(call["function"]["arguments"])])
    return hashlib.sha256(json.dumps(items).encode()).digest()[:8]


def build_value(random: Random, tool_name: str) -> JsonObject:
    if tool_name == "get_tide":
        return {"day": random.randint(1, 31)}
    return {
        "name": " ".join(random.choices(WORDS, k=4)),
        "berth_count": random.randrange(1000),
        "kind": random.choice(["sea", "river"]),
        "is_open": [random.random() < 0.5 for _ in range(random.randrange(4))],
    }


def build_script(messages: list[JsonObject]) -> bytes:
    """The last message is `CALL_ID KIND COUNT`, with a count of words or calls."""
    random = Random(digest_conversation(messages))
    _, kind, count = messages[-1]["content"].split()
    if kind == "json":
        return json.dumps(build_value(random, "add_harbor"), ensure_ascii=False).encode()
    if kind == "calls":
        calls = [
            json.dumps({"name": name, "arguments": build_value(random, name)}, ensure_ascii=False)
            for name in random.choices(list(TOOL_SCHEMAS), k=int(count))
        ]
        return "\n".join(f"<tool_call>\n{call}\n</tool_call>" for call in calls).encode()
    return " ".join(["Well,", *random.choices(WORDS, k=int(count)), "over."]).encode()


def get_piece(token_id: int) -> bytes:
    return PIECES[token_id % len(PIECES)]


def choose_token_id(remaining_text: bytes, context_checksum: int, author_index: int) -> int:
    choice = Random(zlib.crc32(struct.pack("<I", author_index), context_checksum)).getrandbits(16)
    piece = remaining_text[:2] if choice >> 8 > 48 and remaining_text[:2] in PIECE_INDEXES else remaining_text[:1]
    return choice % ALIAS_COUNT * len(PIECES) + PIECE_INDEXES[piece]
