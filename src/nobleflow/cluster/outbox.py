"""Buffers messages by destination. A process addresses itself like any other, so logic is written once for both."""

from collections.abc import Callable

from msgspec import Struct

from nobleflow.protocol.identifiers import ProcessId


class RelayMessage(Struct, array_like=True, gc=False):
    """Messages may be lost, duplicated or reordered, so each one states a level and is repeated until it holds."""


class Outbox:
    def __init__(self, local_id: ProcessId, request_flush: Callable[[], None]) -> None:
        self.local_id = local_id
        self.request_flush = request_flush
        self._batches: dict[ProcessId, list[Struct]] = {}

    def send(self, process_id: ProcessId, message: Struct) -> None:
        batch = self._batches.get(process_id)
        if batch is None:
            self._batches[process_id] = [message]
            self.request_flush()
        else:
            batch.append(message)

    def take_local_messages(self) -> list[Struct] | None:
        return self._batches.pop(self.local_id, None)

    def take_batches(self) -> dict[ProcessId, list[Struct]]:
        batches, self._batches = self._batches, {}
        return batches
