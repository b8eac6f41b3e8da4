"""A later release: its peer frames with added fields, columns and types of message, and its source."""

import shutil
from pathlib import Path

import msgspec
import numpy as np

import nobleflow
from nobleflow.cluster.messages import Heartbeats
from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from nobleflow.router.runtime.peer_frames import CoreBatch

LATER_VERSIONS = SUPPORTED_VERSIONS._replace(newest=SUPPORTED_VERSIONS.newest + 1)
ADDED_VALUE = {"added": [1, b"2"]}
UNKNOWN_MESSAGE = ["of_a_later_release", ADDED_VALUE]
UNKNOWN_FRAME = msgspec.msgpack.encode(UNKNOWN_MESSAGE)

ADDED_MIGRATIONS = [
    "CREATE TABLE added (value integer PRIMARY KEY); INSERT INTO added VALUES (1);",
    f"-- min_cluster_version={LATER_VERSIONS.newest}\nALTER TABLE added ADD weight integer NOT NULL DEFAULT 7;",
]


def build_later_source(directory):
    """Copy the package to `directory`, with a later version and two migrations. Return the entry for PYTHONPATH."""
    package = shutil.copytree(Path(nobleflow.__file__).parent, directory / "nobleflow")
    with (package / "protocol/versions.py").open("a") as file:
        file.write(f"SUPPORTED_VERSIONS = {LATER_VERSIONS!r}\n")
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
