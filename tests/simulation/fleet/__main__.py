"""Measures the scheduling policy on a workload, in simulated time. The routers' CPU time is not simulated."""

import argparse
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.simulation.cluster.slow_routers import LASTING_FAULTS
from tests.simulation.fleet.run import run_seed

TARGET_STALL_SECONDS = 0.9
TAIL_SHARE = 0.03
"""The mean of the worst samples varies far less between seeds than a percentile does."""


def summarize_runs(results):
    samples, counts = defaultdict(list), Counter()
    for run_samples, run_counts in results:
        counts += run_counts
        for name, values in run_samples.items():
            samples[name] += values
    summary = {
        "mean_duration": np.mean(samples.pop("duration")).round(2),
        "dip_percent": (100 * np.mean(samples.pop("dip"))).round(1),
        "relayed_percent": round(
            100 * counts["remote_streams"] / (counts["remote_streams"] + counts["local_streams"]), 1
        ),
        "remote_standby_percent": round(
            100 * counts["remote_others"] / (counts["remote_others"] + counts["local_others"]), 1
        ),
        "rejected_percent": round(100 * counts["overloaded"] / counts["requests"], 2),
        "interrupted": counts["interrupted"],
        "requests": counts["requests"],
        "discarded_percent": round(100 * counts["discarded_seconds"] / counts["worker_seconds"], 1),
        "handoffs": counts["handoffs"],
        "false_handoffs": counts["false_handoffs"],
        "unpaid_tokens": counts["unpaid_tokens"],
        "quarantines": counts["quarantines"],
        "jobs_on_unreliable_workers_percent": round(100 * counts["unreliable_jobs"] / counts["jobs"], 1),
        "flood_accepted": counts["flood_accepted"],
    }
    for name, values in sorted(samples.items()):
        p50, p99 = np.quantile(values, [0.5, 0.99], method="inverted_cdf").round(3)
        tail_mean = np.sort(values)[-1 - int(TAIL_SHARE * len(values)) :].mean().round(3)
        summary[name] = {"count": len(values), "p50": p50, "p99": p99, "tail_mean": tail_mean}
        summary[name]["over_target"] = sum(value > TARGET_STALL_SECONDS for value in values)
    return summary


def main():
    parser = argparse.ArgumentParser("python -m tests.simulation.fleet", description=__doc__)
    parser.add_argument("scenario", help="a workload's name, or storm:NAME or bursts:NAME for many more losses")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scale", type=float, default=1 / 24, help="default: four pools of 312 workers")
    parser.add_argument("--routers", type=int, default=4)
    parser.add_argument("--duration", type=float)
    parser.add_argument("--lossy-machine", action="store_true", help="the first router's and its workers' link")
    parser.add_argument("--router-fault", choices=LASTING_FAULTS, help="of the first router, after the warm-up")
    parser.add_argument("--processes", type=int, help="default: one for each seed")
    parser.add_argument(
        "--set", action="append", default=[], metavar="NAME=JSON", help="a setting, or MODULE.CONSTANT of scheduling"
    )
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes or len(options.seeds)) as executor:
        summary = summarize_runs(executor.map(partial(run_seed, options), options.seeds))
    print(json.dumps({"scenario": options.scenario, "set": options.set, **summary}))


if __name__ == "__main__":
    main()
