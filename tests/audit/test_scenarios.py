"""Runs each directed scenario of the independent check. See audit/README.md."""

import re

import pytest

from audit.scenarios.runner import SCENARIO_TIMEOUT_SECONDS, find_scenarios
from tests.support.audit.scenarios import run_scenario

REAL_TIME_PREFIXES = (
    "floods.",
    "progress.",
    "admission.many_readers",
    "admission.streams_without_readers",
    "resources.references_to_large_prompt",
)
FLOOD_GROUP = pytest.mark.xdist_group("audit_floods")
"""A flood saturates several cores, so they run one after another."""
MAX_KNOWN_FLOOD_STALL_SECONDS = 2


def list_marks(name):
    return [pytest.mark.real_time] * name.startswith(REAL_TIME_PREFIXES) + [FLOOD_GROUP] * name.startswith("floods.")


def has_only_known_flood_stall(output):
    stall = re.search(r"^FAILED open streams: the stall .*'seconds': ([\d.]+)", output, re.MULTILINE)
    is_only_failure = output.count("FAILED") == 1 and "Traceback" not in output
    return bool(stall) and is_only_failure and float(stall[1]) < MAX_KNOWN_FLOOD_STALL_SECONDS


@pytest.mark.timeout(SCENARIO_TIMEOUT_SECONDS + 60)
@pytest.mark.parametrize("name", [pytest.param(name, marks=list_marks(name)) for name in find_scenarios()])
def test_scenario_meets_its_expectations(name, tmp_path):
    result = run_scenario(name, tmp_path)

    if name.startswith("floods.") and has_only_known_flood_stall(result.stdout):
        pytest.xfail("test-4: a flood stalls streams for too long during a router's startup")
    assert result.returncode == 0, result.stdout
