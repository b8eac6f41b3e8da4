"""Divides a sweep over seeds between `make check`, which runs its first cases, and `make test`, which runs all."""

import pytest


def build_sweep(cases, quick_count, format_id=str):
    """Return a pytest parameter for each case, with the mark `more_seeds` after the first `quick_count`."""
    return [
        pytest.param(case, id=format_id(case), marks=[] if index < quick_count else [pytest.mark.more_seeds])
        for index, case in enumerate(cases)
    ]
