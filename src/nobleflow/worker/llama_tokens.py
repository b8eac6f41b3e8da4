"""Reads a llama-server's tokens, for the routers' vocabulary and the worker's grammars."""

from collections.abc import Mapping

from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.llama_sampling import build_greedy_settings


async def list_tokens(client: LlamaClient, marker_tokens: Mapping[int, str]) -> tuple[list[bytes], list[int]]:
    """Return the bytes of each id, and the ids of the control tokens, with or without the server's --special.

    `marker_tokens` are not among those, and keep their text.
    """
    settings = build_greedy_settings([])
    tokens = await client.list_token_bytes(settings)
    special_token_ids: set[int] = set()
    if all(tokens[token_id] for token_id in await client.list_stop_tokens(settings)):
        # It has --special. This call takes seconds.
        special_token_ids = await client.find_special_tokens([token.decode(errors="ignore") for token in tokens])
    for token_id, text in marker_tokens.items():
        tokens[token_id] = text.encode()
        special_token_ids.discard(token_id)
    return tokens, [token_id for token_id, token in enumerate(tokens) if not token or token_id in special_token_ids]
