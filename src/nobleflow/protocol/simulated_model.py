"""The built-in vocabulary of the simulated model: words, then single bytes, then halves of characters, then control."""

from functools import cache
from itertools import cycle, islice

from nobleflow.protocol.vocabulary import Vocabulary, pack_vocabulary

_WORDS = (
    "the the the a a and and of of to in on under over near beyond while as when until where then so with without "
    "river tide harbor lantern meadow mountain valley forest island garden bridge window morning evening winter "
    "summer rain snow wind cloud star moon stone sail boat road village market letter story song traveler sailor "
    "turns rises drifts carries follows gathers crosses returns waits shines listens remembers opens finds keeps "
    "quiet bright distant silver golden gentle narrow ancient patient warm clear deep slowly softly again always "
    "café naïve jalapeño smörgåsbord façade Zürich São 東京 море θάλασσα"
)
WORD_TEXTS = [f" {word}" for word in _WORDS.split()] + [",", ",", ",", ",", ";", " —"]
TWO_TOKEN_CHARACTERS = (" 🌊", " 🌙", " ⛵", " 🦉", " 𝄞")

WORD_TOKEN_COUNT = 128_000
FIRST_BYTE_TOKEN_ID = WORD_TOKEN_COUNT
FIRST_CHARACTER_TOKEN_ID = FIRST_BYTE_TOKEN_ID + 256
CONTROL_TOKEN_ID = FIRST_CHARACTER_TOKEN_ID + 2 * len(TWO_TOKEN_CHARACTERS)


def get_simulated_token(token_id: int) -> bytes:
    """A worker needs only a few tokens, and would take long to pack them all."""
    if token_id < WORD_TOKEN_COUNT:
        return WORD_TEXTS[token_id % len(WORD_TEXTS)].encode()
    if token_id < FIRST_CHARACTER_TOKEN_ID:
        return bytes([token_id - FIRST_BYTE_TOKEN_ID])
    if token_id >= CONTROL_TOKEN_ID:
        return b""
    index, is_second_half = divmod(token_id - FIRST_CHARACTER_TOKEN_ID, 2)
    character = TWO_TOKEN_CHARACTERS[index].encode()
    return character[-1:] if is_second_half else character[:-1]


@cache
def get_simulated_vocabulary() -> Vocabulary:
    words = islice(cycle(text.encode() for text in WORD_TEXTS), WORD_TOKEN_COUNT)
    return pack_vocabulary([*words, *map(get_simulated_token, range(WORD_TOKEN_COUNT, CONTROL_TOKEN_ID + 1))])
