"""Finds the token that completes a stop string. It runs at the leader, so a match can span a handoff."""

from nobleflow.streams.token_log import TokenDecoder


class StopMatcher:
    def __init__(self, stop_strings: tuple[str, ...], earlier_texts: list[str], decoder: TokenDecoder) -> None:
        self._decoder = decoder
        self._stop_strings = stop_strings
        self._tail_length = max(map(len, stop_strings))
        self._tail = "".join(earlier_texts[:-1])
        self._consume_texts(earlier_texts[-1:])

    @property
    def has_match(self) -> bool:
        return any(stop_string in self._tail for stop_string in self._stop_strings)

    def consume_tokens(self, token_ids: list[int]) -> int:
        """Return how many tokens belong to the answer: all of them, or those up to the first match."""
        return self._consume_texts(self._decoder.decode_tokens(token_ids))

    def _consume_texts(self, texts: list[str]) -> int:
        for index, text in enumerate(texts):
            self._tail = self._tail[-self._tail_length :] + text
            if self.has_match:
                return index + 1
        return len(texts)
