"""Runs many seeds of the cluster simulator in parallel, or one seed with its log and traceback."""

import argparse
import logging
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

from tests.simulation.cluster.scenario import SCENARIOS, run_scenario


def try_scenario(kind, seed):
    try:
        return run_scenario(kind, seed)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        print(f"{kind} {seed} failed in {frame.name}:{frame.lineno}: {error!r:.400}", flush=True)
        return Counter(failed_seeds=1)


def main():
    parser = argparse.ArgumentParser("python -m tests.simulation.cluster", description=__doc__)
    parser.add_argument("kind", choices=SCENARIOS)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int, nargs="?", default=1)
    parser.add_argument("--processes", type=int, help="default: one for each core")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    if len(seeds) == 1:
        print(dict(run_scenario(options.kind, options.first_seed)))
        return 0
    logging.disable()
    with ProcessPoolExecutor(options.processes, get_context("fork")) as executor:
        totals = sum(executor.map(partial(try_scenario, options.kind), seeds), Counter())
    print(f"seed_count={len(seeds)}", dict(totals))
    return 1 if totals["failed_seeds"] else 0


if __name__ == "__main__":
    sys.exit(main())
