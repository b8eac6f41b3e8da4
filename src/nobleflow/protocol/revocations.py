"""Which correctly signed credentials are no longer accepted: revoked, reissued, or signed by a retired secret."""

from nobleflow.protocol.credentials import (
    ResumeGrant,
    Secrets,
    WorkerCredential,
    compute_key_digest,
    compute_secret_id,
)
from nobleflow.protocol.ledger import Revocations
from nobleflow.protocol.streams import NewStream


class RevocationList:
    def __init__(self, secrets: Secrets) -> None:
        """`secrets` may change in place."""
        self._secrets = secrets
        self._keys: set[tuple[str, str]] = set()
        self._key_digests: set[str] = set()
        self._worker_ids: set[str] = set()
        self._credential_ids: dict[str, str] = {}
        self._replaced_credentials: set[tuple[str, str]] = set()
        """Only these are refused, so a new credential works before its reissue has reached this process."""

    def add_revocations(self, revocations: Revocations) -> None:
        self._keys.update(revocations.keys)
        self._key_digests.update(compute_key_digest(*key) for key in revocations.keys)
        self._worker_ids.update(revocations.worker_ids)
        for worker_id, credential_id in revocations.reissues:
            if credential_id != (current_id := self.get_credential_id(worker_id)):
                self._replaced_credentials.add((worker_id, current_id))
                self._credential_ids[worker_id] = credential_id

    def get_credential_id(self, worker_id: str) -> str:
        """Return the id of the worker's newest credential."""
        return self._credential_ids.get(worker_id, "")

    def is_key_revoked(self, wallet_id: str, key_id: str) -> bool:
        return (wallet_id, key_id) in self._keys

    def is_worker_revoked(self, worker_id: str) -> bool:
        return worker_id in self._worker_ids

    def is_secret_retired(self, secret_id: str) -> bool:
        """An empty id, as in a stream of journal format 1, names no secret."""
        return bool(secret_id) and secret_id not in map(compute_secret_id, self._secrets.signing_secrets)

    def is_stream_revoked(self, request: NewStream) -> bool:
        return (request.wallet_id, request.key_id) in self._keys or self.is_secret_retired(request.secret_id)

    def is_grant_revoked(self, grant: ResumeGrant) -> bool:
        return grant.key_digest in self._key_digests or self.is_secret_retired(grant.secret_id)

    def find_worker_refusal(self, credential: WorkerCredential) -> str | None:
        worker_id, credential_id, secret_id, _ = credential
        if worker_id in self._worker_ids:
            return f"the credential of {worker_id=} was revoked"
        if (worker_id, credential_id) in self._replaced_credentials:
            return f"the credential of {worker_id=} was reissued; use the new one"
        if self.is_secret_retired(secret_id):
            return f"the secret that signed the credential of {worker_id=} was retired; ask for a new credential"
        return None
