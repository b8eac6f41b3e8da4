"""An exception in one operation or scan stops no other."""

import asyncio
from unittest.mock import Mock

import pytest

from nobleflow.ledger import rules
from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.service import scans
from nobleflow.protocol.ledger import Audit, Deposit, ListTransfers


async def test_exception_in_a_rule_refuses_only_its_operation_and_changes_nothing(ledger, monkeypatch):
    deposit_credits = rules.deposit_credits

    def fail_after_deposit(state, operation):
        result = deposit_credits(state, operation)
        assert operation.amount != 2
        return result

    monkeypatch.setattr(rules, "deposit_credits", fail_after_deposit)
    deposits = [ledger.execute(Deposit("alice", f"deposit-{amount}", amount), 20) for amount in (1, 2, 4)]

    results = await asyncio.gather(*deposits, return_exceptions=True)

    assert [isinstance(result, LedgerError) for result in results] == [False, True, False]
    assert (await ledger.get_wallets(["alice"]))[0].balance == 105
    assert (await ledger.execute(Audit())).violations == []


async def test_exception_in_a_scan_is_its_response(ledger, monkeypatch):
    monkeypatch.setattr(scans, "_list_transfers", Mock(side_effect=KeyError("defect")))

    with pytest.raises(LedgerError, match="KeyError"):
        await ledger.execute(ListTransfers(), 20)
