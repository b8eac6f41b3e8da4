"""Predicts a workload's figures in seconds, from a model of the workers and of the scheduling policy.

It computes the stall that the loss of each of thousands of workers would cause, so that one run resolves a p99.
It omits the routers' CPU and faults, clients' round trips, outages and slowdowns.
"""

import argparse
import itertools
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from nobleflow.scheduling.config import SchedulingConfig
from tests.simulation.fleet.model.inputs import read_policy
from tests.simulation.fleet.model.run import ModelRun, compile_model, summarize_samples
from tests.simulation.fleet.model.tuning import compute_loss, tune_parameters
from tests.simulation.fleet.scenarios import build_scenario


def create_run(options, executable, scenario, seed):
    workload, settings = build_scenario(scenario)
    workload = replace(workload, seed=seed, duration_s=options.duration or workload.duration_s)
    config = SchedulingConfig(**{"warm_standbys": options.warm_standbys} | settings)
    return ModelRun(executable, workload, config, scale=options.scale, pool_count=options.pools)


def measure_seed(options, executable, seed):
    return create_run(options, executable, options.scenario, seed).collect_samples(dict(options.set))


def measure_loss(runs, overrides):
    return compute_loss(*(summarize_samples([run.collect_samples(overrides)]) for run in runs))


def print_tuned_values(options, executable, executor):
    seeds, policy = itertools.count(options.seeds[0]), read_policy(SchedulingConfig()) | dict(options.set)

    def measure_losses(candidates):
        runs = [create_run(options, executable, name, next(seeds)) for name in (options.scenario, "evening-peak")]
        overrides = [dict(options.set) | values for values in candidates]
        return list(executor.map(measure_loss, itertools.repeat(runs), overrides))

    for values in tune_parameters({name: policy[name] for name in options.tune}, measure_losses, options.generations):
        print(json.dumps(values), flush=True)


def compare_report(figures, report):
    """Print both sets of figures, and return whether the product exceeds the model only by what the model omits."""
    rows = {
        "mean_duration": (report["mean_stream_duration_seconds"], -0.2, 0.7),
        "first_token_p50": (report["time_to_first_token_seconds"]["p50"], 0, 0.45),
        "first_token_p99": (report["time_to_first_token_seconds"]["p99"], 0, 0.7),
        "discarded_percent": (100 * report["discarded_worker_time_ratio"], -1.5, 1.5),
    }
    if "storm" in report["stall_seconds"]:
        rows["storm_p99"] = report["stall_seconds"]["storm"]["p99"], -0.08, 0.08
        rows["dip_percent"] = -100 * report["throughput_dip_ratio"]["storm"], -2.5, 2.5
    agreements = []
    for name, (value, min_excess, max_excess) in rows.items():
        agreements.append(min_excess <= value - figures[name] <= max_excess)
        print(f"{name}: model {figures[name]:.2f}, product {value:.2f}, {'agrees' if agreements[-1] else 'DIFFERS'}")
    return all(agreements)


def parse_override(text):
    name, value = text.split("=")
    return name, float(value)


def main():
    parser = argparse.ArgumentParser("python -m tests.simulation.fleet.model", description=__doc__)
    parser.add_argument("scenario", help="a workload's name, or storm:NAME or bursts:NAME for many more losses")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scale", type=float, default=0.25)
    parser.add_argument("--pools", type=int, default=24, help="the number of router processes")
    parser.add_argument("--duration", type=float)
    parser.add_argument("--warm-standbys", choices=["never", "during_losses", "always"], default="during_losses")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument(
        "--set", type=parse_override, nargs="+", default=[], metavar="NAME=VALUE", help="parameters of fleet.h"
    )
    parser.add_argument("--tune", nargs="+", metavar="NAME", help="search for better values of these parameters")
    parser.add_argument("--generations", type=int, default=50)
    parser.add_argument(
        "--compare", type=Path, metavar="REPORT", help="exit with 1 unless this report of the same run agrees"
    )
    options = parser.parse_args()
    with TemporaryDirectory() as directory, ProcessPoolExecutor(options.processes) as executor:
        executable = compile_model(directory)
        if options.tune:
            return print_tuned_values(options, executable, executor)
        futures = [executor.submit(measure_seed, options, executable, seed) for seed in options.seeds]
        figures = summarize_samples(future.result() for future in futures)
    if options.compare:
        return 0 if compare_report(figures, json.loads(options.compare.read_text())) else 1
    return print(json.dumps(figures))


if __name__ == "__main__":
    sys.exit(main())
