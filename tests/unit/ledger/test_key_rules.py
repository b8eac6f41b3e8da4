"""The rules for a key's limits, and for answers that wait for credits."""

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import (
    CreateKey,
    CreateWallets,
    ExtendReservation,
    SetKeyLimits,
    Settle,
    WithdrawReservation,
)
from tests.integration.ledger.support import build_reserve


def create_state(balance=10**6, **limits):
    state = LedgerState(has_log=True)
    apply_operation(state, CreateWallets(["alice"], balance))
    apply_operation(state, CreateKey("alice", "key", KeyLimits(**limits)))
    return state


def spend_tokens(state, token_count, **fields):
    result = apply_operation(state, reserve := build_reserve(token_count, **fields))
    apply_operation(state, Settle(reserve.receipt, token_count, None, 0))
    return result.status


def test_withdrawn_request_returns_its_part_of_the_rate_once():
    state = create_state(requests_per_minute=2)
    assert spend_tokens(state, 1) == "reserved"
    apply_operation(state, withdrawn := build_reserve())
    for _ in range(2):
        apply_operation(state, WithdrawReservation(withdrawn.receipt, "alice"))

    assert [spend_tokens(state, 1) for _ in range(2)] == ["reserved", "request_rate_limit"]


def test_lower_rate_takes_no_longer_to_drain():
    state = create_state(tokens_per_minute=100_000)
    spend_tokens(state, 20_000)

    apply_operation(state, SetKeyLimits("alice", "key", KeyLimits(tokens_per_minute=500)))

    assert [spend_tokens(state, count) for count in (401, 400)] == ["token_rate_limit", "reserved"]


@pytest.mark.parametrize("limits", [{}, {"budget": 5}], ids=["unregistered", "registered"])
def test_key_that_was_issued_with_limits_is_refused_without_them(limits):
    status = spend_tokens(create_state(**limits), 1, requires_registration=True)

    assert status == ("reserved" if limits else "unauthorized")


@pytest.mark.parametrize("fields", [{"balance": 100}, {"budget": 100}], ids=["balance", "budget"])
def test_answer_waits_only_for_credits_that_may_be_released(fields):
    state = create_state(**fields)
    first, second = (build_reserve(1000, is_extendable=True, allows_partial=True) for _ in range(2))
    blocker = build_reserve(36)
    assert [apply_operation(state, item).reserved for item in (first, second, blocker)] == [32, 32, 36]

    def extend(reserve, token_count):
        result = apply_operation(state, ExtendReservation(reserve.receipt, "alice", token_count, is_exhausted=True))
        return result.reserved, result.may_grow_later

    assert [extend(first, 32), extend(second, 32), extend(first, 32)] == [(32, True)] * 3
    apply_operation(state, Settle(blocker.receipt, 30, None, 0))
    assert [extend(first, 32), extend(second, 32)] == [(38, False), (32, True)]
    assert extend(first, 32) == (38, False), "a delayed copy does not mark the larger reservation"
    assert [extend(second, 32), extend(first, 38), extend(second, 32)] == [(32, True), (38, False), (32, True)]
    apply_operation(state, Settle(first.receipt, 38, None, 0))
    assert extend(second, 32) == (32, False)
    apply_operation(state, WithdrawReservation(second.receipt, "alice"))
    assert (state.wallets["alice"].exhausted_credits, state.keys["alice", "key"].exhausted_credits) == (0, 0)


@pytest.mark.parametrize("fields", [{"balance": 64}, {"budget": 64}], ids=["balance", "budget"])
def test_only_a_buffered_answer_counts_the_credits_of_another_buffered_one_as_spent(fields):
    state = create_state(**fields)
    first, second = (build_reserve(1000, is_extendable=True, allows_partial=True) for _ in range(2))
    assert [apply_operation(state, item).reserved for item in (first, second)] == [32, 32]

    def check_wait(reserve, *, is_buffered):
        return apply_operation(state, ExtendReservation(reserve.receipt, "alice", 32, True, is_buffered)).may_grow_later

    assert check_wait(first, is_buffered=True)
    assert not check_wait(second, is_buffered=True)
    assert check_wait(second, is_buffered=False)
    assert not check_wait(first, is_buffered=True), "the buffered answer ends first"
    apply_operation(state, ExtendReservation(second.receipt, "alice", 0))
    for account in (state.wallets["alice"], state.keys["alice", "key"]):
        assert (account.exhausted_credits, account.buffered_credits) == (0, 0)
