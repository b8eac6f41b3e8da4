"""Signed API keys, worker credentials and resume tokens. A router verifies them without the ledger."""

import hashlib
import hmac
import re
import secrets
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

IDENTIFIER_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,63}")
"""Wallet, key, worker and router ids."""

SecretList = Annotated[list[Annotated[str, Meta(min_length=32)]], Meta(min_length=1)]
TokenList = Annotated[list[Annotated[str, Meta(min_length=32, pattern=r"\A[!-~][ -~]*[!-~]\Z")]], Meta(min_length=1)]
"""A token must survive an HTTP header unchanged."""


class Secrets(Struct, forbid_unknown_fields=True):
    """In each list the first secret is used and all are accepted, which allows rotation without downtime."""

    cluster_secrets: SecretList
    """Authenticate peer and ledger links."""
    signing_secrets: SecretList
    """Sign API keys, worker credentials and resume tokens."""
    admin_tokens: TokenList


class LedgerSecrets(Struct, forbid_unknown_fields=True):
    """Kept apart from `Secrets`, which every router has, because it grants PostgreSQL's superuser role."""

    ledger_secrets: SecretList
    """The authorities of mutual TLS between the replicated ledger nodes derive from these."""


class ApiKey(NamedTuple):
    wallet_id: str
    key_id: str


def generate_id(kind: str) -> str:
    return f"{kind}-{secrets.token_hex(8)}"


def generate_secret() -> str:
    return secrets.token_hex(32)


def generate_secrets() -> Secrets:
    return Secrets([generate_secret()], [generate_secret()], [generate_secret()])


def sign_api_key(secrets: Secrets, wallet_id: str, key_id: str) -> str:
    return _sign_fields(secrets, "nfk", wallet_id, key_id)


def verify_api_key(secrets: Secrets, token: str) -> ApiKey | None:
    fields = _verify_fields(secrets, "nfk", token)
    return ApiKey(*fields) if fields else None


def sign_worker_credential(secrets: Secrets, worker_id: str) -> str:
    return _sign_fields(secrets, "nfw", worker_id)


def verify_worker_credential(secrets: Secrets, token: str) -> str | None:
    """Return the worker id, or None if `token` is not a valid credential."""
    fields = _verify_fields(secrets, "nfw", token)
    return fields[0] if fields else None


def sign_resume_token(secrets: Secrets, receipt: str) -> str:
    return _compute_signature(secrets.signing_secrets[0], f"resume.{receipt}")


def verify_resume_token(secrets: Secrets, receipt: str, token: str) -> bool:
    return _verify_signature(secrets, f"resume.{receipt}", token)


def verify_admin_token(secrets: Secrets, token: str) -> bool:
    return token.isascii() and any(hmac.compare_digest(token, expected) for expected in secrets.admin_tokens)


def derive_metrics_token(admin_token: str) -> str:
    """Return a token that allows only /metrics, so that a scraper need not be able to drain routers."""
    return f"nfm.{_compute_signature(admin_token, 'metrics')}"


def verify_metrics_token(secrets: Secrets, token: str) -> bool:
    expected_tokens = map(derive_metrics_token, secrets.admin_tokens)
    return token.isascii() and any(hmac.compare_digest(token, expected) for expected in expected_tokens)


def _sign_fields(secrets: Secrets, kind: str, *fields: str) -> str:
    for field in fields:
        if not IDENTIFIER_PATTERN.fullmatch(field):
            raise ValueError(f"id={field!r} must match {IDENTIFIER_PATTERN.pattern}")
    body = ".".join((kind, *fields))
    return f"{body}.{_compute_signature(secrets.signing_secrets[0], body)}"


def _verify_fields(secrets: Secrets, kind: str, token: str) -> list[str] | None:
    body, _, signature = token.rpartition(".")
    token_kind, *fields = body.split(".")
    return fields if token_kind == kind and _verify_signature(secrets, body, signature) else None


def _verify_signature(secrets: Secrets, body: str, signature: str) -> bool:
    return (body + signature).isascii() and any(
        hmac.compare_digest(signature, _compute_signature(secret, body)) for secret in secrets.signing_secrets
    )


def _compute_signature(secret: str, body: str) -> str:
    return hmac.digest(secret.encode(), body.encode(), hashlib.sha256)[:20].hex()
