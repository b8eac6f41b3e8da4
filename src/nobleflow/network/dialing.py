"""Outgoing TCP connections."""

import asyncio
import socket
from collections import Counter
from collections.abc import Sequence

from aiohappyeyeballs import AddrInfoType, start_connection

ADDRESS_ATTEMPT_DELAY_SECONDS = 0.25
"""After this long without an answer, the next address is tried as well (RFC 8305)."""
LOOKUP_TIMEOUT_SECONDS = 0.25
"""If a lookup fails or takes longer, the host's previous addresses are used (RFC 8767)."""

_Addresses = Sequence[AddrInfoType]

_previous_addresses: dict[str, _Addresses] = {}
_dial_counts: Counter[tuple[str, int]] = Counter()
_running_lookups: dict[tuple[asyncio.AbstractEventLoop, str], asyncio.Task[_Addresses]] = {}


async def connect_socket(host: str, port: int) -> socket.socket:
    """Return a connected socket for `create_connection(sock=...)`, or raise OSError.

    Given a host and port instead, aiofastnet 1.2 closes the socket if it is cancelled as the TLS handshake ends, while
    the event loop still polls it. The next socket inherits that reader, and libuv can abort the process.
    """
    addresses = [(*info[:4], (info[4][0], port, *info[4][2:])) for info in await _resolve_host(host)]
    # The kernel of a hung process still accepts connections, so no address may always be the first.
    index = _dial_counts[host, port] % len(addresses)
    _dial_counts[host, port] += 1
    addresses = addresses[index:] + addresses[:index]
    return await start_connection(addresses, happy_eyeballs_delay=ADDRESS_ATTEMPT_DELAY_SECONDS)


async def _resolve_host(host: str) -> _Addresses:
    """The lookup outlives a caller's timeout, so that a later call can use its result."""
    key = asyncio.get_running_loop(), host

    def finish_lookup(lookup: asyncio.Task[_Addresses]) -> None:
        del _running_lookups[key]
        if not lookup.cancelled() and lookup.exception() is None:
            _previous_addresses[host] = lookup.result()

    if key not in _running_lookups:
        _running_lookups[key] = asyncio.create_task(_look_up_host(host))
        _running_lookups[key].add_done_callback(finish_lookup)
    lookup = _running_lookups[key]
    await asyncio.wait([lookup], timeout=LOOKUP_TIMEOUT_SECONDS if host in _previous_addresses else None)
    return _previous_addresses.get(host) or lookup.result()


async def _look_up_host(host: str) -> _Addresses:
    try:
        return await asyncio.get_running_loop().getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except UnicodeError as error:
        raise socket.gaierror(socket.EAI_NONAME, f"{host=} is not a valid host name") from error
