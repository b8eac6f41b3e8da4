"""The refunds of retries, of undelivered answers and of operators, on a ledger in memory."""

import itertools
from random import Random
from typing import ClassVar

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.wallets.refund_rows import MAX_GROUP_ROWS
from nobleflow.ledger.wallets.refund_rules import compute_retry_refund
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import (
    CreateWallets,
    Deposit,
    GetReceipts,
    KeylessAttempt,
    RecordRetry,
    Refund,
    RefundReceipt,
    RefundResult,
    RefundUndelivered,
    Reserve,
    Settle,
)
from nobleflow.protocol.prices import StreamPrice

HOUR_START = 7200
MID_HOUR = HOUR_START + 1800


class Attempt:
    """The operations of one attempt that has reached a router. `time` is the ledger's running time."""

    _numbers = itertools.count()
    running_times: ClassVar = {}

    def __init__(self, index, charge, time=MID_HOUR, *, date=None, digest=b"d" * 16, is_undelivered=False):
        number, unix_time = next(self._numbers), date or time
        attempt = KeylessAttempt(digest, index, f"attempt{number}", unix_time)
        self.receipt = encode_receipt(unix_time.to_bytes(4) + number.to_bytes(31))
        self.retries = [RecordRetry("wallet", attempt)] if index else []
        fields = {"created_at": unix_time, "keyless_attempt": attempt}
        self.reserve = Reserve(self.receipt, "wallet", "key", 100, False, None, b"", False, **fields)
        self.settle = Settle(self.receipt, charge, "worker", charge, "wallet", is_undelivered=is_undelivered)
        self.operations = [self.reserve, self.settle]
        self.running_times[attempt.attempt_id] = time


class Ledger:
    def __init__(self, balance=1_000_000):
        self.state = LedgerState()
        self.apply_operations(CreateWallets(["wallet"], balance))

    def apply_operations(self, *operations):
        for operation in operations:
            if attempt := getattr(operation, "attempt" if type(operation) is RecordRetry else "keyless_attempt", None):
                self.state.totals.running_seconds = Attempt.running_times[attempt.attempt_id]
            result = apply_operation(self.state, operation)
        return result

    def run_attempts(self, *attempts):
        self.apply_operations(*(operation for attempt in attempts for operation in attempt.operations))

    def get_net_charge(self):
        wallet = self.state.wallets["wallet"]
        return wallet.deposited - wallet.balance

    def list_amounts(self, *attempts):
        infos = self.apply_operations(GetReceipts([attempt.receipt for attempt in attempts])).receipts
        return [(info.charged, info.refunded) for info in infos]


def test_refund_is_the_best_assignment_of_retries_to_earlier_attempts():
    random = Random(0)
    for _ in range(300):
        charges = [(random.randrange(3), random.randrange(20)) for _ in range(random.randrange(5))]
        retry_indexes = [random.randint(1, 3) for _ in range(random.randrange(4))]
        assignments = itertools.permutations([*charges, *[(0, 0)] * len(retry_indexes)], len(retry_indexes))
        expected = max(
            sum(amount for (index, amount), limit in zip(assignment, retry_indexes, strict=True) if index < limit)
            for assignment in assignments
        )
        assert compute_retry_refund(charges, retry_indexes) == expected, (charges, retry_indexes)


def generate_history(random):
    """Return the attempts of up to four identical calls, their sequences of operations, and the received tokens."""
    attempts, sequences, received_count = [], [], 0
    for _ in range(random.randint(1, 4)):
        time, last_index = HOUR_START + random.randint(-1000, 200), random.randint(0, 2)
        for index in range(last_index + 1):
            time += random.choice([1, 440])
            is_undelivered, charge = random.random() < 0.15, random.choice([0, 1, 10, 100])
            if index == last_index or random.random() < 0.7:
                attempt = Attempt(index, charge, time, is_undelivered=is_undelivered)
                sequences += [list(attempt.retries), list(attempt.operations) if charge else []]
                attempts += [attempt] if charge else []
        received_count += 0 if is_undelivered else charge
    return attempts, [sequence for sequence in sequences if sequence], received_count


