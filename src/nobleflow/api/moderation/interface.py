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

    @property
    def outcome_counts(self) -> Mapping[str, int]: ...

    def get_vocabulary(self, model: str) -> Vocabulary: ...

    async def check_prompt(self, request: NewStream, text: str) -> None:
        """Raise RequestError unless the service allows `text`."""

    async def probe_service(self) -> None:
        """Update `is_failing` with a call that has a fixed text."""

    async def close(self) -> None: ...
