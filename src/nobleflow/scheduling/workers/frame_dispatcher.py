"""Checks the order and rate of an untrusted worker's frames, and routes them to its session."""

from typing import Protocol

from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.worker import (
    MAX_CLAIM_BURST,
    MAX_CLAIMS_PER_SECOND,
    Accepted,
    CacheReport,
    Claim,
    ControlFrame,
    Hello,
    Inquiry,
    Moved,
    Notice,
    Preparing,
    Refused,
    Rejected,
)
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.workers.context import SessionContext
from nobleflow.scheduling.workers.session import ProtocolError, WorkerSession


class SessionOwner(Protocol):
    def open_session(self, worker_id: str, hello: Hello, connection: WorkerConnection) -> WorkerSession | Rejected: ...

    def close_session(self, session: WorkerSession, *, keeps_jobs: bool) -> None: ...

    def answer_inquiry(self, worker_id: str, inquiry: Inquiry, connection: WorkerConnection) -> None: ...

    def parse_reports(self) -> None: ...


class FrameDispatcher:
    def __init__(
        self, owner: SessionOwner, context: SessionContext, worker_id: str, connection: WorkerConnection
    ) -> None:
        self._owner = owner
        self._context = context
        self.worker_handle = 0
        self._worker_id = worker_id
        self._connection = connection
        self._session: WorkerSession | None = None
        self._is_rejected = False
        self._claim_allowance = float(MAX_CLAIM_BURST)
        self._claimed_at = context.clock.monotonic()

    def receive_report(self, data: bytes) -> None:
        if not self.worker_handle or len(data) % 4:
            self._reject(Rejected("a report must follow Hello, and its size be a multiple of 4", is_permanent=False))
            return
        if not self._context.ingress.reports:
            self._context.outbox.request_flush()
        self._context.ingress.reports.add_message(self.worker_handle, data)

    def receive_frame(self, frame: ControlFrame) -> None:
        # Each parse is a pass through the token path, and an acceptance depends only on its own worker's reports.
        if type(frame) is not CacheReport and (
            type(frame) is not Accepted or self._context.ingress.reports.may_have_message(self.worker_handle)
        ):
            self._owner.parse_reports()
        session = self._session
        try:
            if session is None:
                self._receive_hello(frame)
            elif not session.is_closed:
                self._receive_control_frame(session, frame)
        except ProtocolError as error:
            self._reject(Rejected(str(error), is_permanent=False))

    def handle_disconnect(self) -> None:
        self._owner.parse_reports()
        if self._session is not None:
            self._owner.close_session(self._session, keeps_jobs=False)

    def _receive_hello(self, frame: ControlFrame) -> None:
        if self._is_rejected:
            return
        if isinstance(frame, Inquiry):
            self._owner.answer_inquiry(self._worker_id, frame, self._connection)
            return
        if not isinstance(frame, Hello):
            raise ProtocolError(f"the first frame must be Hello, not {type(frame).__name__}")
        for status in frame.jobs:
            _check_receipt(status.receipt)
        if len({status.receipt for status in frame.jobs}) != len(frame.jobs):
            raise ProtocolError("Hello.jobs lists a receipt twice")
        result = self._owner.open_session(self._worker_id, frame, self._connection)
        if isinstance(result, Rejected):
            self._reject(result)
        else:
            self._session, self.worker_handle = result, result.worker.row.handle

    def _receive_control_frame(self, session: WorkerSession, frame: ControlFrame) -> None:
        now = self._context.clock.monotonic()
        match frame:
            case Accepted():
                session.receive_accepted(frame, now)
            case CacheReport():
                session.receive_cache_report(frame, now)
            case Refused():
                session.receive_refused(frame, now)
            case Preparing():
                session.receive_preparing(now)
            case Claim():
                _check_receipt(frame.receipt)
                if self._admit_claim(now):
                    self._context.answer_claim(self._worker_id, frame, self._connection.send_frame)
            case Notice():
                if not session.worker.has_given_notice:
                    session.worker.has_given_notice = True
                    session.jobs.publish_condition(now)
            case Moved():
                self._owner.close_session(session, keeps_jobs=True)
            case _:
                raise ProtocolError(f"{type(frame).__name__} is allowed only as the first frame")

    def _admit_claim(self, now: float) -> bool:
        """A claim beyond the rate gets no answer. It moves no money, so the worker loses nothing by asking again."""
        self._claim_allowance = min(
            self._claim_allowance + (now - self._claimed_at) * MAX_CLAIMS_PER_SECOND, MAX_CLAIM_BURST
        )
        self._claimed_at = now
        if self._claim_allowance < 1:
            return False
        self._claim_allowance -= 1
        return True

    def _reject(self, rejection: Rejected) -> None:
        self._is_rejected = True
        self._connection.send_frame(rejection)
        self._connection.close()
        self.handle_disconnect()


def _check_receipt(receipt: str) -> None:
    try:
        decode_receipt(receipt)
    except ValueError as error:
        raise ProtocolError(str(error)) from error