def interleave_operations(random, sequences):
    """Some operations are repeated."""
    sequences, operations = [list(sequence) for sequence in sequences], []
    while sequences := [sequence for sequence in sequences if sequence]:
        operations.append(random.choice(sequences).pop(0))
        if random.random() < 0.2:
            operations.append(random.choice(operations))
    return operations


def test_calls_never_pay_more_than_they_received_and_the_order_of_operations_does_not_matter():
    for seed in range(3000):
        random, net_charges = Random(seed), set()
        attempts, sequences, received_count = generate_history(random)
        for _ in range(2):
            ledger = Ledger()
            ledger.apply_operations(GetReceipts([]), *interleave_operations(random, sequences))
            amounts = ledger.list_amounts(*attempts)
            assert all(0 <= refunded <= charged for charged, refunded in amounts), seed
            assert ledger.get_net_charge() == sum(charged - refunded for charged, refunded in amounts), seed
            assert ledger.get_net_charge() <= received_count, seed
            net_charges.add(ledger.get_net_charge())
        assert len(net_charges) == 1, seed


def test_latest_earlier_attempt_is_refunded_first_and_a_longer_answer_gets_the_rest():
    ledger, attempts = Ledger(), [Attempt(0, 60), Attempt(0, 20), Attempt(1, 30)]
    ledger.run_attempts(*attempts)

    assert ledger.list_amounts(*attempts) == [(60, 40), (20, 20), (30, 0)]


@pytest.mark.parametrize("fields", [{"digest": b"e" * 16}, {"time": MID_HOUR + 3600}, {"time": MID_HOUR - 3600}])
def test_retry_refunds_neither_another_request_nor_one_of_another_hour(fields):
    ledger = Ledger()
    ledger.run_attempts(Attempt(0, 60, **fields), Attempt(1, 30))

    assert ledger.get_net_charge() == 90


@pytest.mark.parametrize("date", [1, 2**32 - 1])
def test_wrong_date_does_not_separate_a_retry_from_its_earlier_attempt(date):
    ledger = Ledger()
    ledger.run_attempts(Attempt(0, 60, date=date), Attempt(1, 30))

    assert ledger.get_net_charge() == 30


def test_undelivered_answer_is_refunded_once_and_leaves_the_retry_to_another_attempt():
    ledger, attempts = Ledger(), [Attempt(0, 20), Attempt(0, 60, is_undelivered=True), Attempt(1, 30)]
    ledger.run_attempts(*attempts, attempts[1])
    ledger.apply_operations(RefundUndelivered(attempts[1].receipt, "wallet"))

    assert ledger.list_amounts(*attempts) == [(20, 20), (60, 60), (30, 0)]
    assert (ledger.get_net_charge(), ledger.state.earnings) == (30, {"worker": 110})


def test_report_of_an_undelivered_answer_applies_only_after_the_settlement_and_to_its_own_wallet():
    ledger, attempt = Ledger(), Attempt(0, 20)
    report = RefundUndelivered(attempt.receipt, "wallet")
    assert ledger.apply_operations(report) == RefundResult(is_reserved=False)
    assert ledger.apply_operations(attempt.reserve, report) == RefundResult(is_reserved=True)
    ledger.apply_operations(attempt.settle, CreateWallets(["other"]), RefundUndelivered(attempt.receipt, "other"))
    assert ledger.list_amounts(attempt) == [(20, 0)]

    assert ledger.apply_operations(report, report) == RefundResult(is_reserved=False)
    assert (ledger.list_amounts(attempt), ledger.get_net_charge()) == ([(20, 20)], 0)


