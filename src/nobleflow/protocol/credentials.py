"""Signed API keys, worker credentials and resume tokens. A router verifies them without the ledger."""

import functools
import hashlib
import hmac
import re
import secrets
from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

IDENTIFIER_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,63}")
"""Wallet, key, worker and router ids."""

DEFAULT_MAX_SLOTS = 8
HIGHEST_MAX_SLOTS = 128
MaxSlots = Annotated[int, Meta(ge=1, le=HIGHEST_MAX_SLOTS)]
"""The most answers that a worker gets at a time, whatever it declares. It starts with half of them."""

SecretList = Annotated[list[Annotated[str, Meta(min_length=32)]], Meta(min_length=1)]
Token = Annotated[str, Meta(min_length=32, pattern=r"\A[!-~][ -~]*[!-~]\Z")]
"""A token must survive an HTTP header unchanged."""


class Secrets(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """In each list the first secret is used and all are accepted, which allows rotation without downtime."""

    cluster_secrets: SecretList
    """Authenticate peer and ledger links."""
    signing_secrets: SecretList
    """Sign API keys, worker credentials and resume tokens."""
    admin_tokens: Annotated[list[Token], Meta(min_length=1)]
    """Allow /admin and /metrics."""
    management_tokens: list[Token] = []
    """Allow only the management API."""
    is_signing_secret_leaked: bool = False
    """Anyone may hold a valid credential of the old signing secret, so routers must not renew those."""


class LedgerSecrets(Struct, forbid_unknown_fields=True):
    """Kept apart from `Secrets`, which every router has, because it grants PostgreSQL's superuser role."""

    ledger_secrets: SecretList
    """The authorities of mutual TLS between the replicated ledger nodes derive from these."""


class ApiKey(NamedTuple):
    wallet_id: str
    key_id: str
    secret_id: str
    """Names the signing secret, so that whatever the key started can be ended when that secret is retired."""
    has_limits: bool = False
    """It was issued with limits, and is valid only while the ledger has them."""


class WorkerCredential(NamedTuple):
    worker_id: str
    credential_id: str
    """Empty in a worker's first credential."""
    secret_id: str
    max_slots: int = DEFAULT_MAX_SLOTS


class ResumeGrant(NamedTuple):
    """The API key that a resume token came from. A browser holds the token, so it does not show the key's ids."""

    key_digest: str
    secret_id: str


def generate_id(kind: str) -> str:
    return f"{kind}-{secrets.token_hex(8)}"


def generate_secret() -> str:
    return secrets.token_hex(32)


def generate_secrets() -> Secrets:
    return Secrets([generate_secret()], [generate_secret()], [generate_secret()], [generate_secret()])


def sign_api_key(secrets: Secrets, wallet_id: str, key_id: str, *, has_limits: bool = False) -> str:
    """`has_limits` changes only the signature, and needs cluster version 3."""
    return "nfk" + _sign_fields(secrets, "nfl" if has_limits else "nfk", wallet_id, key_id)[3:]


def verify_api_key(secrets: Secrets, token: str) -> ApiKey | None:
    for kind in ("nfk", "nfl") if token.startswith("nfk.") else ():
        if fields := _verify_fields(secrets, kind, kind + token[3:]):
            wallet_id, key_id, secret_id = fields
            return ApiKey(wallet_id, key_id, secret_id, kind == "nfl")
    return None


def compute_max_slots(initial_slot_count: int) -> int:
    """Return the `max_slots` with which a worker gets `initial_slot_count` answers at a time from its start."""
    return max(DEFAULT_MAX_SLOTS, 2 * initial_slot_count)


def sign_worker_credential(
    secrets: Secrets, worker_id: str, credential_id: str = "", max_slots: int = DEFAULT_MAX_SLOTS
) -> str:
    if max_slots != DEFAULT_MAX_SLOTS:
        return _sign_fields(secrets, "nfw", worker_id, "slots", str(max_slots), *filter(None, [credential_id]))
    return _sign_fields(secrets, "nfw", worker_id, *filter(None, [credential_id]))


def verify_worker_credential(secrets: Secrets, token: str) -> WorkerCredential | None:
    match _verify_fields(secrets, "nfw", token):
        case worker_id, secret_id:
            return WorkerCredential(worker_id, "", secret_id)
        case worker_id, credential_id, secret_id:
            return WorkerCredential(worker_id, credential_id, secret_id)
        case worker_id, "slots", max_slots, *credential_ids, secret_id:
            return WorkerCredential(worker_id, "".join(credential_ids), secret_id, int(max_slots))
    return None


def sign_invitation(secrets: Secrets, invitation_id: str) -> str:
    return _sign_fields(secrets, "nfi", invitation_id)


def verify_invitation(secrets: Secrets, token: str) -> str | None:
    """Return its id. One that a leaked secret has signed may be forged, and must not get a current credential."""
    match _verify_fields(secrets, "nfi", token):
        case invitation_id, secret_id if not secrets.is_signing_secret_leaked or _is_secret_current(secrets, secret_id):
            return invitation_id
    return None


def renew_worker_credential(secrets: Secrets, credential: WorkerCredential) -> str | None:
    """Return the same credential under the current signing secret, or None if it has that one or may be forged."""
    if secrets.is_signing_secret_leaked or not is_credential_old(secrets, credential):
        return None
    return sign_worker_credential(secrets, credential.worker_id, credential.credential_id, credential.max_slots)


def is_credential_old(secrets: Secrets, credential: WorkerCredential) -> bool:
    return not _is_secret_current(secrets, credential.secret_id)


def _is_secret_current(secrets: Secrets, secret_id: str) -> bool:
    return secret_id == compute_secret_id(secrets.signing_secrets[0])


def sign_resume_token(secrets: Secrets, api_key: ApiKey, receipt: str) -> str:
    grant = f"{compute_key_digest(api_key.wallet_id, api_key.key_id)}.{api_key.secret_id}"
    return f"{grant}.{_compute_signature(secrets.signing_secrets[0], f'resume.{receipt}.{grant}')}"


def verify_resume_token(secrets: Secrets, receipt: str, token: str) -> ResumeGrant | None:
    match _verify_fields(secrets, "resume", f"resume.{receipt}.{token}"):
        case signed_receipt, key_digest, key_secret_id, _ if signed_receipt == receipt:
            return ResumeGrant(key_digest, key_secret_id)
        case signed_receipt, _ if signed_receipt == receipt:
            return ResumeGrant("", "")  # The token of a stream of journal format 1 names no key.
    return None


def sign_origin_token(secrets: Secrets, origin: str) -> str:
    """Return the proof that `origin` is or was a router's. It is public, and replaces no credential."""
    return _compute_signature(secrets.signing_secrets[0], f"origin.{origin}")


def verify_origin_token(secrets: Secrets, origin: str, token: str) -> bool:
    return _contains_token((_compute_signature(key, f"origin.{origin}") for key in secrets.signing_secrets), token)


def compute_key_digest(wallet_id: str, key_id: str) -> str:
    return hashlib.blake2s(f"{wallet_id}.{key_id}".encode(), digest_size=8).hexdigest()


@functools.lru_cache(maxsize=16)
def compute_secret_id(secret: str) -> str:
    return _compute_signature(secret, "id")[:8]


def verify_admin_token(secrets: Secrets, token: str) -> bool:
    return _contains_token(secrets.admin_tokens, token)


def verify_management_token(secrets: Secrets, token: str) -> bool:
    return _contains_token(secrets.management_tokens, token)


def derive_metrics_token(admin_token: str) -> str:
    """Return a token that allows only /metrics, so that a scraper need not be able to drain routers."""
    return f"nfm.{_compute_signature(admin_token, 'metrics')}"


def verify_metrics_token(secrets: Secrets, token: str) -> bool:
    return _contains_token(map(derive_metrics_token, secrets.admin_tokens), token)


def _contains_token(expected_tokens: Iterable[str], token: str) -> bool:
    return token.isascii() and any(hmac.compare_digest(token, expected) for expected in expected_tokens)


def _sign_fields(secrets: Secrets, kind: str, *fields: str) -> str:
    for field in fields:
        if not IDENTIFIER_PATTERN.fullmatch(field):
            raise ValueError(f"id={field!r} must match {IDENTIFIER_PATTERN.pattern}")
    body = ".".join((kind, *fields))
    return f"{body}.{_compute_signature(secrets.signing_secrets[0], body)}"


def _verify_fields(secrets: Secrets, kind: str, token: str) -> list[str] | None:
    """Return the signed fields and then the id of the secret that signed them, or None if `token` is not valid."""
    body, _, signature = token.rpartition(".")
    token_kind, *fields = body.split(".")
    if token_kind == kind and token.isascii():
        for secret in secrets.signing_secrets:
            if hmac.compare_digest(signature, _compute_signature(secret, body)):
                return [*fields, compute_secret_id(secret)]
    return None


def _compute_signature(secret: str, body: str) -> str:
    mac = _build_keyed_mac(secret).copy()
    mac.update(body.encode())
    return mac.digest()[:20].hex()


@functools.lru_cache(maxsize=16)
def _build_keyed_mac(secret: str) -> hmac.HMAC:
    """Copying it skips OpenSSL's lookup of the algorithm. See journal/cpu-per-request.md."""
    return hmac.new(secret.encode(), digestmod=hashlib.sha256)
