import codecs

import msgspec
import pytest

from nobleflow.protocol.vocabulary import VocabularyFile, parse_vocabulary_file
from tests.support.vocabularies import get_token_bytes

TOKENS = [b"<s>", b" tide", b"\xf0\x9f", b""]


def encode_file(**changes):
    return msgspec.json.encode(msgspec.structs.replace(VocabularyFile("hash", TOKENS, [0]), **changes))


@pytest.mark.parametrize("prefix", [b"", codecs.BOM_UTF8])
def test_file_gives_each_id_its_bytes_and_control_tokens_none(prefix):
    vocabulary = parse_vocabulary_file(prefix + encode_file(), "hash")
    assert [get_token_bytes(vocabulary, id_) for id_ in range(vocabulary.token_count)] == [b"", *TOKENS[1:]]


def test_digest_covers_the_boundaries_between_tokens():
    first, second = (encode_file(tokens=tokens, control_token_ids=[]) for tokens in ([b"ab", b"c"], [b"a", b"bc"]))
    assert parse_vocabulary_file(first, "hash").digest != parse_vocabulary_file(second, "hash").digest


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model_fingerprint": "other"}, "exported for model_fingerprint='other'"),
        ({"control_token_ids": [4]}, "token_id=4"),
        ({"tokens": []}, "length >= 1"),
        ({"tokens": [b"x" * 1025]}, "length <= 1024"),
        ({"tokens": [b"x" * 1024] * 8000}, "exceeds"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(changes, message):
    with pytest.raises(ValueError, match=message):
        parse_vocabulary_file(encode_file(**changes), "hash")
