"""The pages with the workers' audits and their audited pay."""

from collections.abc import Callable, Collection
from typing import TypeVar

import msgspec

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import Batch, PageCache
from nobleflow.ledger.state import LedgerState, Steps
from nobleflow.protocol.audits import AuditedPay, WorkerAudit

decode_audit = msgspec.msgpack.Decoder(WorkerAudit).decode
_decode_pay = msgspec.msgpack.Decoder(AuditedPay).decode

_RowT = TypeVar("_RowT")


def load_audit_rows(cache: PageCache, state: LedgerState, worker_ids: Collection[str]) -> Steps[None]:
    def load_rows(locations: layout.Locations, decode: Callable[[bytes], _RowT]) -> Steps[dict[str, _RowT]]:
        values = yield from cache.read_values(locations)
        return {worker_id: decode(value) for worker_id, value in zip(worker_ids, values, strict=True) if value}

    state.audits = yield from load_rows(layout.locate_audits(worker_ids), decode_audit)
    state.audited_pay = yield from load_rows(layout.locate_audited_pay(worker_ids), _decode_pay)


def store_audit_rows(batch: Batch, state: LedgerState) -> None:
    audits, pay = state.changes.audits, state.changes.audited_pay
    batch.puts.add_rows(layout.locate_audits(audits), map(layout.encode_row, audits.values()))
    batch.puts.add_rows(layout.locate_audited_pay(pay), map(layout.encode_row, pay.values()))
    state.changes.audits, state.changes.audited_pay = {}, {}
