"""Removes a stop string from streamed text. The leader ends the stream; this only decides what the client sees."""


class StopFilter:
    """Holds back text that may be the start of a stop string. Its state depends only on the text, not on workers."""

    def __init__(self, stop_strings: tuple[str, ...]) -> None:
        self._stop_strings = stop_strings
        self._held_text = ""
        self._is_stopped = False

    def filter_text(self, text: str) -> str:
        """Return the part of the held text and `text` that is certain to precede any stop string."""
        if not self._stop_strings:
            return text
        if self._is_stopped:
            return ""
        text = self._held_text + text
        match_indexes = [index for stop in self._stop_strings if (index := text.find(stop)) >= 0]
        if match_indexes:
            self._is_stopped = True
            self._held_text = ""
            return text[: min(match_indexes)]
        held_index = min(_find_partial_match(text, stop) for stop in self._stop_strings)
        self._held_text = text[held_index:]
        return text[:held_index]

    def release_text(self) -> str:
        """Return the held text, once the stream has ended without completing a stop string."""
        text, self._held_text = self._held_text, ""
        return text


def _find_partial_match(text: str, stop: str) -> int:
    """Return the index of the longest suffix of `text` that begins `stop`, or the length of `text`."""
    index = text.find(stop[0], max(0, len(text) - len(stop) + 1))
    while index >= 0 and not stop.startswith(text[index:]):
        index = text.find(stop[0], index + 1)
    return len(text) if index < 0 else index
