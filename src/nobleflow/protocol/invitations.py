"""How a volunteer exchanges an invitation for a credential, on the worker port. See journal/invitations.md."""

import hashlib
import re
from typing import Annotated

from msgspec import Meta, Struct

MAX_VOLUNTEERS = 1_000_000
INVITATION_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,38}")
"""Short enough to be the prefix of a worker id."""
JOIN_SECRET_HEADER = "nobleflow-join-secret"
JOIN_SECRET_PATTERN = re.compile(r"[0-9a-f]{64}")

InvitationId = Annotated[str, Meta(pattern=rf"\A{INVITATION_ID_PATTERN.pattern}\Z")]
MaxVolunteers = Annotated[int, Meta(ge=1, le=MAX_VOLUNTEERS)]


class IssuedCredential(Struct):
    worker_id: str
    credential: str


def derive_worker_id(invitation_id: str, join_secret: str) -> str:
    """A repeat of the request names the same worker, and no other holder of the invitation can name it."""
    return f"{invitation_id}-{hashlib.sha256(f'{invitation_id}.{join_secret}'.encode()).hexdigest()[:24]}"
