"""The file that tells a journal's directory from an empty one that has replaced it."""

import secrets
from pathlib import Path

from nobleflow.journal.consensus.boots import DISK_ID_BITS, UNKNOWN_DISK_ID, build_boot_id
from nobleflow.journal.storage.records import FILE_HEADER_BYTES, add_checksum, encode_file_header, remove_checksum
from nobleflow.network.files import replace_file

DISK_ID_NAME = "disk-id"


def create_boot_id(directory: Path) -> int:
    """Return a new boot id with the disk id of `directory`, which gets one if it is empty. Raises OSError."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    path = directory / DISK_ID_NAME
    # A crash during `replace_file` leaves a hidden file.
    if not any(directory.glob("[!.]*")):
        disk_id = 1 + secrets.randbelow((1 << DISK_ID_BITS) - 1)
        replace_file(path, encode_file_header() + add_checksum(disk_id.to_bytes(4, "little")))
    content = remove_checksum(path.read_bytes()[FILE_HEADER_BYTES:]) if path.exists() else None
    return build_boot_id(int.from_bytes(content, "little") if content else UNKNOWN_DISK_ID, secrets.randbits(63))
