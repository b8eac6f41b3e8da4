"""Finds the segments of which no running process has a copy, and the tombstones that too few routers have."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct

from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.journal.deletion.tombstones import SerialSet, build_serial_set
from nobleflow.journal.journal import Journal
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId


class Inventory(Struct, tag=True):
    known_serials: SerialSet
    """The segments that have committed an entry anywhere in the cluster."""
    stored_serials: SerialSet
    """Those of which this process has a copy or the tombstone."""


class InventoryFaults(NamedTuple):
    missing_serials: SerialSet
    degraded_count: int
    min_copy_count: int


def describe_inventory(journal: Journal, serials: SerialSet) -> Inventory:
    tombstones = journal.get_tombstones()
    copies = build_serial_set(journal.list_open_segments() + journal.list_closed_segments())
    return Inventory((journal.get_retained_serials() | tombstones) & serials, (copies | tombstones) & serials)


def list_deficits(serials: SerialSet, inventories: Mapping[ProcessId, Inventory]) -> list[SerialSet]:
    """Return those of `serials` that fewer than one, two and three routers store."""
    serials_by_router: dict[int, SerialSet] = {}
    for process_id, inventory in inventories.items():
        stored_serials = serials_by_router.setdefault(process_id // MAX_PROCESSES_PER_ROUTER, SerialSet())
        stored_serials.add_ranges(inventory.stored_serials.ranges)
    deficits = [serials] * REPLICA_COUNT
    for stored_serials in serials_by_router.values():
        pairs = zip([SerialSet(), *deficits], deficits, strict=False)
        deficits = [previous | (deficit - stored_serials) for previous, deficit in pairs]
    return deficits


def find_inventory_faults(serials: SerialSet, inventories: Mapping[ProcessId, Inventory]) -> InventoryFaults:
    deficits = list_deficits(serials, inventories)
    return InventoryFaults(deficits[0], deficits[-1].count_segments(), sum(not item.ranges for item in deficits))
