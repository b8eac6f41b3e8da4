"""A stream's tokens as bytes: one JSON line `[offset, token_ids, texts]` per run.

Appending is one concatenation that creates no object per token, and an offset is found by bisection.
"""

from bisect import bisect_right

import msgspec

from nobleflow.protocol.streams import TokenRun

TokenLog = bytes | bytearray

_encode_json = msgspec.json.Encoder().encode
_decoder = msgspec.json.Decoder(TokenRun)
decode_line = _decoder.decode


def encode_line(offset: int, token_ids: list[int], texts: list[str]) -> bytes:
    return _encode_json((offset, token_ids, texts)) + b"\n"


def read_tokens(log: TokenLog, offset: int, max_bytes: int | None = None) -> TokenRun:
    """Return the tokens from `offset` on, up to the end of the line in which `max_bytes` is reached."""
    end = bisect_right(range(len(log)), offset, key=lambda position: _read_line_offset(log, position))
    start = _find_line_start(log, end - 1) if end else 0
    end = len(log) if max_bytes is None else log.find(b"\n", start + max_bytes) + 1 or len(log)
    runs = _decoder.decode_lines(log[start:end])
    skipped_count = offset - runs[0].offset if runs else 0
    token_ids = [token_id for run in runs for token_id in run.token_ids]
    texts = [text for run in runs for text in run.texts]
    return TokenRun(offset, token_ids[skipped_count:], texts[skipped_count:])


def _find_line_start(log: TokenLog, position: int) -> int:
    return log.rfind(b"\n", 0, position) + 1


def _read_line_offset(log: TokenLog, position: int) -> int:
    start = _find_line_start(log, position)
    return int(log[start + 1 : log.index(b",", start)])
