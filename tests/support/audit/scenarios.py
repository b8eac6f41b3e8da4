"""Set-up that the tests of the independent check share."""

import os
import subprocess
import sys

from audit.cluster import REPOSITORY
from audit.records import (
    MAIN_MODEL,
    Assignment,
    Fault,
    FaultRecord,
    FinalStream,
    HostRecord,
    Reading,
    Request,
    WorkerRecord,
)
from audit.safety_checker import Verdict
from audit.scenarios.runner import build_scenario_command
from audit.timing_checker import TimingChecker
from nobleflow.localcluster import PrivilegeError

RECEIPT = "nf_1"


def build_worker(worker_id="worker", epoch=1, start_offset=0, token_times=()):
    assignment = Assignment(RECEIPT, worker_id, [0, 0, 50], epoch, start_offset, 0, 90, list(token_times))
    return WorkerRecord(worker_id, MAIN_MODEL, True, assignments=[assignment])


def build_checker(worker, fault_targets):
    """The worker is connected to the host `own`, and the faults last from 100 to 120."""
    worker.connections = [(0, "ws://other:8401"), (50, "ws://own:8401")]
    faults = [Fault(kind, f"router-{host}", host, "intact", 100, 120) for kind, host in fault_targets]
    return TimingChecker([HostRecord(30, workers=[worker])], FaultRecord(faults), Verdict())


def build_replaced_stream(cause, behavior="read", close_time=130):
    """The reader is connected to the host `own`, and the second assignment is at 110."""
    reading = Reading("create", "http://own:8400", 0, 90, close_time=close_time, status=200)
    request = Request("wallet", MAIN_MODEL, [0, 0, 50], 50, behavior, None, RECEIPT, [reading], end_time=130)
    assignments = [
        {"epoch": 1, "start_offset": 0, "cause": None, "worker_id": "worker", "assigned_at": 90},
        {"epoch": 2, "start_offset": 1, "cause": cause, "worker_id": "successor", "assigned_at": 110},
    ]
    return request, FinalStream(Reading("final", "", 0, 200), {"assignments": assignments})


def run_scenario(name, tmp_path):
    if os.geteuid():
        raise PrivilegeError("a scenario's namespaces need root")
    command = build_scenario_command(name, tmp_path)

    result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    for log_file in sorted(tmp_path.glob("*.log")):
        print(f"--- {log_file}", *log_file.read_text(errors="replace").splitlines()[-15:], sep="\n", file=sys.stderr)
    return result
