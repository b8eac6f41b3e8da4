"""Kills a real router under load, and prints when its streams passed each step of their recovery.

    python -m benchmarks.takeover_trace [--python PATH] --routers 16 --scale 0.18 --server-cpus 0-15

Other options go to `nobleflow bench`. `--python` selects another installation. The last percentiles include clients
that left on purpose and streams without a first token, so take a stall's p99 from `nobleflow bench`.
See journal/takeover-latency.md.
"""

import argparse
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.takeover_trace import recorder
from benchmarks.time_budget.tables import print_table
from nobleflow.dataplane.batches import RUN_DTYPE
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.scheduling.messages import AssignJob, JobReport, RelayRuns
from nobleflow.streams.messages import LiveTokens, ReaderUpdate, Subscribe

WORKLOAD_FILE = Path(__file__).parents[2] / "workloads/storm-with-router-crash.toml"


def run_recorded_bench(python, router_count, bench_options, directory):
    """Return every survivor's events, in the order of their times since the kill."""
    shutil.copy(recorder.__file__, directory / "sitecustomize.py")
    command = [python, "-P", "-m", "nobleflow", "bench", WORKLOAD_FILE, "--tls", f"--routers={router_count}"]
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job's children would ignore it.
    with subprocess.Popen([*command, *bench_options], env={**os.environ, "PYTHONPATH": str(directory)}) as bench:
        while len(result_files := list(directory.glob("*.pickle"))) < router_count - 1:
            if bench.poll() is not None:
                sys.exit(f"only {len(result_files)} of {router_count - 1} survivors recorded events")
            time.sleep(0.5)
        bench.send_signal(signal.SIGINT)
    killed_at = float((directory / recorder.KILL_FILE_NAME).read_text())
    results = [pickle.loads(path.read_bytes()) for path in result_files]
    events = [(event[0] - killed_at, process_id, *event[1:]) for process_id, items in results for event in items]
    return sorted(events, key=lambda event: event[0])


def list_targets(batch):
    return np.frombuffer(batch.runs, RUN_DTYPE)["target"].tolist()


class StepFinder:
    def __init__(self):
        self.leader_ids = {}
        """By segment id."""
        self._receipts = {}
        """By the process and the handle of a reader or a writer."""

    def list_steps(self, process_id, name, own_receipt, first=None, second=None):
        """Return pairs of a receipt and the step that the event completes."""
        if name == "start_leading":
            self.leader_ids[first] = process_id
            return []
        if name == "_dispatch_messages":
            return [step for message in second for step in self._list_message_steps(process_id, first, message)]
        if name == "open_session":
            return [(job.receipt, "worker: Hello") for job in second.jobs]
        return [(first, "client: request") if name == "read_stream" else (own_receipt, "client: response begins")]

    def _list_message_steps(self, process_id, sender_id, message):
        receipt = getattr(message, "receipt", None)
        is_at_leader = receipt and self.leader_ids.get(parse_receipt(receipt).segment_id) == process_id
        match message:
            case Subscribe() if is_at_leader:
                self._receipts[sender_id, message.reader_id] = receipt
                return [(receipt, "leader: proof" if message.answered_challenge else "leader: subscription")]
            case JobReport() if is_at_leader and message.epoch:
                return [(receipt, "leader: job report")]
            case AssignJob():
                self._receipts[sender_id, message.writer_handle] = receipt
            case RelayRuns() | LiveTokens():
                step = "leader: runs" if type(message) is RelayRuns else "client: live tokens"
                return [(self._receipts.get((process_id, handle)), step) for handle in list_targets(message.batch)]
            case ReaderUpdate():
                return [(self._receipts.get((process_id, message.reader_id)), "client: challenge")]
        return []


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--routers", type=int, default=5)
    options, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        events = run_recorded_bench(options.python, options.routers, bench_options, Path(directory))
    finder, times_by_step = StepFinder(), defaultdict(dict)
    for seconds, process_id, name, values in events:
        for receipt, step in finder.list_steps(process_id, name, *values):
            times_by_step[step].setdefault(receipt, seconds)
    rows = []
    for step, times in times_by_step.items():
        inherited = [times[key] for key in times if key and parse_receipt(key).segment_id in finder.leader_ids]
        rows.append([step, len(inherited), *np.percentile(inherited, [10, 50, 90])])
    print("takeovers after", [round(event[0], 3) for event in events if event[2] == "start_leading"])
    print_table(
        "Seconds since the kill", ["Step", "Streams", "p10", "p50", "p90"], sorted(rows, key=lambda row: row[3])
    )


main()
