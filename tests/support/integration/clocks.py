"""Gives the nodes that a test starts another wall clock."""

from pathlib import Path

import pytest

CLOCK_MODULE = """
import time
get_real_time = time.time
time.time = lambda: get_real_time() + {offset_seconds}
"""


def set_clock_offset(offset_seconds: float, directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """It applies to the nodes that start from now on."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(CLOCK_MODULE.format(offset_seconds=offset_seconds))
    monkeypatch.setenv("PYTHONPATH", str(directory))
