"""Which correctly signed credentials are no longer accepted: revoked, reissued, or signed by a retired secret."""

import hashlib
import operator
from collections.abc import Callable, Iterable
from math import inf
from typing import Literal

from nobleflow.protocol.credentials import (
    ApiKey,
    ResumeGrant,
    Secrets,
    WorkerCredential,
    compute_key_digest,
    compute_secret_id,
)
from nobleflow.protocol.identifiers import SegmentId
from nobleflow.protocol.ledger import Revocations
from nobleflow.protocol.streams import Assignment, NewStream

CONFIRMATION_LIFETIME_SECONDS = 3.0
"""For how long a list is used after the ledger or another router has confirmed that it lacks nothing."""
UNCONFIRMED_LIST_MESSAGE = "this router cannot check credentials: it lacks the current revocations or signing secret"

RevocationKind = Literal[
    "key", "worker", "issued", "replaced", "leaked", "renewed", "retired", "segment", "suspended", "reinstated"
]
AUDIT_KINDS = "suspended", "reinstated"
RevocationEntry = tuple[RevocationKind, str, str]
"""A kind, and then a wallet id and a key id, a worker id and a credential or secret id, secret ids, or a segment id.

The last two kinds have a worker id and a number. A reinstatement ends only the suspension with the preceding number if
there is one, and otherwise all with a lower number.
"""


def describe_unconfirmed_revocation(router_ids: list[str]) -> str:
    return (
        f"the ledger has recorded the revocation, but {router_ids=} have not confirmed it and may still accept the "
        "credential; repeat it once they are back, or after `nobleflow drain` has retired those that are stopped"
    )


