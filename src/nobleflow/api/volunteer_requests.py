"""The worker port's plain HTTP requests: a volunteer redeems an invitation, or reads a worker's standing.

They have the path of the upgrade, so a load balancer needs no further rule.
"""

import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

from nobleflow.api.authentication import wait_for_revocations
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import RequestHead, Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.responses import ERROR_STATUSES, build_error_response, build_json_response
from nobleflow.connections.connection import Connection
from nobleflow.protocol.credentials import sign_worker_credential, verify_invitation, verify_worker_credential
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.invitations import JOIN_SECRET_HEADER, JOIN_SECRET_PATTERN, IssuedCredential, derive_worker_id
from nobleflow.protocol.ledger import RedeemInvitation
from nobleflow.protocol.revocations import UNCONFIRMED_LIST_MESSAGE
from nobleflow.protocol.standing import STANDING_VIEW, WorkerStatus

MAX_OPEN_REQUESTS = 32
MAX_OPEN_REQUESTS_PER_SENDER = 4
"""Each waits for a batch of the ledger, so these bound the rate at which strangers can send it operations."""


def is_volunteer_request(head: RequestHead) -> bool:
    if head.method == "POST":
        return JOIN_SECRET_HEADER in head.headers
    return head.method == "GET" and head.query.get("view") == STANDING_VIEW


class VolunteerApi:
    def __init__(self, context: ApiContext, load_standing: Callable[[str], Awaitable[WorkerStatus]]) -> None:
        self._context = context
        self._load_standing = load_standing
        self._open_senders: list[str] = []

    async def answer_request(self, head: RequestHead, connection: Connection) -> Response:
        scheme, _, token = head.headers.get("authorization", "").partition(" ")
        token = token if scheme.lower() == "bearer" else ""
        try:
            await wait_for_revocations(self._context)
            if not self._context.revocations.is_current(time.monotonic()):
                raise RequestError("unavailable", UNCONFIRMED_LIST_MESSAGE)
            if head.method == "POST":
                return build_json_response(await self._join(token, head.headers[JOIN_SECRET_HEADER], connection))
            return build_json_response(await self._get_standing(token, connection))
        except RequestError as error:
            return build_error_response(ERROR_STATUSES[error.code], error.code, error.message)

    async def _join(self, token: str, join_secret: str, connection: Connection) -> IssuedCredential:
        if (invitation_id := verify_invitation(self._context.secrets, token)) is None:
            raise RequestError("unauthorized", "the invitation is not valid for this cluster")
        if not JOIN_SECRET_PATTERN.fullmatch(join_secret):
            raise RequestError("invalid", f"the header {JOIN_SECRET_HEADER} must match {JOIN_SECRET_PATTERN.pattern}")
        worker_id = derive_worker_id(invitation_id, join_secret)
        with self._admit_request(f"invitation {invitation_id}", connection):
            (invitation,) = (await call_ledger(self._context, RedeemInvitation(invitation_id, worker_id))).invitations
        credential = sign_worker_credential(self._context.secrets, worker_id, max_slots=invitation.max_slots)
        return IssuedCredential(worker_id, credential)

    async def _get_standing(self, token: str, connection: Connection) -> WorkerStatus:
        if (credential := verify_worker_credential(self._context.secrets, token)) is None:
            raise RequestError("unauthorized", "the credential is not valid for this cluster")
        if reason := self._context.revocations.find_worker_refusal(credential):
            raise RequestError("unauthorized", reason)
        with self._admit_request(f"standing {credential.worker_id}", connection):
            return await self._load_standing(credential.worker_id)

    @contextmanager
    def _admit_request(self, sender: str, connection: Connection) -> Iterator[None]:
        if connection.is_closing():
            raise RequestError("unavailable", "the connection is closed")
        connection.set_cause(sender)
        senders = self._open_senders
        if len(senders) >= MAX_OPEN_REQUESTS or senders.count(sender) >= MAX_OPEN_REQUESTS_PER_SENDER:
            raise RequestError("overloaded", "this router has too many open requests of volunteers")
        senders.append(sender)
        try:
            yield
        finally:
            senders.remove(sender)
