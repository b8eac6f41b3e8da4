"""Small files: those that people edit, and those that must never be seen half written."""

import contextlib
import json
import os
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path


def read_text_file(path: Path) -> str:
    """Read UTF-8, or UTF-16 as Windows PowerShell writes it, without a byte order mark. Raise OSError or ValueError."""
    content = path.read_bytes()
    return content.decode(json.detect_encoding(content))


def replace_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably, with mode 0600 and the owner of the replaced file."""
    _write_file(path, content, os.replace)


def create_file(path: Path, content: bytes) -> None:
    """As `replace_file`, but an existing file stays, also if two processes create it at once."""
    with contextlib.suppress(FileExistsError):
        _write_file(path, content, os.link)


def _write_file(path: Path, content: bytes, publish_file: Callable[[str, Path], None]) -> None:
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            if sys.platform != "win32" and path.exists():
                os.fchown(descriptor, path.stat().st_uid, -1)
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        publish_file(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    if sys.platform != "win32":  # Windows cannot open a directory.
        sync_path(path.parent)


def sync_path(path: Path) -> None:
    """Make the content of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
