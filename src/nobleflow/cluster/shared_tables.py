"""Keeps small tables equal in all processes, also across restarts and partitions. See journal/shared-limits.md.

A process sends each changed entry to its neighbors, which pass it on if it changes their table too. It sends all
entries to each new neighbor, and periodically to one of them, which repairs lost messages.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, ClassVar, Generic, TypeVar

from msgspec import msgpack

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.versions import ClusterVersion

SEND_INTERVAL_SECONDS = 0.1
REPAIR_INTERVAL_SECONDS = 30.0
MIN_REMAINING_SECONDS = 10.0
"""An entry that expires sooner is not merged. Its copies expire at slightly different times, and would revive it."""
_MAX_ENTRIES_PER_MESSAGE = 256

Entry = TypeVar("Entry")


class SharedEntries(RelayMessage, tag="shared_entries"):
    min_cluster_version: ClassVar[int] = 3

    table_name: str
    entries: bytes
    """A MessagePack map."""


class SharedTable(Generic[Entry]):
    """Has only the keys. The table's owner stores the entries."""

    def __init__(
        self,
        name: str,
        entry_type: type[Entry],
        export_entry: Callable[[str, float], Entry | None],
        merge_entry: Callable[[str, Entry, float], bool],
        *,
        is_stored: bool = True,
    ) -> None:
        """Both functions get the time. `export_entry` returns None for an entry that has ended, and may remove it.

        `merge_entry` returns whether the entry was news, which an equal entry then must not be again. For a
        stored entry, it gets the earlier time at which that was exported.
        """
        self.name, self.is_stored = name, is_stored
        self.has_unsaved_change = False
        self._decode_entries = msgpack.Decoder(dict[str, entry_type]).decode  # type: ignore[valid-type]
        self._export_entry, self._merge_entry = export_entry, merge_entry
        self.keys: dict[str, None] = {}
        self.changed_keys: dict[str, None] = {}

    def publish_key(self, key: str) -> None:
        self.keys[key] = self.changed_keys[key] = None
        self.has_unsaved_change = self.is_stored

    def merge_entries(self, message: SharedEntries, now: float) -> None:
        for key, entry in self._decode_entries(message.entries).items():
            if self._merge_entry(key, entry, now):
                self.publish_key(key)

    def build_message(self, keys: Iterable[str], now: float) -> SharedEntries | None:
        entries = {}
        for key in filter(self.keys.__contains__, keys):
            if (entry := self._export_entry(key, now)) is None:
                del self.keys[key]
            else:
                entries[key] = entry
        return SharedEntries(self.name, msgpack.encode(entries)) if entries else None


class SharedTables:
    def __init__(self, outbox: Outbox, membership: MembershipView, cluster_version: ClusterVersion) -> None:
        self._outbox = outbox
        self._membership = membership
        self._cluster_version = cluster_version
        self._tables: dict[str, SharedTable[Any]] = {}
        self._neighbor_boots: list[tuple[ProcessId, int]] = []
        self._waiting_ids: set[ProcessId] = set()
        """The neighbors that get all entries in the next transfer."""
        self._receiver_ids: list[ProcessId] = []
        self._pages: list[tuple[SharedTable[Any], list[str]]] = []
        """The keys that the present transfer has still to send."""
        self._send_time = self._repair_time = 0.0
        self._repair_count = 0

    def add_table(self, table: SharedTable[Any]) -> None:
        self._tables[table.name] = table

    def receive_entries(self, message: SharedEntries, now: float) -> None:
        if table := self._tables.get(message.table_name):
            table.merge_entries(message, now)

    def has_unsaved_change(self) -> bool:
        return any(table.has_unsaved_change for table in self._tables.values())

    def export_stored_tables(self, now: float) -> Iterator[SharedEntries]:
        for table in [table for table in self._tables.values() if table.is_stored]:
            table.has_unsaved_change, keys = False, list(table.keys)
            for index in range(0, len(keys), _MAX_ENTRIES_PER_MESSAGE):
                if message := table.build_message(keys[index : index + _MAX_ENTRIES_PER_MESSAGE], now):
                    yield message

    def check_timeouts(self, now: float) -> None:
        if now < self._send_time:
            return
        self._send_time = now + SEND_INTERVAL_SECONDS
        neighbors = self._membership.list_neighbors() if self._cluster_version.allows_type(SharedEntries) else ()
        boots = [(peer.info.process_id, peer.info.boot_id) for peer in neighbors]
        self._waiting_ids.update(boot[0] for boot in boots if boot not in self._neighbor_boots)
        self._neighbor_boots = boots
        for table in self._tables.values():
            self.send_changes(table, now)
        self._continue_transfer(now)

    def send_changes(self, table: SharedTable[Any], now: float) -> None:
        keys = list(islice(table.changed_keys, _MAX_ENTRIES_PER_MESSAGE))
        for key in keys:
            del table.changed_keys[key]
        self._send_entries(table, keys, [process_id for process_id, _ in self._neighbor_boots], now)

    def _continue_transfer(self, now: float) -> None:
        """A transfer without a receiver still removes the entries that have ended."""
        if not self._pages and (self._waiting_ids or now >= self._repair_time):
            if not self._waiting_ids and self._neighbor_boots:
                self._repair_count += 1
                self._waiting_ids.add(self._neighbor_boots[self._repair_count % len(self._neighbor_boots)][0])
            self._repair_time = now + REPAIR_INTERVAL_SECONDS
            self._receiver_ids, self._waiting_ids = sorted(self._waiting_ids), set()
            self._pages = [(table, list(table.keys)) for table in self._tables.values()]
        for table, keys in self._pages:
            self._send_entries(table, keys[-_MAX_ENTRIES_PER_MESSAGE:], self._receiver_ids, now)
            del keys[-_MAX_ENTRIES_PER_MESSAGE:]
        self._pages = [(table, keys) for table, keys in self._pages if keys]

    def _send_entries(self, table: SharedTable[Any], keys: list[str], process_ids: list[ProcessId], now: float) -> None:
        if message := table.build_message(keys, now):
            for process_id in process_ids:
                self._outbox.send(process_id, message)
