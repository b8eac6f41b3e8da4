"""A paused ledger service applies its copies of answered operations at any later time. None may change anything."""

from copy import deepcopy
from random import Random

import pytest
from msgspec.structs import replace

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.ledger import CreateWallets, OperationError
from tests.support.integration.ledger_scenarios import generate_operations


@pytest.mark.parametrize("seed", range(5))
def test_late_copy_of_an_answered_operation_changes_no_account(seed):
    random, state, copies = Random(seed), LedgerState(), []
    operations = generate_operations(random, 1500)
    operations.insert(500, CreateWallets(["d"], 500))
    for index, operation in enumerate(operations):
        copies.append(operation)
        while isinstance(result := apply_operation(state, copies[-1]), OperationError) and result.next_attempt:
            copies.append(replace(operation, attempt=result.next_attempt))
        if index % 50 == 0:
            expected_accounts = deepcopy((state.wallets, state.earnings, state.withdrawals, state.totals))
            for copy in random.sample(copies, len(copies)):
                apply_operation(state, copy)
            assert (state.wallets, state.earnings, state.withdrawals, state.totals) == expected_accounts
