"""A request of journal formats 1 to 4 keeps the meaning of its key and of its close."""

from random import Random

import msgspec
import pytest

from nobleflow.dataplane.decoding import VocabularyTable
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.protocol.streams import ClosePolicy, KeyPolicy
from nobleflow.streams.records import decode_records, encode_records
from nobleflow.streams.state import StreamState

OPEN_TAG = 1
KEY = {"idempotency_key": "key"}
CANCELS = {"cancels_on_close": True}


@pytest.mark.parametrize(
    ("fields", "key_policy", "close_policy"),
    [
        ({}, KeyPolicy.NONE, ClosePolicy.PAUSE),
        (CANCELS, KeyPolicy.NONE, ClosePolicy.CANCEL),
        (KEY, KeyPolicy.APPLICATION, ClosePolicy.PAUSE),
        (KEY | CANCELS | {"replaces_idempotency_key": True}, KeyPolicy.NONE, ClosePolicy.CANCEL),
        (KEY | {"is_key_derived": True, "is_background": True}, KeyPolicy.NONE, ClosePolicy.PAUSE),
        (KEY | {"transport_attempt": "first"}, KeyPolicy.GENERATED_FIRST, ClosePolicy.PAUSE),
        (
            KEY | CANCELS | {"transport_attempt": "repeat"},
            KeyPolicy.GENERATED_REPEAT,
            ClosePolicy.CANCEL_UNTIL_CHARGEABLE,
        ),
    ],
)
def test_stored_request_gets_its_policies_and_keeps_them_in_a_snapshot(fields, key_policy, close_policy):
    request = {"wallet_id": "wallet", "key_id": "key", "model": "model", "generation_request": b""}
    request |= {"prompt_token_estimate": 1, "max_tokens": 1, **fields}
    data = msgspec.msgpack.encode([[OPEN_TAG, 0, "receipt", 0, request]])

    for _ in range(2):
        [opening] = decode_records(data)
        opening = StreamState(opening, TokenStore(VocabularyTable(), Random(0))).opening
        assert (opening.request.key_policy, opening.request.close_policy) == (key_policy, close_policy)
        data = encode_records([opening])
