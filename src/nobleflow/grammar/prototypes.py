"""A verifier's compiled grammars, which its matchers copy."""

import time
from collections import OrderedDict

from llguidance import LLMatcher

from nobleflow.grammar.matcher import create_matcher

MAX_CACHED_BYTES = 128 << 20
_BYTES_PER_PROTOTYPE = 128 << 10
_BYTES_PER_CHARACTER = 100
_BYTES_PER_CPU_SECOND = 100 << 20
"""llguidance reports no size. A short schema can be large, but then takes long to compile."""


class PrototypeCache:
    def __init__(self) -> None:
        self._entries: OrderedDict[tuple[str, str], tuple[LLMatcher, int]] = OrderedDict()
        self._byte_count = 0

    def create_matcher(self, wallet_id: str, grammar: str) -> LLMatcher:
        if entry := self._entries.get(key := (wallet_id, grammar)):
            self._entries.move_to_end(key)
            return entry[0].deep_copy()
        started_at = time.thread_time()
        prototype = create_matcher(grammar)
        compiled_bytes = int((time.thread_time() - started_at) * _BYTES_PER_CPU_SECOND)
        byte_count = _BYTES_PER_PROTOTYPE + max(len(grammar) * _BYTES_PER_CHARACTER, compiled_bytes)
        self._entries[key] = prototype, byte_count
        self._byte_count += byte_count
        while self._byte_count > MAX_CACHED_BYTES:
            self._byte_count -= self._entries.popitem(last=False)[1][1]
        return prototype.deep_copy()

    def clear(self) -> None:
        self._entries.clear()
        self._byte_count = 0
