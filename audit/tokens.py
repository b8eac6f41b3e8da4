"""The vocabulary, and token ids that depend on their author and on the exact context from which they were generated.

Bit 16 marks a token that no router may accept, and bits 15-0 are a checksum.
"""

import base64
import json
import struct
import zlib
from collections.abc import Iterable
from pathlib import Path

from audit.records import CHANGING_MODEL, MAIN_MODEL, MODEL_FINGERPRINT, PRICES, SCARCE_MODEL, JsonObject

WORKERS_PER_HOST = 32
FORBIDDEN_BIT = 1 << 16
CONTROL_TOKEN_ID = 2 * FORBIDDEN_BIT
CONTEXT_TOKENS = 8192
TEXT_SUFFIXES = ["", "", "", "é", "🌙", '"\\', "\n\nevent: done\ndata: {}\n\n", "\r\u2028\x00"]


def format_worker_id(run_id: str, host_index: int, worker_index: int) -> str:
    return f"{run_id}-w{host_index * WORKERS_PER_HOST + worker_index}"


def parse_author_index(worker_id: str) -> int:
    return int(worker_id.rpartition("-w")[2])


def extend_checksum(checksum: int, token_ids: Iterable[int]) -> int:
    for token_id in token_ids:
        checksum = zlib.crc32(token_id.to_bytes(4, "little"), checksum)
    return checksum


def build_token_id(context_checksum: int, author_index: int) -> int:
    return zlib.crc32(struct.pack("<I", author_index), context_checksum) % FORBIDDEN_BIT


def build_text(token_id: int, fingerprint: str = MODEL_FINGERPRINT) -> str:
    separator = " " if fingerprint == MODEL_FINGERPRINT else "_"
    return f"{separator}{token_id % 997}{TEXT_SUFFIXES[token_id % len(TEXT_SUFFIXES)]}"


def tokenize_prompt(request: JsonObject) -> list[int]:
    """Each byte of `messages` is a token, and their answer never stops."""
    if "prompt_token_ids" in request:
        return request["prompt_token_ids"]
    return [*"".join(message["content"] for message in request["messages"]).encode(), CONTEXT_TOKENS]


def get_answer_length(prompt: list[int]) -> int:
    """Return the token count at which every worker finishes with `stop`."""
    return prompt[-1]


def export_model(vocabulary_file: Path, fingerprint: str) -> JsonObject:
    texts = (build_text(token_id, fingerprint) for token_id in range(CONTROL_TOKEN_ID + 1))
    tokens = [base64.b64encode(text.encode()).decode() for text in texts]
    vocabulary = {"model_fingerprint": fingerprint, "tokens": tokens, "control_token_ids": [CONTROL_TOKEN_ID]}
    vocabulary_file.write_text(json.dumps(vocabulary))
    model = {"fingerprint": fingerprint, "context_tokens": CONTEXT_TOKENS, "default_max_tokens": 100}
    return model | {"vocabulary_file": str(vocabulary_file), "max_tokens_per_second": 100}


def export_models(
    vocabulary_file: Path, changing_fingerprint: str = MODEL_FINGERPRINT, *, has_prices: bool = False
) -> str:
    """Write the vocabularies to `vocabulary_file` and beside it, and return the routers' `models` setting as JSON."""
    model = changing_model = export_model(vocabulary_file, MODEL_FINGERPRINT)
    if changing_fingerprint != MODEL_FINGERPRINT:
        changing_model = export_model(vocabulary_file.with_stem(changing_fingerprint), changing_fingerprint)
    models = {MAIN_MODEL: model, SCARCE_MODEL: model, CHANGING_MODEL: changing_model}
    prices = {name: {"price": price} for name, price in PRICES.items() if has_prices}
    return json.dumps([entry | {"name": name} | prices.get(name, {}) for name, entry in models.items()])
