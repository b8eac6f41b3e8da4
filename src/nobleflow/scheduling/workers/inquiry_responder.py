"""Answers an inquiry: the worker moves to this process if this side of a partition needs it. See inquiries.py."""

from collections.abc import Collection
from typing import NamedTuple

import msgspec

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.worker import INQUIRY_TIMEOUT_SECONDS, Inquiry, MoveHere
from nobleflow.scheduling.expiring_set import ExpiringSet
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.messages import ConfirmAbsence, ReportAbsence
from nobleflow.scheduling.slots.unmet_demand import DemandTable
from nobleflow.scheduling.workers.inquiries import WorkerOffer
from nobleflow.scheduling.workers.session import ProtocolError

_LEADER_TIMEOUT_SECONDS = 0.5

_decode_offer = msgspec.msgpack.Decoder(WorkerOffer).decode


class _PendingInquiry(NamedTuple):
    connection: WorkerConnection
    unanswered_receipts: set[str]
    needs_all_leaders: bool
    deadline: float


class InquiryResponder:
    def __init__(self, outbox: Outbox, demands: DemandTable) -> None:
        self._outbox = outbox
        self._demands = demands
        self._pending: dict[str, _PendingInquiry] = {}
        """By worker, those that wait for the leaders of its jobs."""
        self.requested_worker_ids: ExpiringSet[str] = ExpiringSet(INQUIRY_TIMEOUT_SECONDS)

    def answer_inquiry(
        self,
        worker_id: str,
        inquiry: Inquiry,
        connection: WorkerConnection,
        local_pool_keys: Collection[str],
        now: float,
        *,
        has_ledger: bool,
    ) -> None:
        offer = _parse_offer(inquiry)
        self._refuse_worker(worker_id)
        is_served = bool(offer.pool_keys) and offer.pool_keys[0] in local_pool_keys
        is_needed = (offer.seeks_ledger and has_ledger) or self._demands.needs_worker(worker_id, offer.pool_keys, now)
        if is_served and is_needed and offer.is_available and not offer.needs_all_leaders:
            self._request_worker(worker_id, connection, now)
        elif offer.receipts and (is_served or not offer.needs_all_leaders):
            deadline = now + _LEADER_TIMEOUT_SECONDS
            self._pending[worker_id] = _PendingInquiry(
                connection, set(offer.receipts), offer.needs_all_leaders, deadline
            )
            for receipt in offer.receipts:
                self._outbox.send_to_members(receipt, ReportAbsence(receipt, worker_id, offer.is_available))
        else:
            connection.close()

    def receive_confirmation(self, confirmation: ConfirmAbsence, now: float) -> None:
        worker_id = confirmation.worker_id
        if (pending := self._pending.get(worker_id)) is None:
            return
        pending.unanswered_receipts.discard(confirmation.receipt)
        if not pending.unanswered_receipts if pending.needs_all_leaders else confirmation.recalls_worker:
            self._request_worker(worker_id, self._pending.pop(worker_id).connection, now)
        elif not pending.unanswered_receipts:
            self._refuse_worker(worker_id)

    def check_timeouts(self, now: float) -> None:
        self.requested_worker_ids.remove_expired(now)
        for worker_id in [key for key, pending in self._pending.items() if now > pending.deadline]:
            self._refuse_worker(worker_id)

    def _request_worker(self, worker_id: str, connection: WorkerConnection, now: float) -> None:
        self.requested_worker_ids.add(worker_id, now)
        connection.send_frame(MoveHere())

    def _refuse_worker(self, worker_id: str) -> None:
        if pending := self._pending.pop(worker_id, None):
            pending.connection.close()


def _parse_offer(inquiry: Inquiry) -> WorkerOffer:
    try:
        offer = _decode_offer(inquiry.payload)
        for receipt in offer.receipts:
            decode_receipt(receipt)
    except (ValueError, RecursionError) as error:
        raise ProtocolError(f"invalid Inquiry.payload: {str(error)[:200]}") from error
    return offer
