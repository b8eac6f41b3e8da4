"""Keeps a broken set-up from counting as the expected failure of a test."""

import contextlib

import pytest


@contextlib.contextmanager
def check_setup():
    """Convert an AssertionError, as from a timeout of `run_until`, to `pytest.fail`, which `xfail` does not accept."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"the set-up failed: {error}")
