"""OpenAI's rate-limit headers, from the key's account as the ledger has returned it."""

from math import ceil

from nobleflow.protocol.keys import NO_LIMITS, KeyAccount

RATE_LIMIT_HEADERS = [
    f"X-RateLimit-{name}-{unit}" for unit in ("Requests", "Tokens") for name in ("Limit", "Remaining", "Reset")
]


def build_rate_limit_headers(key: KeyAccount) -> dict[str, str]:
    limits = key.limits or NO_LIMITS
    headers: dict[str, str] = {}
    if limit := limits.requests_per_minute:
        headers |= _describe_bucket("Requests", limit, key.used_requests, key.compute_request_wait(limit))
    if limit := limits.tokens_per_minute:
        level = key.used_tokens + key.held_token_count
        headers |= _describe_bucket("Tokens", limit, level, key.compute_token_wait(limit))
    return headers


def _describe_bucket(unit: str, limit: int, level: float, reset_seconds: float) -> dict[str, str]:
    return {
        f"X-RateLimit-Limit-{unit}": str(limit),
        f"X-RateLimit-Remaining-{unit}": str(max(int(limit - level), 0)),
        f"X-RateLimit-Reset-{unit}": f"{ceil(reset_seconds)}s"
        if reset_seconds >= 1
        else f"{reset_seconds * 1000:.0f}ms",
    }
