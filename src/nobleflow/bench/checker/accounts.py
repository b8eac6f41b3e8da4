"""Promises 3 and 4 across receipts: each wallet's balance and each worker's earnings."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from http import HTTPStatus
from typing import NamedTuple

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.history import WalletRead, WorkerRecord


class Reservation(NamedTuple):
    """A stream held `amount` at least from `start_time` to `end_time`, and at least `charge` ever after."""

    start_time: float
    end_time: float
    amount: int
    charge: int
    refund: int = 0
    """Of the charge, at some later time."""


def check_wallets(
    reads: Iterable[WalletRead], reservations_by_wallet: Mapping[str, list[Reservation]], result: CheckResult
) -> None:
    reads_by_wallet: dict[str, list[WalletRead]] = defaultdict(list)
    for read in reads:
        if read.status == HTTPStatus.OK:
            reads_by_wallet[read.wallet_id].append(read)
    for wallet_id in sorted(reads_by_wallet.keys() | reservations_by_wallet.keys()):
        result.wallet_count += 1
        reservations = reservations_by_wallet.get(wallet_id, [])
        charge = sum(reservation.charge for reservation in reservations)
        refund = sum(reservation.refund for reservation in reservations)
        for read in reads_by_wallet[wallet_id]:
            _check_wallet_read(read, charge - refund if read.is_final else charge, result)
        if any(read.is_final for read in reads_by_wallet[wallet_id]):
            _check_reservations(wallet_id, reads_by_wallet[wallet_id][0].initial_balance + refund, reservations, result)
        else:
            result.add_violation("incomplete_history", wallet_id, "the wallet was not read after the run")


def check_earnings(workers: Iterable[WorkerRecord], payments: Mapping[str, int], result: CheckResult) -> None:
    earnings_by_worker = {worker.worker_id: worker.earnings for worker in workers}
    for worker_id in sorted(earnings_by_worker.keys() | payments.keys()):
        result.worker_count += 1
        earnings, expected_earnings = earnings_by_worker.get(worker_id), payments.get(worker_id, 0)
        if earnings is None:
            result.add_violation("incomplete_history", worker_id, "the earnings were not read after the run")
        elif earnings != expected_earnings:
            result.add_violation("wrong_earnings", worker_id, f"{earnings=}, {expected_earnings=}")


def _check_wallet_read(read: WalletRead, charge: int, result: CheckResult) -> None:
    final_balance = read.initial_balance - charge
    highest_balance = final_balance if read.is_final else read.initial_balance
    if min(read.balance, read.reserved, read.available) < 0:
        result.add_violation("overdrawn_wallet", read.wallet_id, str(read))
    elif not final_balance <= read.balance <= highest_balance or read.available != read.balance - read.reserved:
        result.add_violation("wrong_wallet_balance", read.wallet_id, f"{read}, but its streams cost {charge}")
    elif read.is_final and read.reserved:
        result.add_violation("unsettled_receipt", read.wallet_id, f"reserved={read.reserved} after the run")


def _check_reservations(wallet_id: str, balance: int, reservations: list[Reservation], result: CheckResult) -> None:
    """The charges so far and the reservations of the open streams never exceed the initial `balance`."""
    if sum(reservation.amount for reservation in reservations) <= balance:
        return
    changes = []
    for start_time, end_time, amount, charge, _ in reservations:
        changes += (
            [(start_time, amount), (end_time, charge - amount)] if start_time < end_time else [(start_time, charge)]
        )
    held_amount = 0
    for time, change in sorted(changes):
        held_amount += change
        if held_amount > balance:
            message = f"at {time:.3f} s, charges and reservations were at least {held_amount} of {balance=}"
            result.add_violation("overdrawn_wallet", wallet_id, message)
            return
