"""Invitations, the enrolled workers, and the router process that serves each. See journal/invitations.md.

All are rows of `fences`. An invitation has one for each of its numbers. A worker has one, with that process's id.
"""

from collections.abc import Mapping

from nobleflow.ledger.metadata.revocation_rules import collect_credential_keys, format_worker_subject
from nobleflow.ledger.state import LedgerState, StateKeys
from nobleflow.protocol.ledger import (
    NO_PROCESS,
    ClaimWorker,
    CreateInvitation,
    Enrollment,
    EnrollmentOperation,
    FindWorker,
    GetInvitation,
    Invitation,
    InvitationList,
    OperationError,
    RedeemInvitation,
    Result,
    RevokeInvitation,
)

INVITATION_PREFIX, ENROLLMENT_PREFIX = "invitation:", "enrollment:"
INVITATION_FIELDS = Invitation.__struct_fields__[1:]


def format_invitation_subject(invitation_id: str, field: str) -> str:
    """A space sorts before every character of an id, so the rows are in the order of the ids."""
    return f"{INVITATION_PREFIX}{invitation_id} {field}"


def read_invitation(fences: Mapping[str, int], invitation_id: str) -> Invitation | None:
    subjects = [format_invitation_subject(invitation_id, field) for field in INVITATION_FIELDS]
    if subjects[0] not in fences:
        return None
    max_volunteers, volunteer_count, max_slots, created_at, is_revoked = (fences[subject] for subject in subjects)
    return Invitation(invitation_id, max_volunteers, volunteer_count, max_slots, created_at, bool(is_revoked))


def collect_enrollment_keys(keys: StateKeys, operation: EnrollmentOperation) -> None:
    if not isinstance(operation, ClaimWorker | FindWorker):
        keys.fence_subjects.update(format_invitation_subject(operation.invitation_id, f) for f in INVITATION_FIELDS)
    if isinstance(operation, ClaimWorker | FindWorker | RedeemInvitation):
        keys.fence_subjects.add(ENROLLMENT_PREFIX + operation.worker_id)
    if isinstance(operation, RedeemInvitation):
        collect_credential_keys(keys, operation.worker_id)


def apply_enrollment_operation(state: LedgerState, operation: EnrollmentOperation) -> Result:
    match operation:
        case ClaimWorker():
            subject = ENROLLMENT_PREFIX + operation.worker_id
            if state.fences.get(subject, NO_PROCESS) in (NO_PROCESS, operation.expected_process_id):
                _store_value(state, subject, operation.process_id)
            return Enrollment(state.fences[subject])
        case FindWorker():
            return Enrollment(state.fences.get(ENROLLMENT_PREFIX + operation.worker_id))
        case CreateInvitation():
            return _create_invitation(state, operation)
        case _:
            return _use_invitation(state, operation)


def _create_invitation(state: LedgerState, operation: CreateInvitation) -> Result:
    invitation_id, max_volunteers, max_slots = operation.invitation_id, operation.max_volunteers, operation.max_slots
    new_invitation = Invitation(invitation_id, max_volunteers, 0, max_slots, int(state.receipt_time), False)
    invitation = read_invitation(state.fences, invitation_id) or new_invitation
    if invitation.is_revoked:
        return OperationError("conflict", f"{invitation_id=} is revoked permanently")
    if (invitation.max_volunteers, invitation.max_slots) != (max_volunteers, max_slots):
        limits = f"max_volunteers={invitation.max_volunteers} and max_slots={invitation.max_slots}"
        return OperationError("conflict", f"{invitation_id=} exists with {limits}")
    return _store_invitation(state, invitation)


def _use_invitation(state: LedgerState, operation: GetInvitation | RevokeInvitation | RedeemInvitation) -> Result:
    invitation_id = operation.invitation_id
    if (invitation := read_invitation(state.fences, invitation_id)) is None:
        return OperationError("not_found", f"{invitation_id=} does not exist")
    if isinstance(operation, RevokeInvitation):
        invitation.is_revoked = True
    elif isinstance(operation, RedeemInvitation) and (
        refusal := _enroll_worker(state, invitation, operation.worker_id)
    ):
        return OperationError("conflict", refusal)
    return _store_invitation(state, invitation)


def _enroll_worker(state: LedgerState, invitation: Invitation, worker_id: str) -> str | None:
    """Return the reason of a refusal. Each reason is permanent, so a delayed copy is refused too."""
    invitation_id, max_volunteers = invitation.invitation_id, invitation.max_volunteers
    if format_worker_subject(worker_id) in state.revocation_subjects or worker_id in state.reissues:
        return f"the credential of {worker_id=} was revoked or reissued"
    if ENROLLMENT_PREFIX + worker_id not in state.fences:
        if invitation.is_revoked:
            return f"{invitation_id=} was revoked"
        if invitation.volunteer_count >= max_volunteers:
            return f"{invitation_id=} has reached {max_volunteers=}"
        invitation.volunteer_count += 1
        _store_value(state, ENROLLMENT_PREFIX + worker_id, NO_PROCESS)
    return None


def _store_invitation(state: LedgerState, invitation: Invitation) -> InvitationList:
    for field in INVITATION_FIELDS:
        _store_value(state, format_invitation_subject(invitation.invitation_id, field), int(getattr(invitation, field)))
    return InvitationList([invitation])


def _store_value(state: LedgerState, subject: str, value: int) -> None:
    if state.fences.get(subject) != value:
        state.fences[subject] = state.changes.fences[subject] = value