class RevocationList:
    """A set of entries that only grows, so two lists merge whatever their ages, even across a restore of the ledger."""

    def __init__(self, secrets: Secrets) -> None:
        """`secrets` may change in place."""
        self._secrets = secrets
        self.entries: list[RevocationEntry] = []
        self.digest = 0
        """Equal for equal sets of entries."""
        self.renewal_digest = 0
        """The same for the entries of kind `renewed`, which the ledger does not have."""
        self.audit_digest = 0
        """The same for those of AUDIT_KINDS, which no operator can repeat after a restore of the ledger."""
        self.confirmed_at = -inf
        """The latest monotonic time at which the list is known to have been complete."""
        self.is_awaiting_secrets = False
        """Until the first comparison with another router's secrets."""
        self.newer_secret_ids: set[str] = set()
        """Of the signing secrets that this process has never had, but a router has that is not behind it."""
        self.missing_secret_ids: set[str] = set()
        """Of the signing secrets that the other routers accept and this one lacks."""
        self.is_signing_secret_missing = False
        """Whether they sign with one of those."""
        self.successor_ids: dict[str, str] = {}
        """By each signing secret whose retirement the ledger has recorded."""
        self.handle_retirement: Callable[[], None] = lambda: None
        self.released_segment_ids: set[SegmentId] = set()
        self._entry_set: set[RevocationEntry] = set()
        self._key_digests: set[str] = set()
        self._issued_ids: dict[str, list[str]] = {}
        self._logged_ids: dict[str, list[str]] = {}
        """By worker, the credential ids in the order of the ledger's log."""
        self._audit_numbers: dict[str, tuple[set[int], set[int]]] = {}
        """By worker, the numbers of its suspensions and of its reinstatements."""
        self._suspended_ids: set[str] = set()

    def is_current(self, now: float) -> bool:
        """A list that is not current must admit no credential, and must call no signature invalid."""
        if self.is_awaiting_secrets or self.is_signing_secret_missing:
            return False
        return now < self.confirmed_at + CONFIRMATION_LIFETIME_SECONDS

    def get_version(self) -> object:
        """Return a value that changes whenever a credential may have become invalid."""
        return self.digest, tuple(self._secrets.signing_secrets), frozenset(self.missing_secret_ids)

    def add_revocations(self, revocations: Revocations) -> None:
        """Apply the next page of the ledger's log."""
        self.add_entries(("key", wallet_id, key_id) for wallet_id, key_id in revocations.keys)
        self.add_entries(("worker", worker_id, "") for worker_id in revocations.worker_ids)
        self.add_entries(("retired", *secret_ids) for secret_ids in revocations.retired_secrets)
        self.add_entries(("segment", segment_id, "") for segment_id in revocations.segment_ids)
        self.add_entries(("suspended", *pair) for pair in revocations.suspensions)
        self.add_entries(("reinstated", *pair) for pair in revocations.reinstatements)
        for worker_id, credential_id in revocations.reissues:
            # After a restore, the ledger may take a replaced id as the newest. It then pays none of the earlier ones.
            if credential_id not in (logged_ids := self._logged_ids.setdefault(worker_id, [])):
                self.add_entries(("replaced", worker_id, id_) for id_ in logged_ids[-1:])
                logged_ids.append(credential_id)
            if not self.is_credential_replaced(worker_id, credential_id):
                known_ids = ["", *self._issued_ids.get(worker_id, ())]
                self.add_entries(("replaced", worker_id, id_) for id_ in known_ids if id_ != credential_id)
                self.add_entries([("issued", worker_id, credential_id)])

    def add_entries(self, entries: Iterable[RevocationEntry]) -> None:
        for entry in entries:
            if entry in self._entry_set:
                continue
            self._entry_set.add(entry)
            self.entries.append(entry)
            entry_digest = int.from_bytes(hashlib.blake2s(" ".join(entry).encode(), digest_size=8).digest())
            self.digest ^= entry_digest
            kind, account_id, credential_id = entry
            if kind == "key":
                self._key_digests.add(compute_key_digest(account_id, credential_id))
            elif kind == "retired":
                self.successor_ids[account_id] = credential_id
                self.handle_retirement()
            elif kind == "segment":
                self.released_segment_ids.add(bytes.fromhex(account_id))
            elif kind == "renewed":
                self.renewal_digest ^= entry_digest
            elif kind in AUDIT_KINDS:
                self.audit_digest ^= entry_digest
                self._add_audit_change(kind, account_id, int(credential_id))
            elif kind == "issued":
                self._issued_ids.setdefault(account_id, []).append(credential_id)

    def _add_audit_change(self, kind: RevocationKind, worker_id: str, number: int) -> None:
        suspensions, reinstatements = self._audit_numbers.setdefault(worker_id, (set(), set()))
        (suspensions if kind == "suspended" else reinstatements).add(number)
        pardon_number = max((item for item in reinstatements if item - 1 not in suspensions), default=-1)
        if any(item >= pardon_number and item + 1 not in reinstatements for item in suspensions):
            self._suspended_ids.add(worker_id)
        else:
            self._suspended_ids.discard(worker_id)

    def find_entry_index(self, entry: RevocationEntry) -> int | None:
        """Return its index in `entries`. A reissue that a later one has replaced counts as present."""
        kind, worker_id, credential_id = entry
        if kind == "issued" and entry not in self._entry_set:
            entry = "replaced", worker_id, credential_id
        if entry not in self._entry_set:
            return None
        return len(self.entries) - 1 - operator.indexOf(reversed(self.entries), entry)  # It is usually a new one.

    def is_key_revoked(self, wallet_id: str, key_id: str) -> bool:
        return ("key", wallet_id, key_id) in self._entry_set

    def is_secret_retired(self, secret_id: str) -> bool:
        """An empty id, as in a stream of journal format 1, names no secret."""
        if not secret_id or secret_id in self.missing_secret_ids:
            return False
        return secret_id not in map(compute_secret_id, self._secrets.signing_secrets)

    def is_stream_revoked(self, request: NewStream | ApiKey) -> bool:
        return self.is_key_revoked(request.wallet_id, request.key_id) or self.is_secret_retired(request.secret_id)

    def is_grant_revoked(self, grant: ResumeGrant | ApiKey) -> bool:
        if isinstance(grant, ApiKey):
            return self.is_stream_revoked(grant)
        return grant.key_digest in self._key_digests or self.is_secret_retired(grant.secret_id)

    def is_credential_replaced(self, worker_id: str, credential_id: str | None) -> bool:
        return ("replaced", worker_id, credential_id) in self._entry_set

    def record_connection(self, credential: WorkerCredential) -> None:
        """During a rotation, remember the worker's secret. It may have no job that could tell its streams' leaders."""
        if len(self._secrets.signing_secrets) > 1:
            self.add_entries([("renewed", credential.worker_id, credential.secret_id)])

    def is_payee_revoked(self, assignment: Assignment, is_secret_confirmed: bool) -> bool:
        """Unless a job's report has confirmed the secret, a renewal replaces it. A leaked one always counts."""
        worker_id, secret_id = assignment.worker_id, assignment.secret_id
        if ("worker", worker_id, "") in self._entry_set:
            return True
        if self.is_credential_replaced(worker_id, assignment.credential_id):
            return True
        if not self.is_secret_retired(secret_id):
            return False
        valid_ids = (*map(compute_secret_id, self._secrets.signing_secrets), *self.newer_secret_ids)
        has_renewed = any(("renewed", worker_id, id_) in self._entry_set for id_ in valid_ids)
        is_in_use = (is_secret_confirmed or not has_renewed) and secret_id not in self.newer_secret_ids
        return is_in_use or ("leaked", secret_id, "") in self._entry_set

    def is_credential_unknown(self, credential: WorkerCredential) -> bool:
        """Whether only other reissues of the worker are known. This one is still on its way, or a restore lost it."""
        issued_ids = self._issued_ids.get(credential.worker_id)
        return issued_ids is not None and credential.credential_id not in issued_ids

    def find_suspension(self, worker_id: str) -> str | None:
        if worker_id not in self._suspended_ids:
            return None
        return f"{worker_id=} is suspended, because an answer failed an audit; check the model's file and the machine"

    def find_worker_refusal(self, credential: WorkerCredential) -> str | None:
        worker_id, credential_id, secret_id, _ = credential
        if ("worker", worker_id, "") in self._entry_set:
            return f"the credential of {worker_id=} was revoked"
        if self.is_credential_replaced(worker_id, credential_id):
            return f"the credential of {worker_id=} was reissued; use the new one"
        if self.is_secret_retired(secret_id):
            return f"the secret that signed the credential of {worker_id=} was retired; ask for a new credential"
        return None
