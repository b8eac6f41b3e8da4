"""What a client learns from an event of either API."""

from typing import Literal, NamedTuple, Protocol

from msgspec import Struct


class Accepted(NamedTuple):
    receipt: str


class Tokens(NamedTuple):
    offset: int
    token_ids: list[int]


class End(NamedTuple):
    event: Literal["done", "interrupted"]
    reason: str
    token_count: int


class Failure(NamedTuple):
    """An HTTP error or an error event. It does not end the stream."""

    code: str
    router_urls: tuple[str, ...] = ()


Event = Accepted | Tokens | End | Failure


class EventDecoder(Protocol):
    def __call__(self, name: bytes, event_id: bytes | None, data: bytes, /) -> Event | None:
        """Raise ValueError or msgspec.DecodeError if the event is malformed."""


class ErrorDetail(Struct):
    code: str
    router_urls: tuple[str, ...] = ()


class ErrorDocument(Struct):
    error: ErrorDetail
    token_count: int = 0
