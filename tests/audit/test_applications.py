"""A short run of the independent check's applications, in which only workers fail. See audit/README.md."""

import os
import subprocess
import sys

from audit.applications.records import RECORD_FILE_NAME, ApplicationRecord
from audit.cluster import REPOSITORY
from audit.promises import PROMISES
from audit.records import read_files, read_records
from audit.report import check_applications
from audit.safety_checker import Verdict
from nobleflow.localcluster import PrivilegeError

TIME_DEPENDENT_CHECKS = {"hidden_faults", "one_bill"}
"""On a starved machine an SDK can time out, which is an error without a fault, and can leave a lost answer charged."""


def test_sdks_behind_haproxy_get_exact_answers_and_charges(tmp_path):
    if os.geteuid():
        raise PrivilegeError("the cluster's namespaces need root")
    options = "--tls --applications --ledger sqlite --no-node-faults --load-processes 0 --duration 10 --record-only"
    command = [sys.executable, "-m", "audit", "local", "--seed", "1", "--commit", "", *options.split()]

    subprocess.run([*command, "--output-directory", tmp_path / "run"], cwd=REPOSITORY, check=True)

    [record], (_, faults) = read_files([tmp_path], RECORD_FILE_NAME, ApplicationRecord), read_records([tmp_path])
    verdict = check_applications(record, faults, Verdict())
    assert not {check: found for check, found in verdict.violations.items() if check not in TIME_DEPENDENT_CHECKS}
    assert not faults.failures
    assert verdict.checked_counts["sdk_answer"] and verdict.checked_counts["charge"]
    assert verdict.checked_counts.keys() <= set(" ".join(PROMISES.values()).split())
