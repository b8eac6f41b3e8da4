"""What the simulated generator writes under a grammar: short random values, and a call unless it has a tool's result.

Each token is chosen from the answer so far, so a replacement continues at any offset.
"""

import json
import re
import string
import time
from functools import lru_cache
from random import Random

from nobleflow.grammar.matcher import allows_bytes, consume_bytes, create_matcher, list_allowed_bytes
from nobleflow.grammar.messages import TRIGGER_BYTE
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.grammars import find_reasoning_markers
from nobleflow.protocol.simulated_model import (
    CONTROL_TOKEN_ID,
    FIRST_BYTE_TOKEN_ID,
    WORD_TOKEN_COUNT,
    get_simulated_token,
)
from nobleflow.protocol.tools import CALL_SYNTAXES

_STRING = r'"(?:[^"\\]|\\.)*"'
_CALL_RULE = re.compile(rf"^calls: ({_STRING})?", re.MULTILINE)
_HEADER_RULE = re.compile(r"^HEADER_\d+: SPACE (.*)$", re.MULTILINE)
_SPLIT_HEADER = re.compile(rf'[(|] ?("{{"(?: {_STRING})+) arguments_\d')
_FREE_TEXT_BYTE = 1
"""JSON never has it."""
_PLAIN_BYTES = frozenset((string.ascii_letters + string.digits + '"{}[],: ').encode()) - frozenset(b"eE")
"""Preferred to the others, which would make escapes, exponents and rare characters."""
_MEAN_STRING_TOKENS = 8
_MEAN_REASONING_TOKENS = 20
_CLOSING_PROBABILITY = 0.4
_SLOW_TOKEN_SECONDS = 0.005
_MAX_SLOW_TOKENS = 20
"""Then the job fails, because it delays the worker's other jobs."""

_create_prototype = lru_cache(64)(create_matcher)


class GrammarSampler:
    def __init__(self, request: GenerationRequest, prefix_token_ids: list[int], nonce: int, answer_length: int) -> None:
        """Free text ends at `answer_length` tokens, and JSON as soon after that as it can."""
        grammar = request.grammar or ""
        self._random = Random(nonce)
        self._slow_token_count = 0
        self._remaining_count = answer_length - len(prefix_token_ids)
        self._text = bytearray()
        self._matcher = _create_prototype(grammar).deep_copy()
        for token_id in prefix_token_ids:
            if not self._consume_token(token_id, time.thread_time()):
                break
        self._reasoning_start, self._reasoning_end = find_reasoning_markers(grammar)
        self._triggers = _list_triggers(grammar)
        self._calls_tool = bool(self._triggers) and (not request.messages or request.messages[-1].role != "tool")

    @property
    def has_failed(self) -> bool:
        return self._matcher.is_error() or self._slow_token_count > _MAX_SLOW_TOKENS

    def sample_tokens(self) -> list[int]:
        """Return the next token, or none at the end."""
        started_at = time.thread_time()
        if self.has_failed or (token_id := self._choose_token()) is None:
            return []
        self._remaining_count -= 1
        return [token_id] if self._consume_token(token_id, started_at) else []

    def _consume_token(self, token_id: int, started_at: float) -> bool:
        data = _get_token_bytes(token_id)
        self._text += data
        consume_bytes(self._matcher, data)
        self._slow_token_count += time.thread_time() - started_at > _SLOW_TOKEN_SECONDS
        return not self.has_failed

    def _choose_token(self) -> int | None:
        if not (allowed := list_allowed_bytes(self._matcher)):
            return None
        content = self._text
        if self._reasoning_end:
            _, separator, content = self._text.partition(self._reasoning_end)
            if not separator and (token_id := self._continue_reasoning(allowed)) is not None:
                return token_id
        start = content.lstrip()
        if triggers := [item for item in self._triggers if len(start) < len(item) and item.startswith(start)]:
            byte = self._random.choice(triggers)[len(start)] if len(triggers) > 1 else triggers[0][len(start)]
            if self._calls_tool and byte in allowed:
                return _get_byte_token(byte)
            allowed = [other for other in allowed if other != byte and not chr(other).isspace()] or allowed
        if _FREE_TEXT_BYTE in allowed:
            return self._choose_word(allowed) if self._remaining_count > 0 or not content else None
        if self._matcher.is_accepting() and self._should_close():
            return None
        return self._continue_json(allowed)

    def _continue_reasoning(self, allowed: list[int]) -> int | None:
        text, start, end = self._text, self._reasoning_start, self._reasoning_end
        if len(text) < len(start) and start.startswith(text):
            return _get_byte_token(start[len(text)])
        if not text.startswith(start):
            return None
        size = next(size for size in reversed(range(len(end))) if text.endswith(end[:size]))
        if end[size] in allowed and (size or self._random.random() < 1 / _MEAN_REASONING_TOKENS):
            return _get_byte_token(end[size])
        return self._choose_word(allowed)

    def _continue_json(self, allowed: list[int]) -> int:
        quote = ord('"')
        if ord("z") in allowed and ord("q") in allowed:  # Inside a string.
            is_empty = self._text.endswith(b'"')
            if quote in allowed and not is_empty and self._should_close(1 / _MEAN_STRING_TOKENS):
                return _get_byte_token(quote)
            return self._choose_word([byte for byte in allowed if byte != quote])
        if closers := [byte for byte in allowed if byte in b'}]"' and (byte != quote or ord("0") in allowed)]:
            # A function may not expect arguments that its schema merely tolerates.
            adds_key = self._triggers and any(allows_bytes(self._matcher, key) for key in (b', "~~', b'"~~'))
            if (adds_key and ord("}") in closers) or (len(self._text) > 1 and self._should_close()):
                return _get_byte_token(closers[-1])
        if ord(",") in allowed and self._should_close():  # It ends a number.
            return _get_byte_token(ord(","))
        if self._should_close():
            allowed = [byte for byte in allowed if byte not in b"{["] or allowed
        return self._choose_byte([byte for byte in allowed if byte not in closers] or allowed)

    def _should_close(self, probability: float = _CLOSING_PROBABILITY) -> bool:
        return self._remaining_count <= 0 or self._random.random() < probability

    def _choose_word(self, allowed: list[int]) -> int:
        token_id = self._random.randrange(WORD_TOKEN_COUNT)
        return token_id if allows_bytes(self._matcher, get_simulated_token(token_id)) else self._choose_byte(allowed)

    def _choose_byte(self, allowed: list[int]) -> int:
        return _get_byte_token(self._random.choice([byte for byte in allowed if byte in _PLAIN_BYTES] or allowed))


def _list_triggers(grammar: str) -> list[bytes]:
    """There is one for each tool if a trigger includes the tool's name."""
    if (match := _CALL_RULE.search(grammar)) is None:
        return []
    if headers := _HEADER_RULE.findall(grammar) or _SPLIT_HEADER.findall(grammar):
        return ["".join(map(json.loads, re.findall(_STRING, header))).encode() for header in headers]
    syntax = next(syntax for syntax in CALL_SYNTAXES.values() if syntax.first_prefix == json.loads(match[1] or '""'))
    return [syntax.trigger.encode() or bytes([TRIGGER_BYTE])]


def _get_byte_token(byte: int) -> int:
    return CONTROL_TOKEN_ID if byte == TRIGGER_BYTE else FIRST_BYTE_TOKEN_ID + byte


def _get_token_bytes(token_id: int) -> bytes:
    return get_simulated_token(token_id) or bytes([TRIGGER_BYTE])
