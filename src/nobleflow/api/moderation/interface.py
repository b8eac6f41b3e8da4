"""What the handlers and the metrics need from the moderation client."""

from collections.abc import Mapping
from typing import Protocol

from nobleflow.protocol.streams import NewStream

OUTCOMES = ("allowed", "flagged", "failed", "overloaded")


class Moderator(Protocol):
    token: str
    timeout_seconds: float

    @property
    def outcome_counts(self) -> Mapping[str, int]: ...

    async def check_prompt(self, request: NewStream, max_text_bytes: int) -> None:
        """Raise RequestError unless the service allows the prompt."""

    async def close(self) -> None: ...
