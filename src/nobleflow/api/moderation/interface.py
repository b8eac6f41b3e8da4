"""What the handlers and the metrics need from the moderation client."""

import ssl
from collections.abc import Mapping
from typing import Protocol

from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.vocabulary import Vocabulary

OUTCOMES = ("allowed", "flagged", "failed", "overloaded")


class Moderator(Protocol):
    token: str
    timeout_seconds: float
    tls_context: ssl.SSLContext
    is_failing: bool
    """The last call that ended gave no verdict."""
    accepted_headers: dict[str, str]
    """The ids of the last call that got a verdict. The service may refuse other wallets, keys or models."""

    @property
    def outcome_counts(self) -> Mapping[str, int]: ...

    def get_vocabulary(self, model: str) -> Vocabulary: ...

    async def check_prompt(self, request: NewStream, text: str) -> None:
        """Raise RequestError unless the service allows `text`."""

    async def probe_service(self, headers: dict[str, str]) -> None:
        """Update `is_failing` with a call that has a fixed text. `headers` are another router's `accepted_headers`."""

    async def close(self) -> None: ...
