"""Lists the auditors' work."""

import heapq
import time
from zlib import crc32

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.audit_rows import decode_audit
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.state import StateKeys
from nobleflow.protocol.audits import AuditBacklog, WorkerAudit
from nobleflow.protocol.ledger import ListDueAudits, WorkerAuditList

_STATE_RANKS = {"convicted": 0, "suspended": 0, "probation": 1, "trusted": 2}


async def list_due_audits(log: LogStorage, operation: ListDueAudits) -> WorkerAuditList:
    backlog, now = AuditBacklog(), time.time()
    running_seconds = await log.run_transaction(StateKeys(), lambda state: state.totals.running_seconds)
    due_audits: list[WorkerAudit] = []
    async for _, rows in log.scan_prefix(layout.AUDIT_PREFIX):
        # A row without a receipt has neither a sample nor a failure.
        for audit in (decode_audit(value) for value in rows.values() if b"nf_" in value):
            backlog.sample_count += len(audit.samples)
            backlog.suspended_worker_count += audit.state == "suspended"
            backlog.convicted_worker_count += audit.state == "convicted"
            if audit.samples and not audit.is_convicted:
                age_seconds = int(now) - audit.samples[0].settled_at
                backlog.oldest_sample_seconds = max(backlog.oldest_sample_seconds, age_seconds)
            has_work = any(
                audit.is_convicted or sample.model in operation.models or sample.is_overdue(now, running_seconds)
                for sample in audit.samples
            )
            is_in_shard = crc32(audit.worker_id.encode()) % operation.shard_count == operation.shard_index
            if is_in_shard and (has_work or audit.is_reinstatement_due(now, running_seconds)):
                due_audits.append(audit)
        due_audits = heapq.nsmallest(operation.limit, due_audits, _get_rank)
    return WorkerAuditList(due_audits, backlog, running_seconds)


def _get_rank(audit: WorkerAudit) -> tuple[int, int]:
    return _STATE_RANKS[audit.state], audit.samples[0].settled_at if audit.samples else 0
