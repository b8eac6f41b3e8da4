"""Divides the CPU time of real routers' event loops among the steps of a request and the token path.

    python -m benchmarks.cpu_budget [--python PATH] [--stacks FILE] [OPTIONS OF nobleflow bench]

Three TLS routers each get 1/64 of the peak. `--python` selects another installation, such as that of release 0.2.0.
It needs root, x86-64 and gcc. See journal/cpu-per-request.md.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path

from benchmarks.cpu_budget import recorder

WORKLOAD_FILE = Path(__file__).parents[2] / "workloads/evening-peak.toml"
ROUTER_COUNT = 3

# A sample belongs to its innermost function that matches. A pattern with a semicolon also names the caller.
OTHER_PATTERNS = {
    "tokens": "write_tokens|append_tokens|receive_runs|split_runs|record_batch|Ingress.parse_reports|_flush_output"
    "|_write_messages"
    "|RouterCore.receive_reports|FrameDispatcher.receive_report|on_ws_frame|ReportReader|_read_input",
    # Release 0.2.0 sends these at once. Since then they share the tokens' system calls, so neither counts them.
    "control writes": "_WorkerSocket.send_frame|ClientConnection.(start|finish)_response",
    "ticks": "_check_timeouts|receive_messages|_propose_entries|_send_messages|_write_log",
}
REQUEST_PATTERNS = {
    "handshake": r"create_session|_serve_connection\w*;ConnectionTable._read_sockets|send_unsent_bytes"
    "|_answer_hellos|RequestBatch",
    "connection": "_accept_connection|_queue_connection|_serve_batch|finish_output|connection_lost|_check_connections"
    r"|poll_without_accepting|Driver.\w+;ConnectionTable.poll|_charge_connection",
    "http": "ClientConnection.data_received|serve_request|_ChargedCoroutine",
    "prompt": "read_json_body|apply_model|_pack_prompt_token_ids|compute_conversation_key",
    "admission": r"StreamService.create_stream|Admission\.|WalletPrecheck",
    "placement": "SlotAllocator.(grant|hold)_slot",
    "ledger client": r"LedgerClient|_Endpoint\.",
    "leader": r"StreamLeader\.|receive_worker_message|receive_reader_message|cancel_streams",
    "commands": "WorkerRegistry.receive_message",
    "acceptance": "_WorkerSocket.data_received|_receive_control_frame",
    "progress": "WorkerRegistry.parse_reports",
    "reader": "receive_update",
    "records": "apply_entry|build_snapshot",
    "collections": "run_collections",
}
FAULT_PATTERN = re.compile("_poll_urgent_connections|advance_queued|_place_searches|_replace_primary")
"""Handoffs and workers' spare connections use the same functions as requests."""


@cache
def match_row(caller, function):
    rows = (OTHER_PATTERNS | REQUEST_PATTERNS).items()
    return next((row for row, pattern in rows if re.search(f"({pattern})[^;]*$", f"{caller};{function}")), None)


def classify_stack(stack):
    rows = [match_row(*call) for call in pairwise(["", *stack.split(";")])]
    return "faults" if FAULT_PATTERN.search(stack) else next(filter(None, reversed(rows)), "ticks")


def run_sampled_bench(python, bench_options, directory):
    """Return the sums of the routers' counters and of their stacks."""
    code = "import sysconfig; print(sysconfig.get_path('include'))"
    include_directory = subprocess.check_output([python, "-c", code], text=True).strip()
    source_file = Path(__file__).with_name("sampler.c")
    options = ["-O2", "-shared", "-fPIC", f"-I{include_directory}", f"-I{include_directory}/internal/mimalloc"]
    subprocess.check_call(["gcc", *options, source_file, "-o", directory / "sampler.so"])
    shutil.copy(recorder.__file__, directory / "sitecustomize.py")
    command = [python, "-P", "-m", "nobleflow", "bench", WORKLOAD_FILE, "--tls", "--scale=0.047", "--duration=70"]
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job's children would ignore it.
    with subprocess.Popen([*command, *bench_options], env={**os.environ, "PYTHONPATH": str(directory)}) as bench:
        while len(result_files := list(directory.glob("*.json"))) < ROUTER_COUNT:
            if bench.poll() is not None:
                sys.exit(f"only {len(result_files)} of {ROUTER_COUNT} routers recorded samples")
            time.sleep(0.5)
        bench.send_signal(signal.SIGINT)
    results = [json.loads(path.read_text()) for path in result_files]
    return [sum((Counter(result[key]) for result in results), Counter()) for key in ("counters", "stacks")]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--stacks", type=Path, help="gets the samples in the input format of flamegraph.pl")
    options, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        counters, stacks = run_sampled_bench(options.python, bench_options, Path(directory))
    if options.stacks:
        options.stacks.write_text("".join(f"{stack} {count}\n" for stack, count in stacks.items()))
    microseconds, sample_microseconds = Counter(), 1e6 * counters["seconds"] / stacks.total()
    for stack, count in stacks.items():
        microseconds[classify_stack(stack)] += count * sample_microseconds / counters["requests"]
    for rows in ([*OTHER_PATTERNS, "faults"], REQUEST_PATTERNS):
        print(", ".join(f"{row} {microseconds[row]:.0f}" for row in rows))
    print(f"{sum(microseconds[row] for row in REQUEST_PATTERNS):.0f} microseconds per request")


main()
