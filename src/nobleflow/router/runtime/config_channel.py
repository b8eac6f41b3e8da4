"""Carries each new configuration from the supervisor to its processes."""

import asyncio
import os
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from nobleflow.network.accepted_files import create_memory_file
from nobleflow.router.runtime.config_watcher import ConfigState

POLL_INTERVAL_SECONDS = 0.1
_LENGTH_BYTES = 4


class ConfigChannel:
    """A file in memory to which only the supervisor appends, so no process can block it or miss a change.

    A forked process inherits `state` together with the offset of the first record that `state` does not include.
    """

    def __init__(self, state: ConfigState) -> None:
        self.state = state
        self._descriptor = create_memory_file("configuration")
        self._offset = 0

    def publish_state(self, state: ConfigState) -> None:
        """A record has only the vocabularies that have changed."""
        changed = {name: item for name, item in state.vocabularies.items() if item != self.state.vocabularies.get(name)}
        record = msgspec.msgpack.encode(replace(state, vocabularies=changed))
        self._offset += os.pwrite(self._descriptor, len(record).to_bytes(_LENGTH_BYTES) + record, self._offset)
        self.state = state

    async def follow_states(self, apply_state: Callable[[ConfigState], Awaitable[None]]) -> None:
        """Apply each published state in order, until cancelled. `state` is the last one that was applied."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            while os.fstat(self._descriptor).st_size > self._offset and (
                state := await asyncio.to_thread(self._read_state)
            ):
                await apply_state(state)
                self.state = state

    def _read_state(self) -> ConfigState | None:
        """Return None while the record is incomplete."""
        size = int.from_bytes(os.pread(self._descriptor, _LENGTH_BYTES, self._offset))
        record = os.pread(self._descriptor, size, self._offset + _LENGTH_BYTES)
        if not record or len(record) < size:
            return None
        self._offset += _LENGTH_BYTES + size
        state = msgspec.msgpack.decode(record, type=ConfigState)
        vocabularies = self.state.vocabularies | state.vocabularies
        return replace(state, vocabularies={model.name: vocabularies[model.name] for model in state.config.models})
