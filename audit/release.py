"""The whole check of a commit: faults on a new cluster, then an upgrade with faults, and a verdict for each promise."""

import argparse
import contextlib
import subprocess
import sys
import time
from pathlib import Path

from audit.cluster import REPOSITORY
from audit.promises import print_promises
from audit.report import check_directories

COMMON_OPTIONS = ["--tls", "--applications", "--load-processes", 1, "--client-count", 40, "--record-only"]
RUNS = {"faults": ["--duration", 170, "--processes", 2, "--audits"], "upgrade": ["--duration", 220, "--upgrade"]}


def start_command(log_file: Path, *arguments: object) -> subprocess.Popen[bytes]:
    with log_file.open("w") as log:
        return subprocess.Popen([sys.executable, "-m", "audit", *map(str, arguments)], stdout=log, stderr=log)


def check_release(options: argparse.Namespace) -> bool:
    start_time, directory = time.time(), options.output_directory
    directory.mkdir(parents=True)
    verdicts, failures, mutation = [], [], None
    commit = subprocess.check_output(["git", "rev-parse", "--short", options.commit], cwd=REPOSITORY, text=True).strip()
    for index, (name, run_options) in enumerate(RUNS.items()):
        log_file = directory / f"{name}.log"
        seed = options.seed + 1000 * index
        print(f"running {name} with {commit=} and {seed=}; its faults and its report are in {log_file}", flush=True)
        arguments = ["--seed", seed, "--commit", commit, "--output-directory", directory / name]
        if exit_code := start_command(log_file, "local", *arguments, *COMMON_OPTIONS, *run_options).wait():
            failures.append(f"the run {name} failed with {exit_code=}")
            continue
        with log_file.open("a") as log, contextlib.redirect_stdout(log):
            verdicts.append(check_directories([directory / name]))
        for check, messages in verdicts[-1].violations.items():
            print(f"VIOLATION {check} in {name}, {len(messages)} times: {messages[0][:400]}", flush=True)
        mutation = mutation or start_command(directory / "mutations.log", "mutate", "--applications", directory / name)
    have_held = print_promises(verdicts)
    if mutation:
        failures += ["the checker missed a mutation"] * bool(mutation.wait())
        print((directory / "mutations.log").read_text().splitlines()[-1])
    is_passed = have_held and not failures
    print(*failures, f"{'PASSED' if is_passed else 'FAILED'} after {time.time() - start_time:.0f} s", sep="\n")
    return is_passed
