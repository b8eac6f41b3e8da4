"""The scans of the rows that ledger/metadata/enrollment_rules.py writes."""

from nobleflow.ledger.metadata.enrollment_rules import (
    ENROLLMENT_PREFIX,
    INVITATION_FIELDS,
    INVITATION_PREFIX,
    format_invitation_subject,
    read_invitation,
)
from nobleflow.ledger.storage.interface import LedgerStorage, build_filtered_query
from nobleflow.protocol.ledger import EnrollmentList, InvitationList, ListEnrollments, ListInvitations

_HIGHEST_CHARACTER = "~"


async def list_invitations(storage: LedgerStorage, operation: ListInvitations) -> InvitationList:
    after = format_invitation_subject(operation.after or "", _HIGHEST_CHARACTER)
    fences = await _read_fences(storage, INVITATION_PREFIX, after, operation.limit * len(INVITATION_FIELDS))
    invitation_ids = sorted({subject.removeprefix(INVITATION_PREFIX).partition(" ")[0] for subject in fences})
    return InvitationList([invitation for id_ in invitation_ids if (invitation := read_invitation(fences, id_))])


async def list_enrollments(storage: LedgerStorage, operation: ListEnrollments) -> EnrollmentList:
    after = ENROLLMENT_PREFIX + (operation.after or "")
    fences = await _read_fences(storage, ENROLLMENT_PREFIX, after, operation.limit)
    return EnrollmentList(sorted(subject.removeprefix(ENROLLMENT_PREFIX) for subject in fences))


async def _read_fences(storage: LedgerStorage, prefix: str, after: str, row_count: int) -> dict[str, int]:
    filters: dict[str, object] = {"subject >": after, "subject <": prefix + _HIGHEST_CHARACTER}
    query = build_filtered_query("SELECT subject, next_attempt FROM fences WHERE true", filters, "subject", row_count)
    (rows,) = await storage.read_snapshot(query)
    return {row[0]: row[1] for row in rows}
