"""Measures what one request costs the routers of a simulated cluster, apart from its tokens.

    python -m benchmarks.request_cost [--unit bytecodes|calls|microseconds] [--functions 40] [--audit-ratio 0.01]

Three processes each get 1/64 of the peak. A second run has as many streams but no requests, and is subtracted.
The counts depend only on the seed and the Python version. Sockets, TLS and the ledger's client are not included.
See journal/cpu-per-request.md.
"""

import argparse
import gc
import logging
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec.structs import replace

from nobleflow.ledger.audits import rules as audit_rules
from nobleflow.localcluster.config import SIMULATED_LIMITS
from nobleflow.protocol.audits import ModelAudit
from nobleflow.protocol.generation import AUDITABLE, SIMULATED_MODEL
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.steady_load import STREAMS_PER_WORKER, SteadyLoad

ROUTER_COUNT = 3
WORKER_COUNT = 30_000 // 64 * ROUTER_COUNT
ENDLESS_ANSWER_TOKENS = 2000
WARMUP_SECONDS = 8


class Meter:
    """Sums a unit over the events of router processes. A count is kept for each function of the product."""

    def __init__(self, unit):
        self.totals = Counter()
        self._unit = unit

    def run_event(self, run_unmeasured, timer):
        if self._unit == "microseconds":
            self.totals["all", ""] -= time.thread_time() * 1e6
            total = self.totals["all", ""]  # A nested event must not count twice.
            run_unmeasured(timer)
            self.totals["all", ""] = total + time.thread_time() * 1e6
        else:
            outer_tracer = sys.gettrace()
            sys.settrace(self._trace_call)
            run_unmeasured(timer)
            sys.settrace(outer_tracer)

    def _trace_call(self, frame, event, argument):
        _, separator, path = frame.f_code.co_filename.rpartition("/nobleflow/")
        if not separator:
            return None
        key = path, frame.f_code.co_qualname
        if self._unit == "calls":
            self.totals[key] += 1
            return None

        def count_bytecode(frame, event, argument):
            self.totals[key] += event == "opcode"
            return count_bytecode

        frame.f_trace_opcodes, frame.f_trace_lines = True, False
        return count_bytecode


def delay_until_batch(events, batch_seconds, callback, *arguments):
    events.schedule(batch_seconds - events.now % batch_seconds, callback, *arguments)


def measure_load(options, has_requests):
    """Return the meter's totals and the load's counts."""
    logging.disable()
    gc.disable()
    audit = ModelAudit(options.audit_ratio, SIMULATED_LIMITS) if options.audit_ratio else None
    config = CoreConfig(models=(replace(SIMULATED_MODEL, audit=audit),))
    cluster = SimulatedCluster(seed=options.seed, router_count=ROUTER_COUNT, config=config).start()
    cluster.worker_capabilities = (AUDITABLE,)
    audit_rules.PROBATION_PASS_COUNT = 0  # As in a fleet that has been audited for a while.
    load, meter = SteadyLoad(cluster), Meter(options.unit)
    load.add_workers(WORKER_COUNT)
    if has_requests:
        if options.batch_seconds:
            load.start_client = partial(delay_until_batch, cluster.events, options.batch_seconds, load.start_client)
        load.start_requests()
    else:
        for _ in range(int(STREAMS_PER_WORKER * WORKER_COUNT)):
            cluster.events.schedule(load.random.uniform(0, 3), load.start_client, ENDLESS_ANSWER_TOKENS)
    cluster.advance_time(WARMUP_SECONDS)
    load.counts.clear()
    for process in cluster.list_processes():
        process.machine._run_timer = partial(meter.run_event, process.machine._run_timer)
    cluster.advance_time(options.seconds)
    return meter.totals, load.counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--unit", choices=["bytecodes", "calls", "microseconds"], default="bytecodes")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--batch-seconds", type=float, default=0, help="requests arrive together at this interval")
    parser.add_argument("--audit-ratio", type=float, default=0, help="without the auditor's reads")
    parser.add_argument("--functions", type=int, default=0, help="how many of the most expensive ones to list")
    options = parser.parse_args()
    with ProcessPoolExecutor(2) as executor:
        (totals, counts), (base_totals, base_counts) = executor.map(partial(measure_load, options), [True, False])
    totals.subtract(base_totals)
    package_totals = Counter()
    for (path, _), total in totals.items():
        package_totals[path.partition("/")[0]] += total
    request_count = counts["accepted"]
    for (path, function), total in totals.most_common(options.functions):
        print(f"{total / request_count:9.1f}  {path} {function}")
    print(f"{request_count=}, rejected={counts['rejected']}, tokens={counts['tokens']} and {base_counts['tokens']}")
    print(", ".join(f"{package} {total / request_count:.0f}" for package, total in package_totals.most_common()))
    print(f"{totals.total() / request_count:.0f} {options.unit} per request")


if __name__ == "__main__":
    main()
