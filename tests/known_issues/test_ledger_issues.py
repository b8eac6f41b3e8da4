"""Open bugs of the ledger. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib
from unittest.mock import Mock

import pytest

from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.wallets import refund_rules
from nobleflow.ledger.wallets.refund_rows import MAX_GROUP_ROWS
from nobleflow.protocol.ledger import CreateWallets, Deposit, Settle
from tests.integration.ledger.refund_histories import build_attempt
from tests.integration.ledger.support import build_reserve
from tests.known_issues.setup_checks import check_setup
from tests.support.integration.ledger_scenarios import deposit_credits, start_ledger


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="limit-13: a restarted node cannot prove its disk")
async def test_limit_13_two_intact_nodes_commit_after_one_of_them_restarts(start_cluster):
    with check_setup():
        cluster, (_, standby, absent_node) = await start_ledger(start_cluster)
        await cluster.kill([absent_node])
        await deposit_credits(cluster, 1)
        primary = next(node for node in cluster.ledger_nodes if node not in (standby, absent_node))
        await cluster.kill([primary])
        await cluster.restart(primary)
    wallet = None

    with contextlib.suppress(LedgerUnavailableError):
        wallet = await cluster.ledger_client.execute(Deposit("alice", "after-restart", 1), 20)

    assert wallet is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unlisted-3: each retry visits its whole call group")
def test_unlisted_3_work_of_a_retry_does_not_grow_with_its_call_group(monkeypatch):
    def settle_retry():
        apply_operation(state, reserve := build_reserve(keyless_attempt=build_attempt(1)))
        return apply_operation(state, Settle(reserve.receipt, 1, None, 0))

    apply_operation(state := LedgerState(), CreateWallets(["alice"], 10**6))
    with check_setup():
        for _ in range(MAX_GROUP_ROWS):
            assert settle_retry().status == "settled"
    monkeypatch.setattr(refund_rules, "get_attempt_index", get_index := Mock(wraps=refund_rules.get_attempt_index))

    settle_retry()

    assert get_index.call_count < MAX_GROUP_ROWS // 4
