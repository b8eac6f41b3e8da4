"""Compares the stalls of Nobleflow and of Dynamo's request migration on the same requests, fleet and drops.

Usage: python -m benchmarks.peers.storm --output-directory results
Results accumulate in the output directory, and the table pools all of them.
"""

import argparse
import asyncio
import json
import os
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.peers.dynamo_storm import DynamoSettings, StormResult, run_dynamo_storm
from nobleflow.bench.workload import UNAFFECTED, override_workload, read_workload
from nobleflow.network.event_loop import configure_server_process, run_event_loop

WORKLOAD_FILE = Path(__file__).with_name("storm.toml")


async def run_nobleflow_storm(scale: float, seed: int, directory: Path) -> StormResult:
    report_file = directory / "report.json"
    arguments = [WORKLOAD_FILE, f"--scale={scale}", f"--seed={seed}", "--routers=4", f"--report={report_file}"]
    with (directory / "bench.log").open("w") as log:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "nobleflow", "bench", *arguments, stdout=log, stderr=log
        )
    await process.wait()
    if not report_file.exists():
        raise RuntimeError(f"nobleflow bench wrote no report:\n{(directory / 'bench.log').read_text()}")
    report = json.loads(report_file.read_text())
    rejected_count = sum(report["rejections"].values())
    with np.load(report_file.with_suffix(".npz")) as arrays:
        stall_seconds = {name: arrays[f"stall_seconds.{name}"].tolist() for name in report["stall_seconds"]}
    counts = Counter(
        requests=report["measured_streams"] + rejected_count,
        rejected=rejected_count,
        interrupted=report["interrupted_streams"],
        false_handoffs=round(report["false_handoffs_per_1000_streams"] * report["measured_streams"] / 1000),
        violations=report["violation_count"],
        invalid_runs=int(not report["valid"]),
    )
    return StormResult(stall_seconds, report["time_to_first_token_seconds"]["p99"], counts)


def print_pooled_results(system_directory: Path) -> None:
    stall_seconds, counts, first_token_seconds = defaultdict(list), Counter(), []
    for path in sorted(system_directory.glob("*.json")):
        result = StormResult(**json.loads(path.read_text()))
        counts.update(result.counts)
        first_token_seconds.append(round(result.first_token_p99_seconds, 2))
        for name, values in result.stall_seconds.items():
            stall_seconds[name] += values
    print(f"{system_directory.name}: {dict(counts)}; first token p99 of each run: {first_token_seconds}")
    stall_seconds["both"] = stall_seconds["storm"] + stall_seconds["burst"]
    for name in ("storm", "burst", "both", UNAFFECTED):
        values = np.array(stall_seconds[name])
        if len(values):
            p50, p90, p99, maximum = np.percentile(values, [50, 90, 99, 100], method="inverted_cdf")
            print(
                f"  {name:<10} streams={len(values)} {p50=:.2f} {p90=:.2f} {p99=:.2f} {maximum=:.2f}"
                f" interrupted={np.isinf(values).sum()}"
            )


async def run_system(system: str, seed: int, options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="nobleflow-storm-") as directory:
        if system == "nobleflow":
            name, result = system, await run_nobleflow_storm(options.scale, seed, Path(directory))
        else:
            settings = DynamoSettings(options.router_mode, options.timeout, options.inhibition, options.keepalives)
            name = "-".join(map(str, (system, *vars(settings).values())))
            workload = override_workload(
                read_workload(WORKLOAD_FILE), seed=seed, duration_seconds=None, warmup_seconds=None
            )
            cpus = sorted(os.sched_getaffinity(0))
            result = await run_dynamo_storm(workload, options.scale, settings, Path(directory), cpus)
    (options.output_directory / name).mkdir(parents=True, exist_ok=True)
    (options.output_directory / name / f"seed-{seed}.json").write_text(json.dumps(vars(result)))
    print(f"{name} {seed=}: {dict(result.counts)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs="*", default=range(1, 13))
    parser.add_argument("--scale", type=float, default=0.015)
    parser.add_argument("--systems", nargs="+", choices=["nobleflow", "dynamo"], default=["nobleflow", "dynamo"])
    parser.add_argument("--router-mode", default="least-loaded", help="Dynamo's --router-mode")
    parser.add_argument("--timeout", type=int, default=2, help="DYN_HTTP_BACKEND_STREAM_TIMEOUT_SECS")
    parser.add_argument("--inhibition", type=int, default=5, help="DYN_RUNTIME_INHIBITED_DURATION_SECS")
    parser.add_argument(
        "--keepalives",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="Dynamo's workers send them in prefill",
    )
    options = parser.parse_args()
    configure_server_process()
    for seed in options.seeds:
        for system in options.systems:
            run_event_loop(run_system(system, seed, options))
    for system_directory in sorted(options.output_directory.iterdir()):
        print_pooled_results(system_directory)


if __name__ == "__main__":
    main()
