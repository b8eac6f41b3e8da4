"""Routers that settle prepared streams in a real ledger service, and serve them to an auditor."""

import time
from array import array
from types import SimpleNamespace

from msgspec import msgpack
from msgspec.structs import replace

from nobleflow.auditor import auditor as auditor_module
from nobleflow.auditor.auditor import Auditor
from nobleflow.auditor.metrics import AuditorMetrics
from nobleflow.auditor.simulated_scorer import SimulatedScorer
from nobleflow.ledger.service import transactions
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.audits import (
    AuditLimits,
    Evidence,
    ModelAudit,
    SettledAnswer,
    StreamAudit,
)
from nobleflow.protocol.generation import SIMULATED_MODEL, GenerationRequest
from nobleflow.protocol.streams import Assignment, StreamSummary
from nobleflow.worker.simulated_text import apply_seed
from tests.integration.ledger.support import build_reserve

TOKEN_COUNT = 10
BALANCE = 100_000
REQUEST = GenerationRequest(prompt_token_ids=[1, 2, 3], seed=7, is_auditable=True)
HONEST_TOKEN_IDS = apply_seed(REQUEST, 0, range(TOKEN_COUNT))
MODEL = replace(SIMULATED_MODEL, audit=ModelAudit(0.01, AuditLimits(0.016, 2.0, TOKEN_COUNT), suspension_seconds=60))


class Fleet:
    """Settles streams as routers do, and implements the auditor's RouterClient."""

    def __init__(self, ledger, database, monkeypatch):
        self.advance_running_time = database.advance_running_time
        self.ledger, self.model, self.streams = ledger, MODEL, {}
        self._offset_seconds = 0
        monkeypatch.setattr(ledger, "get_receipt_time", self.get_time)
        monkeypatch.setattr(transactions, "time", SimpleNamespace(time=self.get_time))
        monkeypatch.setattr("nobleflow.ledger.log.audit_backlog.time", SimpleNamespace(time=self.get_time))
        monkeypatch.setattr(auditor_module, "ROUND_SECONDS", 3600)
        monkeypatch.setattr("nobleflow.ledger.client.FLUSH_INTERVAL_SECONDS", 0.0)

    def get_time(self):
        return time.time() + self._offset_seconds

    def advance_time(self, seconds):
        self._offset_seconds += seconds

    async def fetch_models(self):
        return {self.model.name: self.model}

    async def fetch_stream(self, receipt):
        return self.streams.get(receipt)

    async def settle_stream(self, *epochs, is_drawn=False, is_refusal=False):
        """Each epoch is a worker id, its token count and whether it lies. Return the receipt, and if it is sampled."""
        self.advance_time(1)
        token_ids, assignments = [], []
        for epoch, (worker_id, token_count, is_lie) in enumerate(epochs, 1):
            assignments.append(Assignment(epoch, worker_id, len(token_ids), "lost", 0.0))
            token_ids += [token_id + is_lie for token_id in HONEST_TOKEN_IDS[len(token_ids) :][:token_count]]
        reserve = build_reserve(
            wallet_id="bob", age_seconds=-self._offset_seconds, model=self.model.name, created_at=int(self.get_time())
        )
        await self.ledger.execute(reserve)
        audit = StreamAudit(is_drawn, is_enforced=self.model.audit.limits is not None)
        answer = SettledAnswer(audit, [worker_id for worker_id, _, _ in epochs], is_refusal)
        self.settlement = protocol.Settle(reserve.receipt, len(token_ids), *epochs[-1][:2], "bob", answer=answer)
        digest, packed_ids = MODEL.compute_fingerprint_digest(), array("I", token_ids).tobytes()
        evidence = Evidence(msgpack.encode(REQUEST), digest, False, packed_ids)
        self.streams[reserve.receipt] = StreamSummary(None, assignments, 0, None, True, evidence=evidence)
        if not (is_sampled := (await self.ledger.execute(self.settlement)).is_sampled):
            del self.streams[reserve.receipt]
        return reserve.receipt, is_sampled

    async def answer(self, worker_id, count=1, *, is_lie=False, is_drawn=False):
        epoch = worker_id, TOKEN_COUNT, is_lie
        return [await self.settle_stream(epoch, is_drawn=is_drawn) for _ in range(count)]

    def create_auditor(self, ledger=None, scorer=None):
        scorers = {MODEL.name: (MODEL, scorer or SimulatedScorer(MODEL))}
        return Auditor(ledger or self.ledger, self, scorers, AuditorMetrics())

    async def run_audits(self, ledger=None):
        await (auditor := self.create_auditor(ledger)).run_round()
        while await auditor.run_reversal():
            pass

    async def pass_audits(self, worker_id, count):
        for _ in range(count):
            await self.answer(worker_id, is_drawn=True)
            await self.run_audits()

    async def get_account(self, worker_id):
        return (await self.ledger.get_worker_accounts([worker_id]))[0]

    async def get_audit(self, worker_id):
        return (await self.ledger.execute(protocol.GetWorkerAudits([worker_id]))).audits[0]

    async def list_refunds(self, streams):
        return [info.refunded for info in await self.ledger.get_receipts([receipt for receipt, _ in streams])]