def test_operator_refunds_only_the_rest_of_a_charge():
    ledger, attempts = Ledger(), [Attempt(0, 60), Attempt(0, 20), Attempt(1, 30)]
    ledger.run_attempts(*attempts)
    ledger.apply_operations(*[RefundReceipt("wallet", attempt.receipt) for attempt in attempts] * 2)
    ledger.apply_operations(*Attempt(2, 0).retries)

    assert (ledger.list_amounts(*attempts), ledger.get_net_charge()) == ([(60, 60), (20, 20), (30, 30)], 0)


def forge_refunds(ledger, kind):
    """Claim that each of 100 answers of 100 tokens was lost."""
    for _ in range(100):
        attempt = Attempt(0, 100, is_undelivered=kind == "settlement")
        claims = {"retry": Attempt(1, 0).retries, "report": [RefundUndelivered(attempt.receipt, "wallet")]}
        ledger.apply_operations(*attempt.operations, *claims.get(kind, []))


@pytest.mark.parametrize("kind", ["retry", "settlement", "report"])
def test_false_claims_gain_at_most_4096_credits_and_2_percent_of_the_deposits(kind):
    ledger = Ledger(100_000)
    forge_refunds(ledger, kind)
    assert ledger.state.earnings["worker"] - ledger.get_net_charge() == 4096 + 2000

    ledger.apply_operations(Deposit("wallet", "payment", 50_000))
    forge_refunds(ledger, kind)
    assert ledger.state.earnings["worker"] - ledger.get_net_charge() == 4096 + 3000


def test_allowance_is_4096_tokens_at_the_highest_price_that_was_refunded():
    def forge_priced_refunds(token_credits, answer_count):
        for _ in range(answer_count):
            attempt = Attempt(0, 100, is_undelivered=True)
            attempt.reserve.price = StreamPrice(token_credits)
            ledger.run_attempts(attempt)
        return ledger.state.earnings["worker"] - ledger.get_net_charge()

    ledger = Ledger(1_000_000)
    ledger.state.has_log = True

    assert forge_priced_refunds(3, 200) == 3 * 4096 + 20_000
    assert forge_priced_refunds(7, 1) == 3 * 4096 + 20_000 + 700
    assert forge_priced_refunds(2, 200) == 7 * 4096 + 20_000


def test_deposits_that_are_taken_out_again_do_not_raise_the_budget():
    ledger = Ledger(100_000)
    for number in range(3):
        refund = Refund("wallet", f"refund{number}", 50_000)
        ledger.apply_operations(Deposit("wallet", f"payment{number}", 50_000), refund, refund)
    forge_refunds(ledger, "retry")

    assert ledger.state.wallets["wallet"].balance == 90_000 + 4096 + 2000


def test_operator_can_refund_beyond_the_budget():
    ledger, attempt = Ledger(100_000), Attempt(0, 100, is_undelivered=True)
    forge_refunds(ledger, "retry")
    ledger.run_attempts(attempt)
    assert ledger.list_amounts(attempt) == [(100, 0)]

    ledger.apply_operations(RefundReceipt("wallet", attempt.receipt))
    assert ledger.list_amounts(attempt) == [(100, 100)]


def test_each_retry_refunds_one_answer_among_more_identical_requests_than_a_group_loads():
    ledger, call_count = Ledger(), 3 * MAX_GROUP_ROWS
    for number in range(call_count):
        ledger.run_attempts(
            *(Attempt(index, 10, HOUR_START + 1100 + number) for index in range(1 + (number % 10 == 0)))
        )

    assert ledger.get_net_charge() == 10 * call_count


def test_retry_refunds_no_expired_receipt_but_a_late_settlement_is_refunded():
    ledger, settled, undelivered = Ledger(), Attempt(0, 30), Attempt(0, 20, digest=b"e" * 16, is_undelivered=True)
    ledger.apply_operations(*settled.operations, undelivered.reserve)
    ledger.state.totals.expired_before = HOUR_START + 3600

    ledger.apply_operations(*Attempt(1, 0).retries, undelivered.settle)

    assert ledger.list_amounts(settled, undelivered) == [(30, 0), (20, 20)]
