"""The frames between router processes, encoded so that processes of different releases can form one cluster.

A release may add a type of message, a field with a default at the end of a message, or a value to an enumeration. A
receiver ignores fields that it does not know, and drops a message that it cannot decode as if it had been lost. Any
other change, such as that of a batch's binary layout, needs a new type of message. docs/versions.md says which of these
must wait for the cluster version.
"""

import logging
from collections.abc import Callable
from functools import lru_cache

import msgspec

from nobleflow.cluster.messages import MembershipMessage
from nobleflow.router.admin.peer_calls import PeerCall, PeerReply
from nobleflow.router.core.router_core import PeerMessage

logger = logging.getLogger(__name__)


class CoreBatch(msgspec.Struct, array_like=True, gc=False, tag="core"):
    messages: list[PeerMessage]


class _UndecodedBatch(msgspec.Struct, array_like=True, tag="core"):
    messages: list[msgspec.Raw]


class _Tagged(msgspec.Struct, array_like=True):
    """What every frame and every message begins with."""

    tag: str


PeerFrame = CoreBatch | MembershipMessage | PeerCall | PeerReply

encode_peer_frame = msgspec.msgpack.Encoder().encode
_decode_frame: Callable[[bytes], PeerFrame] = msgspec.msgpack.Decoder(PeerFrame).decode
_decode_message = msgspec.msgpack.Decoder(PeerMessage).decode
_decode_tagged = msgspec.msgpack.Decoder(_Tagged).decode


def decode_peer_frame(payload: bytes) -> PeerFrame:
    """Return what this release understands of `payload`, which may be an empty batch, or raise DecodeError."""
    try:
        return _decode_frame(payload)
    except msgspec.ValidationError as error:
        if (tag := _decode_tagged(payload).tag) != CoreBatch.__struct_config__.tag:
            _warn_once(tag, str(error))
            return CoreBatch([])
    batch = CoreBatch([])
    for message in msgspec.msgpack.decode(payload, type=_UndecodedBatch).messages:
        try:
            batch.messages.append(_decode_message(message))
        except msgspec.ValidationError as error:
            _warn_once(_decode_tagged(message).tag, str(error))
    return batch


@lru_cache(maxsize=256)
def _warn_once(tag: str, reason: str) -> None:
    logger.warning("peer message ignored; it may be of a later release", extra={"tag": tag, "reason": reason})
