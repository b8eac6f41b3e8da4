"""What a router assumes about its workers' prompt caches: where a conversation is, and whose jobs may share one."""

import zlib

import msgspec
from msgspec import Raw, Struct

from nobleflow.protocol.worker import has_token_id_prompt
from nobleflow.scheduling.messages import RequestSlot

MIN_AFFINITY_TOKENS = 256
"""A shorter prompt is prefilled so quickly that spreading the load matters more."""


class _Message(Struct, gc=False):
    role: str
    content: Raw


class _Conversation(Struct, gc=False):
    messages: list[_Message] = []


_decode_conversation = msgspec.msgpack.Decoder(_Conversation).decode


def compute_conversation_key(generation_request: bytes) -> int:
    """Hash what all turns of a conversation have in common: the messages up to the user's first. 0 is none."""
    if has_token_id_prompt(generation_request):
        return 0
    key = 0
    for message in _decode_conversation(generation_request).messages:
        key = zlib.crc32(message.content, key)
        if message.role == "user":
            break
    return key


class ConversationAffinity:
    """The worker and the receipt of each recent conversation's latest turn in one pool."""

    def __init__(self) -> None:
        self._turns: dict[tuple[str, int], tuple[str, str]] = {}

    def find_previous_turn(self, request: RequestSlot) -> tuple[str, str] | None:
        """Return its worker id and receipt. Another wallet's turn never counts, or the placement would reveal it."""
        is_long = request.context_token_count >= MIN_AFFINITY_TOKENS
        return self._turns.get((request.wallet_id, request.conversation_key)) if is_long else None

    def record_turn(self, request: RequestSlot, worker_id: str, slot_count: int) -> None:
        """Each of the pool's `slot_count` slots keeps one conversation."""
        if request.conversation_key:
            key = request.wallet_id, request.conversation_key
            self._turns.pop(key, None)
            self._turns[key] = worker_id, request.receipt
            while len(self._turns) > slot_count:
                del self._turns[next(iter(self._turns))]


class CacheScopes:
    """Gives one worker the same scope for a wallet's recent jobs.

    The scope is the receipt of the first of them, so it is unique and tells the worker nothing about the wallet.
    """

    __slots__ = ("_capacity", "_scopes")

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._scopes: dict[str, bytes] = {}

    def assign_scope(self, wallet_id: str, receipt: str) -> bytes:
        scope = self._scopes[wallet_id] = self._scopes.pop(wallet_id, receipt.encode())
        if len(self._scopes) > self._capacity:
            del self._scopes[next(iter(self._scopes))]
        return scope if wallet_id else b""
