"""Stores a revocation list, so that a change writes only the newest entries."""

import threading
import zlib
from pathlib import Path
from typing import ClassVar

import msgspec

from nobleflow.network.files import replace_file
from nobleflow.protocol.revocations import RevocationEntry
from nobleflow.protocol.versions import ClusterVersion

MAX_HEAD_ENTRIES = 256


class _Head(msgspec.Struct):
    """The content of the main file if the earlier entries are in chunk files. Otherwise it is a plain list."""

    min_cluster_version: ClassVar[int] = 3

    chunk_count: int = 0
    chunk_checksum: int = 0
    """The CRC-32 of all chunk files in order. It exposes a chunk of another list."""
    entries: list[RevocationEntry] = []


_decode_main_file = msgspec.json.Decoder(list[RevocationEntry] | _Head).decode


class RevocationStore:
    def __init__(self, path: Path, cluster_version: ClusterVersion) -> None:
        self._path = path
        self._cluster_version = cluster_version
        self._head = _Head()
        self._chunk_entry_count = 0
        self._lock = threading.Lock()
        self.entry_count: int | None = None
        """None while the files are missing or damaged."""

    def load_entries(self) -> list[RevocationEntry]:
        """Return no entry unless all files are intact."""
        entries: list[RevocationEntry] = []
        try:
            content = _decode_main_file(zlib.decompress(self._path.read_bytes()))
            head, checksum = content if isinstance(content, _Head) else _Head(entries=content), 0
            for index in range(head.chunk_count):
                checksum = zlib.crc32(chunk := self._get_chunk_path(index).read_bytes(), checksum)
                entries += msgspec.json.decode(zlib.decompress(chunk), type=list[RevocationEntry])
        except (OSError, zlib.error, msgspec.DecodeError):
            return []
        if checksum != head.chunk_checksum:
            return []
        self._head, self._chunk_entry_count = head, len(entries)
        self.entry_count = len(entries) + len(head.entries)
        return entries + head.entries

    def store_entries(self, entries: list[RevocationEntry]) -> None:
        """`entries` begins with the stored ones, and may grow meanwhile. Blocks, and raises OSError."""
        with self._lock:
            head = msgspec.structs.replace(self._head, entries=entries[self._chunk_entry_count :])
            if len(head.entries) > MAX_HEAD_ENTRIES and self._cluster_version.allows_type(_Head):
                replace_file(self._get_chunk_path(head.chunk_count), chunk := _compress_json(head.entries))
                self._chunk_entry_count += len(head.entries)
                head = self._head = _Head(head.chunk_count + 1, zlib.crc32(chunk, head.chunk_checksum))
            replace_file(self._path, _compress_json(head if head.chunk_count else head.entries))
            self.entry_count = self._chunk_entry_count + len(head.entries)

    def _get_chunk_path(self, index: int) -> Path:
        return self._path.with_name(f"{self._path.name}.{index}")


def _compress_json(value: object) -> bytes:
    return zlib.compress(msgspec.json.encode(value))
