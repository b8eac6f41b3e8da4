"""A user who owns every wallet and every worker gains at most the wallets' refund budgets, whatever happens."""

from collections import Counter
from random import Random

from nobleflow.ledger.audits.withheld_pay import IDLE_RELEASE_SECONDS
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.wallets.refund_rules import BUDGET_ALLOWANCE, DEPOSIT_TO_BUDGET_RATIO
from nobleflow.ledger.wallets.transfer_rules import describe_worker
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.audits import SettledAnswer, StreamAudit
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.prices import StreamPrice

WALLET_IDS, WORKER_IDS = ["first", "second"], ["ann", "ben", "cat"]
DEPOSIT = 200_000
MAX_GAIN = len(WALLET_IDS) * (BUDGET_ALLOWANCE + DEPOSIT // DEPOSIT_TO_BUDGET_RATIO)


def generate_stream(random, number, unix_time):
    receipt, wallet_id = encode_receipt(unix_time.to_bytes(4) + number.to_bytes(31)), random.choice(WALLET_IDS)
    token_count, worker_ids = random.choice([5, 600, 9000]), random.sample(WORKER_IDS, random.randint(1, 3))
    attempt = protocol.KeylessAttempt(bytes(16), random.choice([0] * 30 + [1]), f"attempt{number}", unix_time)
    price = random.choice([None, None, StreamPrice(1, 50, 90)])
    fields = {"created_at": unix_time, "keyless_attempt": attempt, "price": price}
    yield protocol.Reserve(receipt, wallet_id, "key", token_count, False, None, b"", False, **fields)
    answer = SettledAnswer(StreamAudit(random.random() < 0.5, is_enforced=random.random() < 0.8), worker_ids)
    fields = {"answer": answer, "is_undelivered": random.random() < 0.02}
    yield protocol.Settle(receipt, token_count, worker_ids[-1], token_count + 1 - len(worker_ids), wallet_id, **fields)


def generate_operations(random, state, number):
    worker_id = random.choice(WORKER_IDS)
    audit, choice = state.audits.get(worker_id), random.random()
    if audit is None or choice < 0.35:
        yield from generate_stream(random, number, int(state.receipt_time))
    elif choice < 0.55:
        outcomes = ["reversed"] if audit.is_convicted else ["passed", "passed", "failed", "skipped", "reported"]
        for sample in audit.samples[: random.randint(1, 12)]:
            yield protocol.RecordVerdict(worker_id, sample.receipt, random.choice(outcomes))
    elif choice < 0.8:
        operation_type = protocol.ReverseReceipt if audit.suspended_until else protocol.RestorePay
        for receipt in list(state.receipts)[-20:]:
            yield operation_type(worker_id, audit.change_number, encode_receipt(receipt))
    elif choice < 0.85:
        yield protocol.ReinstateWorker(worker_id, audit.suspension_count, True, audit.change_number)
    elif choice < 0.97:
        account = describe_worker(state, worker_id)
        if amount := account.balance - account.withheld:
            yield protocol.WithdrawEarnings("payout", worker_id, f"payout{number}", amount)
    else:
        state.totals.running_seconds += IDLE_RELEASE_SECONDS


def test_gain_is_at_most_the_refund_budgets():
    max_gain, transfer_kinds = 0, Counter()
    for seed in range(60):
        random, state, history = Random(seed), LedgerState(has_log=True, receipt_time=7200), []
        apply_operation(state, protocol.CreateWallets(WALLET_IDS, DEPOSIT))
        for number in range(200):
            delayed_copies = random.choices(history, k=2) if history else []
            for operation in [*generate_operations(random, state, number), *delayed_copies]:
                apply_operation(state, operation)
                history.append(operation)
            accounts = [describe_worker(state, worker_id) for worker_id in WORKER_IDS]
            gain = sum(account.balance + account.paid_out for account in accounts)
            gain += sum(wallet.balance - wallet.deposited for wallet in state.wallets.values())
            assert gain <= MAX_GAIN and min(account.balance for account in accounts) >= 0, f"{seed=}, {number=}"
            max_gain = max(max_gain, gain)
        transfer_kinds.update(kind for _, kind, _ in state.transfers)

    assert max_gain > 0.9 * MAX_GAIN
    assert min(transfer_kinds[kind] for kind in ("receipt_refund", "payout", "clawback", "restoration")) > 50
