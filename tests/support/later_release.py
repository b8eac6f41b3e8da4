"""A later release: its peer frames with added fields, columns and types of message, and its source."""

import shutil
from pathlib import Path

import msgspec
import numpy as np

import nobleflow
from nobleflow.cluster.messages import Heartbeats
from nobleflow.router.runtime.peer_frames import CoreBatch

ADDED_VALUE = {"added": [1, b"2"]}
UNKNOWN_MESSAGE = ["of_a_later_release", ADDED_VALUE]
UNKNOWN_FRAME = msgspec.msgpack.encode(UNKNOWN_MESSAGE)

ADDED_RECORD_EVENT = "added record applied"
ADDED_MIGRATIONS = [
    "CREATE TABLE added (value integer PRIMARY KEY); INSERT INTO added VALUES (1);",
    "-- min_cluster_version=2\nALTER TABLE added ADD weight integer NOT NULL DEFAULT 7;",
]
ADDED_SOURCE = {
    "protocol/versions.py": "SUPPORTED_VERSIONS = VersionRange(1, 2)",
    "streams/records.py": """
class Added(StreamRecord, tag=100):
    min_cluster_version = 2

decode_records = msgspec.msgpack.Decoder(list[Record | Added]).decode
""",
    "streams/state.py": f"""
import logging
from nobleflow.streams.records import Added

_APPLY_FUNCTIONS[Added] = lambda *_: logging.getLogger(__name__).info({ADDED_RECORD_EVENT!r})
""",
    "router/runtime/process.py": """
from nobleflow.streams import records
from nobleflow.streams.segments import table

def load_cluster_version(directory, load=load_cluster_version):
    cluster_version = load(directory)

    def encode_records(entry):
        has_added = cluster_version.allows_type(records.Added) and records.Open in map(type, entry)
        return records.encode_records(entry + [records.Added(0)] * has_added)

    table.encode_records = encode_records
    return cluster_version
""",
}
"""Appended to each module. At cluster version 2, every OPEN is followed by a record that would stop release 0.5.0."""


def build_later_source(directory):
    """Copy the package to `directory`, with a new record and two migrations. Return the entry for PYTHONPATH."""
    package = shutil.copytree(Path(nobleflow.__file__).parent, directory / "nobleflow")
    for name, source in ADDED_SOURCE.items():
        (package / name).write_text(f"{(package / name).read_text()}\n{source}\n")
    add_migrations(package / "ledger/migrations")
    return directory


def add_migrations(directory):
    for dialect_directory in directory.iterdir():
        for number, script in enumerate(ADDED_MIGRATIONS, len(list(dialect_directory.iterdir())) + 1):
            (dialect_directory / f"{number:04}_added.sql").write_text(script)


def encode_extended_frame(frame):
    if isinstance(frame, CoreBatch):
        frame = CoreBatch([item for message in frame.messages for item in (UNKNOWN_MESSAGE, message)])
    return msgspec.msgpack.encode(_extend_value(frame))


def _extend_value(value):
    if isinstance(value, list | tuple):
        return [_extend_value(item) for item in value]
    if isinstance(value, dict):
        return {key: _extend_value(item) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    fields = _extend_value(dict(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)))
    if isinstance(value, Heartbeats):
        fields["loads"] = {key: _add_column(data, len(value.versions) // 8) for key, data in value.loads.items()}
    config = value.__struct_config__
    fields = {**({config.tag_field: config.tag} if config.tag else {}), **fields, "added_field": ADDED_VALUE}
    return list(fields.values()) if config.array_like else fields


def _add_column(data, row_count):
    return np.pad(np.frombuffer(data, "<f4").reshape(row_count, -1), ((0, 0), (0, 1)), constant_values=7).tobytes()
