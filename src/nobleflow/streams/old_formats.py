"""Converts the requests and tokens that journal formats 1 to 4 stored. See journal/old-formats.md."""

from collections.abc import Sequence

import msgspec
import numpy as np

from nobleflow.dataplane.kernels import Words
from nobleflow.protocol.streams import ClosePolicy, KeyPolicy, NewStream

_decode_text_lines = msgspec.json.Decoder(tuple[int, list[int], list[str]]).decode_lines


def convert_stored_tokens(text_lines: bytes, encoded_ids: bytes) -> tuple[Words, Sequence[str]]:
    """Return the ids of all tokens, and the texts of the first ones, which no vocabulary can reproduce.

    `text_lines` has those that format 1 stored: one JSON line `[offset, token_ids, texts]` per run.
    """
    later_ids = np.frombuffer(encoded_ids, np.uint32).copy()
    if not text_lines:
        return later_ids, ()
    runs = _decode_text_lines(text_lines)
    first_ids = np.array([token_id for run in runs for token_id in run[1]], np.uint32)
    return np.concatenate([first_ids, later_ids]), [text for run in runs for text in run[2]]


def convert_old_request(request: NewStream) -> None:
    """Set the policies from the fields that preceded them. A request of a later format is unchanged."""
    if request.key_policy is not KeyPolicy.NONE:
        return
    if attempt := request.old_transport_attempt:
        request.key_policy = KeyPolicy.GENERATED_FIRST if attempt == "first" else KeyPolicy.GENERATED_REPEAT
    # No retry finds a key that a router derived from the body. Up to format 3, only `cancels_on_close` marks one.
    elif request.idempotency_key is not None and not (request.old_is_key_derived or request.old_cancels_on_close):
        request.key_policy = KeyPolicy.APPLICATION
    if request.old_cancels_on_close:
        request.close_policy = ClosePolicy.CANCEL_UNTIL_CHARGEABLE if attempt else ClosePolicy.CANCEL
