"""Links to other router processes: opened on demand, addressed by process id, and closed when too many are idle.

A process sends only on links that it opened, and only the opener closes an idle link. Any other close therefore
means that the peer is gone.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, Protocol, TypeVar

import msgspec

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.cluster.messages import MemberRecord
from nobleflow.network.errors import ConfigError
from nobleflow.network.link import Link, LinkOptions, connect_link, serve_links
from nobleflow.protocol.identifiers import ProcessId

PEER_SERVICE = "peer/5"
"""Changing it rules out a rolling upgrade. docs/versions.md says what a release may change instead."""
IDLE_TIMEOUT_SECONDS = 10.0
KEPT_LINK_COUNT = 128
"""Handshakes would delay a takeover, which needs most peers at once. See journal/failover-under-load.md."""
RECONNECT_DELAY_SECONDS = 0.1

Frame = TypeVar("Frame")

logger = logging.getLogger(__name__)


class LinkHello(msgspec.Struct, array_like=True):
    """The first frame of a link. The only frame in the other direction is the reason for a refusal."""

    sender: MemberRecord
    receiver_id: ProcessId | None
    """Guards against an address that now belongs to another process. None in an introduction."""


_decode_hello = msgspec.msgpack.Decoder(LinkHello).decode


class InvalidFrameError(Exception):
    """Costs the sender its link. Any other exception from a frame is a defect of this process."""


def decode_frame(decode: Callable[[bytes], Frame], payload: bytes) -> Frame:
    try:
        return decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidFrameError(str(error)) from error


class PeerObserver(Protocol):
    def receive_frame(self, sender: ProcessId, payload: bytes) -> None:
        """Raise InvalidFrameError if `payload` is invalid."""

    def handle_link_reset(self, process_id: ProcessId) -> None: ...


class PeerNetwork:
    def __init__(
        self,
        *,
        process_id: ProcessId,
        membership: Membership,
        observer: PeerObserver,
        server_options: LinkOptions,
        client_options: LinkOptions,
    ) -> None:
        self.process_id = process_id
        self.membership = membership
        self.observer = observer
        self._server_options = server_options
        self._client_options = client_options
        self._outbound_links: dict[tuple[ProcessId, int, str], _OutboundLink] = {}
        """By boot and address too, because the kernel of a hung boot keeps its link open."""
        self._introduction_addresses: set[str] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    async def start_server(self, host: str, port: int) -> asyncio.Server:
        return await serve_links(host, port, self._server_options, lambda link: _InboundLink(self, link))

    def send_frame(self, process_id: ProcessId, payload: bytes) -> None:
        """Send `payload` in order, at most once. It is dropped if the process is unknown or unreachable."""
        if (peer := self.membership.get_peer(process_id)) is None:
            return
        if (outbound := self._outbound_links.get(key := _get_link_key(peer.info))) is None:
            outbound = self._outbound_links[key] = _OutboundLink(self, process_id, self._client_options)
            self._start_task(self._maintain_link(peer.info, outbound))
        outbound.send_frame(payload)

    def introduce_to(self, address: str) -> None:
        if address not in self._introduction_addresses:
            self._introduction_addresses.add(address)
            self._start_task(self._send_introduction(address))

    def get_link_count(self) -> int:
        return len(self._outbound_links)

    async def _maintain_link(self, info: ProcessInfo, outbound: "_OutboundLink") -> None:
        key = _get_link_key(info)

        def report_reset() -> None:
            if self._is_present_boot(info):
                self.observer.handle_link_reset(info.process_id)

        outbound.report_reset = report_reset
        with suppress(OSError, ConfigError):
            await outbound.connect(info.peer_address)
            while not await outbound.wait_for_close(IDLE_TIMEOUT_SECONDS):
                if not (outbound.was_used or self._should_keep_link(info)):
                    del self._outbound_links[key]
                    outbound.report_reset = None
                    outbound.close()
                    return
                outbound.was_used = False
        outbound.close()
        asyncio.get_running_loop().call_soon(outbound.handle_close)  # The link may never have opened.
        # Frames are dropped during the delay, which limits the rate of attempts.
        await asyncio.sleep(RECONNECT_DELAY_SECONDS)
        del self._outbound_links[key]

    def _is_present_boot(self, info: ProcessInfo) -> bool:
        peer = self.membership.get_peer(info.process_id)
        return peer is not None and peer.info.boot_id == info.boot_id

    def _should_keep_link(self, info: ProcessInfo) -> bool:
        """The link to a boot that has lost power would look open until its next frame."""
        peer = self.membership.get_peer(info.process_id)
        is_running = peer is not None and peer.is_alive and peer.info.boot_id == info.boot_id
        return is_running and len(self._outbound_links) <= KEPT_LINK_COUNT

    async def _send_introduction(self, address: str) -> None:
        outbound = _OutboundLink(self, None, self._client_options)
        try:
            await outbound.connect(address)
            await outbound.wait_for_close(IDLE_TIMEOUT_SECONDS)
        except (ConnectionRefusedError, TimeoutError):
            pass
        except (OSError, ConfigError) as error:
            outbound.refusal = str(error)
        outbound.close()
        if outbound.refusal:
            logger.warning("cannot join peer", extra={"peer_address": address, "reason": outbound.refusal})
            await asyncio.sleep(1.0)
        self._introduction_addresses.remove(address)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


def _get_link_key(info: ProcessInfo) -> tuple[ProcessId, int, str]:
    return info.process_id, info.boot_id, info.peer_address


class _OutboundLink:
    def __init__(self, network: PeerNetwork, receiver_id: ProcessId | None, options: LinkOptions) -> None:
        self.was_used = False
        self.refusal = ""
        self.report_reset: Callable[[], None] | None = None
        self._network = network
        self._receiver_id = receiver_id
        self._options = options
        self._link: Link | None = None
        self._pending_frames: list[bytes] = []
        self._pending_byte_count = 0
        self._closed = asyncio.Event()

    async def connect(self, address: str) -> None:
        self._link = await connect_link(address, self._options, lambda _: self)
        hello = LinkHello(self._network.membership.get_own_record(), self._receiver_id)
        for frame in (msgspec.msgpack.encode(hello), *self._pending_frames):
            self._link.send_frame(frame)
        self._pending_frames.clear()

    def send_frame(self, payload: bytes) -> None:
        self.was_used = True
        if self._link is not None:
            self._link.send_frame(payload)
        elif self._pending_byte_count < self._options.max_write_buffer_bytes:
            self._pending_frames.append(payload)
            self._pending_byte_count += len(payload)

    async def wait_for_close(self, timeout_seconds: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._closed.wait()
        return self._closed.is_set()

    def close(self) -> None:
        if self._link is not None:
            self._link.close()

    def receive_frame(self, payload: bytes) -> None:
        self.refusal = payload.decode(errors="replace")

    def handle_close(self) -> None:
        """The task that waits for this would report it two passes of the event loop later, and delay an election."""
        self._closed.set()
        report_reset, self.report_reset = self.report_reset, None
        if report_reset:
            report_reset()


class _InboundLink:
    def __init__(self, network: PeerNetwork, link: Link) -> None:
        self._network = network
        self._link = link
        self._sender: ProcessId | None = None

    def receive_frame(self, payload: bytes) -> None:
        try:
            if self._sender is None:
                self._receive_hello(decode_frame(_decode_hello, payload))
            else:
                self._network.observer.receive_frame(self._sender, payload)
        except InvalidFrameError as error:
            self._link.abort(f"invalid frame: {error}")

    def _receive_hello(self, hello: LinkHello) -> None:
        refusal = self._network.membership.admit_member(hello.sender, is_introduction=hello.receiver_id is None)
        if refusal is None and hello.receiver_id == self._network.process_id:
            self._sender = hello.sender.info.process_id
            self._link.close_first_at_exit()
            return
        if refusal is not None:
            self._link.send_frame(refusal.encode())
        self._link.close()

    def handle_close(self) -> None:
        pass
