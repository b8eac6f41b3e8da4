"""Random operations that cause every kind of refund."""

import itertools
import time

from nobleflow.protocol.ledger import (
    CreateWallets,
    GetReceipts,
    GetWallets,
    KeylessAttempt,
    RecordRetry,
    Refund,
    RefundReceipt,
    RefundUndelivered,
    Settle,
    WithdrawReservation,
)
from tests.integration.ledger.support import build_reserve

_attempt_numbers = itertools.count()


def build_attempt(index, age_seconds=0, digest=b"d" * 16):
    return KeylessAttempt(digest, index, f"attempt{next(_attempt_numbers)}", int(time.time() - age_seconds))


def generate_refund_operations(random, operation_count):
    """The wallet `b` exhausts its budget."""
    operations, reserves = [CreateWallets(["a"], 10**7), CreateWallets(["b"], 10**5)], [build_reserve()]
    while len(operations) < operation_count:
        wallet_id, earlier = random.choice("ab"), random.choice(reserves[-8:])
        age_seconds = random.randrange(5000)
        digest = bytes([random.randrange(2)]) * 16
        attempt = build_attempt(random.choice([0, 0, 0, 1, 2]), age_seconds, digest)
        fields = {"created_at": attempt.received_at, "keyless_attempt": attempt}
        reserve = build_reserve(500, wallet_id=wallet_id, age_seconds=age_seconds, **fields)
        settle = Settle(earlier.receipt, random.randrange(500), None, 0, is_undelivered=random.random() < 0.1)
        weighted_operations = [
            (30, reserve),
            (40, settle),
            (5, RecordRetry(wallet_id, build_attempt(random.randint(1, 2), age_seconds, digest))),
            (4, RefundUndelivered(earlier.receipt, earlier.wallet_id)),
            (3, RefundReceipt(earlier.wallet_id, earlier.receipt)),
            (2, WithdrawReservation(earlier.receipt, earlier.wallet_id)),
            (1, Refund(wallet_id, f"refund-{random.randrange(5)}", 500)),
            (10, random.choice(operations)),
            (10, GetWallets(["a", "b"])),
            (10, GetReceipts([random.choice(reserves).receipt, earlier.receipt])),
        ]
        weights, choices = zip(*weighted_operations, strict=True)
        operations += random.choices(choices, weights)
        reserves += [reserve] * (operations[-1] is reserve)
    return operations
