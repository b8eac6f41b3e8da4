"""Runs each directed scenario of the independent check. See audit/README.md."""

import os
import subprocess
import sys

import pytest

from audit.cluster import REPOSITORY
from audit.local import build_isolated_command
from audit.scenarios.runner import SCENARIO_TIMEOUT_SECONDS, find_scenarios
from nobleflow.localcluster import PrivilegeError


@pytest.mark.timeout(SCENARIO_TIMEOUT_SECONDS + 60)
@pytest.mark.parametrize("name", find_scenarios())
def test_scenario_meets_its_expectations(name, tmp_path):
    if os.geteuid():
        raise PrivilegeError("a scenario's namespaces need root")
    command = build_isolated_command(["scenarios", name, "--output-directory", str(tmp_path)])

    result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    for log_file in sorted(tmp_path.glob("*.log")):
        print(f"--- {log_file}", *log_file.read_text(errors="replace").splitlines()[-15:], sep="\n", file=sys.stderr)
    assert result.returncode == 0, result.stdout
