"""A closed idempotency key starts no further stream."""

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import CloseIdempotencyKey, CreateWallets, Reserve


@pytest.mark.parametrize(("is_closed", "expected"), [(False, ("reserved", 100)), (True, ("idempotency_conflict", 0))])
def test_replacement_does_not_reopen_a_closed_key(is_closed, expected):
    state = LedgerState(has_log=True)
    apply_operation(state, CreateWallets(["wallet"], 1000))
    if is_closed:
        apply_operation(state, CloseIdempotencyKey("wallet", "call", 1))

    result = apply_operation(state, Reserve(encode_receipt(bytes(35)), "wallet", "key", 100, False, "call", b"h", True))

    assert (result.status, state.wallets["wallet"].reserved) == expected
