"""A TCP proxy between the routers and the ledger that stops one step of a stream's billing, or limits all."""

import asyncio
import contextlib
from math import inf

import msgspec

OPERATION_TAGS = ("reserve", "settle", "withdraw_reservation", "find_idempotency_key", "get_wallets")


class LedgerProxy:
    def __init__(self, port: int) -> None:
        self.address = f"127.0.0.1:{port}"
        self.ledger_port: int | None = None
        self.has_held_frame = False
        self.operations_per_second = inf
        self.operation_count = 0
        self._rate_lock = asyncio.Lock()
        self._port = port
        self._held_tag: bytes | None = None
        self._release_event = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []

    async def start(self) -> None:
        self._server = await asyncio.start_server(self._accept_connection, "127.0.0.1", self._port)

    async def close(self) -> None:
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def hold_frames(self, tag: str) -> None:
        """Stall each connection, in one direction, from the first operation or result with `tag`."""
        self._held_tag = msgspec.msgpack.encode(tag)

    def pass_new_frames(self) -> None:
        """Connections that are stalled already stay so."""
        self._held_tag = None

    def release_frames(self) -> None:
        """Deliver the held frames late, even if their sender is dead."""
        self._release_event.set()

    def _accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._tasks.append(asyncio.create_task(self._serve_connection(reader, writer)))

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if self.ledger_port is None:
                return
            ledger_reader, ledger_writer = await asyncio.open_connection("127.0.0.1", self.ledger_port)
            await asyncio.gather(self._copy_data(reader, ledger_writer), self._copy_data(ledger_reader, writer))

    async def _copy_data(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if self._held_tag and self._held_tag in data:
                    self.has_held_frame = True
                    await self._release_event.wait()
                if operation_count := sum(data.count(msgspec.msgpack.encode(tag)) for tag in OPERATION_TAGS):
                    async with self._rate_lock:
                        await asyncio.sleep(operation_count / self.operations_per_second)
                    self.operation_count += operation_count
                writer.write(data)
