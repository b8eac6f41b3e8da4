"""The operations that fill a small ledger, the probes that read all of it, and the judgement of their answers."""

import contextlib
import functools
import time
from collections.abc import Sequence
from random import Random
from typing import Any, Literal

from nobleflow.ledger.log.storage import LOG_CLUSTER_VERSION
from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT, store_version
from nobleflow.ledger.service.scans import Scanner
from nobleflow.ledger.service.transactions import LocalWriter
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import ALL_SHARDS, LedgerStorage, StorageUnavailableError
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.identifiers import build_segment_id
from tests.integration.ledger.support import Database, build_reserve

ACCOUNT_COUNT = 90
ATTEMPT_COUNT = 5
SEGMENT_ID = build_segment_id((1, 2, 3), time.time(), Random(1))

Step = Sequence[Any]
"""The operations of one transaction, or one scan."""
Outcome = Literal["no effect", "repaired", "error", "wrong answer"]


async def create_ledger(database: Database) -> None:
    """Store the cluster version that allows the log, as a service does in a new ledger."""
    with contextlib.closing(database.create_storage()) as storage:
        await storage.open()
        keys = StateKeys(fence_subjects={VERSION_SUBJECT})
        await storage.run_transaction(keys, functools.partial(store_version, version=LOG_CLUSTER_VERSION))


@functools.cache
def get_reserve(phase: int, index: int) -> protocol.Reserve:
    wallet_id = f"wallet-{phase // 2}-{index}"
    return build_reserve(100, wallet_id=wallet_id, segment_id=SEGMENT_ID, idempotency_key=f"request-{phase}")


def build_writes(phase: int) -> list[Step]:
    """Phases 0 and 1 change the same accounts, and phase 2 changes other wallets."""
    wallet_ids = [get_reserve(phase, index).wallet_id for index in range(ACCOUNT_COUNT)]
    steps: list[list[Any]] = [[protocol.CreateWallets(wallet_ids, 1000)], [], [], []]
    for index, wallet_id in enumerate(wallet_ids):
        reserve, worker_id, step = get_reserve(phase, index), f"worker-{index}", steps[1 + 3 * index // ACCOUNT_COUNT]
        step += reserve, protocol.Deposit(wallet_id, f"deposit-{phase}", 7), protocol.RevokeKey(wallet_id, f"k{phase}")
        if phase or index % 2:
            receipt = get_reserve(0, index).receipt if phase == 1 and not index % 2 else reserve.receipt
            step.append(protocol.Settle(receipt, 10 + index, worker_id, 10 + index))
            step.append(protocol.WithdrawEarnings("payout", worker_id, f"payout-{phase}", 3))
        step.append(protocol.SetConcurrencyLimit(wallet_id, 5 + phase))
    return list(steps)


def build_probes() -> list[Step]:
    """Read what phases 0 and 1 wrote, repeat their writes, read again, and audit."""
    indexes = range(ACCOUNT_COUNT)
    reserves = [get_reserve(phase, index) for phase in (0, 1) for index in indexes]
    reads = [
        [protocol.GetWallets([reserve.wallet_id for reserve in reserves[:ACCOUNT_COUNT]])],
        [protocol.GetReceipts([reserve.receipt for reserve in reserves])],
        [protocol.GetWorkerAccounts([f"worker-{index}" for index in indexes])],
        [protocol.ListRevocations(0)],
        [protocol.FindIdempotencyKey(reserve.wallet_id, reserve.idempotency_key, b"hash") for reserve in reserves],
    ]
    scans = [[protocol.ListReceipts(limit=5000)], [protocol.ListWorkerAccounts()]]
    return [*reads, *scans, *build_writes(0), *build_writes(1), *reads, [protocol.Audit()]]


class Session:
    """Repeats a failed step as a client and the service do, and counts the failures."""

    def __init__(self, storage: LedgerStorage) -> None:
        self.failure_count = 0
        self._storage = storage
        self._writer = LocalWriter(storage)
        self._is_open = False

    async def run_steps(self, steps: Sequence[Step]) -> list[list[Any]]:
        """Return the results up to the first step that keeps failing, after which all would differ."""
        answers = []
        for step in steps:
            if (results := await self._run_step(step)) is None:
                break
            answers.append(results)
        return answers

    async def _run_step(self, step: Step) -> list[Any] | None:
        while self.failure_count < ATTEMPT_COUNT:
            try:
                if not self._is_open:
                    await self._writer.open()
                    self._is_open = True
                if (damage := getattr(self._storage, "damage", None)) and damage.needs_comparison.is_set():
                    damage.needs_comparison.clear()
                    await self._storage.compare_copies()
                if step and isinstance(step[0], protocol.ScanOperation):
                    return [await Scanner(self._storage).run_scan(step[0])]
                return (await self._writer.commit_transaction(list(step), ALL_SHARDS if step else ())).results
            except StorageUnavailableError as error:
                self.failure_count += ATTEMPT_COUNT if "TimeoutError" in str(error) else 1
                self._is_open = False
            except Exception:
                self.failure_count = ATTEMPT_COUNT
        return None


def classify_answers(answers: list[list[Any]], expected_answers: list[list[Any]], has_failed: bool) -> Outcome:
    for results, expected_results in zip(answers, expected_answers, strict=False):
        for result, expected in zip(results, expected_results, strict=True):
            if result != expected:
                is_error = "run an audit" in getattr(result, "message", "") or getattr(result, "violations", None)
                return "error" if is_error else "wrong answer"
    if len(answers) < len(expected_answers):
        return "error"
    return "repaired" if has_failed else "no effect"
