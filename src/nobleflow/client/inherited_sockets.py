"""A forked process releases its parent's connections. While it holds one, the parent's close reaches no router."""

import contextlib
import os
import socket
import weakref
from collections.abc import Mapping
from typing import Any

import aiohttp

_CAN_FORK = hasattr(os, "fork")

_descriptors: weakref.WeakKeyDictionary[object, tuple[int, os.stat_result]] = weakref.WeakKeyDictionary()
"""By the object that owns a connection. The status tells it from a later file with the same descriptor."""


def create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """The `socket_factory` of aiohttp."""
    connection = socket.socket(*address[:3])
    _record_descriptor(connection, connection.fileno())
    return connection


async def trace_request(event_name: str, details: Mapping[str, Any]) -> None:
    """The `trace` extension of httpx."""
    if event_name.endswith(("connect_tcp.complete", "start_tls.complete")):
        stream = details["return_value"]
        _record_descriptor(stream, stream.get_extra_info("socket").fileno())


def _record_descriptor(owner: object, descriptor: int) -> None:
    if _CAN_FORK:
        with contextlib.suppress(OSError):  # It is closed already.
            _descriptors[owner] = descriptor, os.fstat(descriptor)


def _release_sockets() -> None:
    """Each descriptor stays allocated, because its owner may still close it."""
    for descriptor, status in list(_descriptors.values()):
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(descriptor), status):
                with socket.socket() as unconnected_socket:
                    os.dup2(unconnected_socket.fileno(), descriptor, inheritable=False)
    _descriptors.clear()


if _CAN_FORK:
    os.register_at_fork(after_in_child=_release_sockets)
