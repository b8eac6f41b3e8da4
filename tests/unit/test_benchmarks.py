"""No other test runs the benchmarks, so a rename in the product would break them unnoticed."""

import importlib
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
MODULES_WITH_EXTRA_DEPENDENCIES = {"journal_stores", "dynamo_endpoint", "dynamo_fleet", "dynamo_worker"}
MODULE_NAMES = [
    ".".join(path.relative_to(REPOSITORY).with_suffix("").parts)
    for path in sorted(REPOSITORY.glob("benchmarks/**/[!_]*.py"))
    if path.stem not in MODULES_WITH_EXTRA_DEPENDENCIES
]


@pytest.mark.parametrize("module_name", MODULE_NAMES)
def test_benchmark_module_imports_without_error(module_name):
    importlib.import_module(module_name)
