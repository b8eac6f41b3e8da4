"""Shows where the time of a benchmark's run went, as Markdown tables. See journal/time-budget.md.

nobleflow bench workloads/game-release-with-router-crash.toml --routers 5 --history history
python -m benchmarks.time_budget history
"""

import argparse
import multiprocessing
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.time_budget import machines
from benchmarks.time_budget.phases import collect_rows
from benchmarks.time_budget.tables import print_table
from nobleflow.bench import history
from nobleflow.bench.report.attribution import FaultIndex

MIN_GROUP_SIZE = 20


def print_phases(name, rows):
    """The slowest 1% are chosen by their total, so that their phases add up."""
    values = np.array([list(row.phases.values()) for row in rows])
    totals, limits = values.sum(axis=1), np.array([row.limit_seconds for row in rows])
    slowest = totals.argsort()[-max(1, len(rows) // 100) :]
    columns = {**dict(zip(rows[0].phases, values.T, strict=True)), "**total**": totals, "limit": limits}
    print_table(
        f"{name}: {len(rows):,}, in seconds",
        ["Phase", "p50", "p90", "p99", "Mean", "Mean of the slowest 1%"],
        [
            [phase, *np.percentile(column, [50, 90, 99]), column.mean(), column[slowest].mean()]
            for phase, column in columns.items()
        ],
    )


def print_groups(name, rows, attribute):
    """Show which groups make up the slowest 1%."""
    totals = np.array([sum(row.phases.values()) for row in rows])
    keys, threshold = np.array([getattr(row, attribute) for row in rows]), np.percentile(totals, 99)
    groups = {key: totals[keys == key] for key in sorted(set(keys))}
    print_table(
        f"{name}, by {attribute}",
        [attribute, "Count", "p50", "p99", "In the slowest 1%"],
        [
            [key, len(group), *np.percentile(group, [50, 99]), int((group > threshold).sum())]
            for key, group in groups.items()
        ],
    )


def print_recoveries(name, rows):
    """For each router, take the time from a fault's start until 99% or all of its stalled streams had a token again."""
    delays = defaultdict(list)
    for row in rows:
        delays[row.router_id].append(row.recovery_seconds)
    table = []
    for percent in (50, 99, 100):
        times = {router_id: np.percentile(group, percent) for router_id, group in delays.items()}
        table.append([f"{percent}%", *np.percentile(list(times.values()), [50, 90, 100]), max(times, key=times.get)])
    header = ["Streams resumed", "Half of the routers", "90%", "The last", "Which"]
    print_table(f"{name}: seconds from the fault until a router's streams resumed", header, table)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    run, records = history.read_run_record(directory), list(history.read_global_records(directory))
    faults = [record for record in records if isinstance(record, history.FaultRecord)]
    workers = {record.worker_id: record for record in records if isinstance(record, history.WorkerRecord)}
    collect = partial(collect_rows, directory, run, FaultIndex(faults, list(workers.values())), workers)
    rows_by_name = defaultdict(list)
    with multiprocessing.Pool(min(history.choose_reader_count(directory), 8)) as pool:
        for partition_rows in pool.imap(collect, range(history.PARTITION_COUNT), chunksize=4):
            for name, row in partition_rows:
                rows_by_name[name].append(row)
    machines.print_machines(run, records)
    for name, rows in sorted(rows_by_name.items()):
        if len(rows) >= MIN_GROUP_SIZE:
            print_phases(name, rows)
            print_groups(name, rows, "cause")
            print_groups(name, rows, "router_id")
            if rows[0].recovery_seconds is not None:
                print_recoveries(name, rows)


if __name__ == "__main__":
    main()
