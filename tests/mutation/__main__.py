"""Puts one defect at a time into a copy of the product, and requires that the simulation or the unit tests fail."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from fnmatch import fnmatch
from pathlib import Path

from tests.mutation.mutants import PACKAGE_DIRECTORY, load_mutants

REPOSITORY_DIRECTORY = PACKAGE_DIRECTORY.parents[1]
SIMULATION_TESTS = sorted(
    (REPOSITORY_DIRECTORY / "tests" / "simulation").glob("*/test_*.py"),
    key=lambda path: ("random_cluster" not in path.name, path.parent.name == "journal", path.name),
)
"""Those that find most defects come first."""
IGNORED_TESTS = ["tests/unit/bench", "tests/unit/checker", "tests/unit/client", "tests/unit/test_repository.py"]
"""They do not run a router, or they would fail for the edit itself."""
TIMEOUT_SECONDS = 1200


def run_tests(mutant, first_test_file=None):
    """Return the first test that fails with `mutant`, if any. Raise ValueError if the tests cannot evaluate it."""
    with tempfile.TemporaryDirectory(prefix="nobleflow-mutant-") as directory:
        package_copy = Path(shutil.copytree(PACKAGE_DIRECTORY, Path(directory) / "nobleflow"))
        if mutant:
            (package_copy / mutant.path).write_text(mutant.mutate_source())
            lint = run_module("ruff", "check", "--no-cache", "--select=F821", package_copy / mutant.path)
            if lint.returncode:
                raise ValueError(f"the replacement is not valid code:\n{lint.stdout}")
        options = ["--exitfirst", "--quiet", "--tb=no", "-p", "no:cacheprovider", f"--basetemp={directory}/tests"]
        options += [f"--ignore={path}" for path in IGNORED_TESTS]
        # The compiled kernels of each copy go into its own directory.
        environment = {"PYTHONPATH": directory, "XDG_CACHE_HOME": directory}
        result = run_module("pytest", *options, first_test_file, **environment) if first_test_file else None
        if result is None or result.returncode != 1:
            result = run_module("pytest", *options, *SIMULATION_TESTS, "tests/unit", **environment)
    if result.returncode == 0:
        return None
    if result.returncode == 1 and (failure := re.search(r"^FAILED (\S+)", result.stdout, re.MULTILINE)):
        return failure[1]
    raise ValueError(f"pytest exited with {result.returncode}:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")


def run_module(*arguments, **environment):
    command = [sys.executable, "-m", *arguments]
    return subprocess.run(
        command,
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def evaluate_mutant(mutant, first_test_file):
    """Return the outcome, in capitals if it fails the check, and its detail."""
    try:
        failed_test = run_tests(mutant, first_test_file)
    except (ValueError, subprocess.TimeoutExpired) as error:
        return "INVALID", str(error)
    if mutant.survival_reason:
        return ("WRONG_REASON", failed_test) if failed_test else ("excused", mutant.survival_reason)
    return ("killed", failed_test) if failed_test else ("SURVIVED", "")


def list_stale_mutants(mutants):
    for name, mutant in mutants.items():
        try:
            mutant.mutate_source()
        except ValueError as error:
            yield f"{name}: {error}"


def main():
    parser = argparse.ArgumentParser("python -m tests.mutation", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="names of mutants, such as 'billing.*'")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--previous-output", type=Path, help="try first the test file that killed each mutant then")
    options = parser.parse_args()
    previous_output = options.previous_output.read_text() if options.previous_output else ""
    first_test_files = dict(re.findall(r"^killed +(\S+) +(\S+?)::", previous_output, re.MULTILINE))
    mutants = load_mutants()
    if unknown := [pattern for pattern in options.patterns if not any(fnmatch(name, pattern) for name in mutants)]:
        parser.error(f"no mutant matches {unknown}")
    if errors := list(list_stale_mutants(mutants)):
        sys.exit("\n".join(["Update these mutants, because the product has changed:", *errors]))
    selected = {name: mutants[name] for name in mutants if any(fnmatch(name, pattern) for pattern in options.patterns)}
    outcome_counts = Counter()
    with ThreadPoolExecutor(options.processes) as executor:
        baseline = executor.submit(run_tests, None)
        names = {
            executor.submit(evaluate_mutant, mutant, first_test_files.get(name)): name
            for name, mutant in selected.items()
        }
        if failed_test := baseline.result():
            executor.shutdown(cancel_futures=True)
            sys.exit(f"{failed_test} fails without a defect, so it would seem to kill every mutant")
        for future in as_completed(names):
            outcome, detail = future.result()
            outcome_counts[outcome] += 1
            print(f"{outcome:<12} {names[future]:<56} {detail}", flush=True)
    print(dict(outcome_counts))
    return int(any(outcome.isupper() for outcome in outcome_counts))


if __name__ == "__main__":
    sys.exit(main())
