"""What constrained requests ask for, and their answers, which workers write without running the grammar.

The native API gets a schema. The OpenAI APIs get a tool and an answer in words, because their clients recover token
ids from words.
"""

from collections.abc import MutableSequence

from nobleflow.protocol.simulated_model import FIRST_BYTE_TOKEN_ID

_SCHEMA = {"type": "array", "items": {"type": "string"}}
SCHEMA_FIELDS = {"response_format": {"type": "json_schema", "json_schema": {"schema": _SCHEMA}}}
TOOL_FIELDS = {"tools": [{"type": "function", "name": "search", "parameters": {"properties": {"words": _SCHEMA}}}]}

_START, _SEPARATOR, _END = ([FIRST_BYTE_TOKEN_ID + byte for byte in text] for text in (b'["', b'", "', b'"]'))
MIN_ANSWER_TOKENS = len(_START) + len(_END)
DELIMITER_TEXTS = {token_id: chr(token_id - FIRST_BYTE_TOKEN_ID) for token_id in _START + _SEPARATOR + _END}
VIOLATING_TOKEN_ID = FIRST_BYTE_TOKEN_ID
"""It is in the vocabulary, so only the grammar excludes it."""
_STRING_PERIOD = 32


def insert_delimiters(token_ids: MutableSequence[int], first_offset: int) -> None:
    """Make the rest of an answer an array of strings. The delimiters' offsets depend only on its length."""
    end_offset = first_offset + len(token_ids) - len(_END)
    separator_offsets = range(_STRING_PERIOD, end_offset - len(_SEPARATOR), _STRING_PERIOD)
    for start, delimiter in ((0, _START), *((offset, _SEPARATOR) for offset in separator_offsets), (end_offset, _END)):
        for index, token_id in enumerate(delimiter, start - first_offset):
            if index >= 0:
                token_ids[index] = token_id
