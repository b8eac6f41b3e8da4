"""Reads the disk, and decides which of its logs belong to segments that are still open here."""

from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.consensus.segment_log import UNKNOWN_BOOT_IDS, SegmentLog
from nobleflow.journal.consensus.terms import get_first_term
from nobleflow.journal.consensus.voter_configuration import list_holders
from nobleflow.journal.old_formats import convert_catalog
from nobleflow.journal.storage.catalog import CATALOG_NAME, Catalog, decode_catalog
from nobleflow.journal.storage.records import STATE_RECORD_KIND, Record
from nobleflow.journal.storage.snapshot import SNAPSHOT_SUFFIX, Snapshot, decode_snapshot
from nobleflow.journal.storage.write_ahead_log import WriteAheadLog
from nobleflow.protocol.identifiers import ProcessId, SegmentId


class ForeignDataError(ValueError):
    """The directory belongs to another process id."""


def read_catalog(storage: MonitoredStorage, files: dict[str, int]) -> Catalog:
    if CATALOG_NAME in files:
        if (catalog := decode_catalog(storage.read_file(CATALOG_NAME, 0, files[CATALOG_NAME]))) is not None:
            convert_catalog(catalog)
            return catalog
        storage.record_corruption(CATALOG_NAME, 0)
    return Catalog()


def read_snapshots(storage: MonitoredStorage, files: dict[str, int]) -> list[tuple[Snapshot, list[bytes]]]:
    """Return the intact snapshots with their parts."""
    snapshots = []
    for name, size_bytes in sorted(files.items()):
        if name.endswith(SNAPSHOT_SUFFIX):
            if snapshot := decode_snapshot(name, storage.read_file(name, 0, size_bytes)):
                snapshots.append(snapshot)
            else:
                storage.record_corruption(name, 0)
    return snapshots


def restore_logs(
    write_ahead_log: WriteAheadLog, snapshots: list[Snapshot], catalog: Catalog, process_id: ProcessId
) -> list[SegmentLog]:
    """Return the logs of the open segments, newest first, and release the others."""
    logs: dict[SegmentId, SegmentLog] = {}
    for snapshot in snapshots:
        log = logs[snapshot.segment_id] = SegmentLog(snapshot.segment_id, UNKNOWN_BOOT_IDS, write_ahead_log)
        log.restore_record(0, Record(STATE_RECORD_KIND, log.segment_id, snapshot.term, 0, 0, snapshot.state_record))
        log.adopt_prefix(snapshot.prefix)
    for position, record in write_ahead_log.scan_records():
        if record.segment_id not in logs:
            logs[record.segment_id] = SegmentLog(record.segment_id, UNKNOWN_BOOT_IDS, write_ahead_log)
        logs[record.segment_id].restore_record(position, record)
    for segment_id in catalog.markers:
        if process_id not in list_holders(segment_id, catalog.added_ids.get(segment_id, ())):
            raise _build_foreign_data_error(segment_id, process_id)
    open_logs = []
    for segment_id, log in sorted(logs.items(), reverse=True):
        departure = catalog.departures.get(segment_id)
        has_left = departure is not None and departure.generation > log.configuration.generation
        if has_left or segment_id in catalog.markers or segment_id in catalog.tombstones:
            write_ahead_log.release_segment(segment_id)
        elif log.term >= get_first_term(log.configuration.generation + 1):
            write_ahead_log.release_segment(segment_id)  # Corruption has taken the configuration of its last entries.
        elif process_id in log.configuration.member_ids:
            catalog.departures.pop(segment_id, None)
            open_logs.append(log)
        elif log.header_boot_ids == UNKNOWN_BOOT_IDS:
            write_ahead_log.release_segment(segment_id)  # An added member has lost its configuration to corruption.
        else:
            raise _build_foreign_data_error(segment_id, process_id)
    return open_logs


def _build_foreign_data_error(segment_id: SegmentId, process_id: ProcessId) -> ForeignDataError:
    return ForeignDataError(
        f"the data directory holds segment_id={segment_id.hex()}, which does not have {process_id=} as a member; "
        "was the router id changed?"
    )
