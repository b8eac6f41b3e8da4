"""Damages every page of a small ledger in turn, and compares all answers with those of an intact copy.

    python -m benchmarks.page_faults.sweep DIRECTORY postgres catalogs pg_xact sqlite sqlite-wal

A trial zeroes one page, flips one of its bits, or restores an earlier version of it. Each fault has two trials. In
one, new rows and a vacuum come first, which is when the damage spreads. The exit code is 1 after a wrong answer.
"""

import argparse
import asyncio
import contextlib
import logging
import sys
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path
from random import Random
from typing import Any, NamedTuple
from unittest import mock

import asyncpg

from benchmarks.page_faults.targets import TARGETS, Fault, Target
from benchmarks.page_faults.workload import Outcome, Session, build_probes, build_writes, classify_answers
from nobleflow.ledger.log import cache
from nobleflow.localcluster import PortAllocator
from tests.integration.ledger.support import Database

VACUUM_TIMEOUT_SECONDS = 5


class Trial(NamedTuple):
    kind: str
    page: str
    writes_first: bool
    outcome: Outcome


async def run_trials(
    name: str, directory: Path, port: int, sample_size: int | None = None, *, has_log: bool = False
) -> AsyncIterator[Trial]:
    """Without `sample_size`, try all faults of the target `name`. Otherwise try that many of each kind."""
    async with contextlib.AsyncExitStack() as stack:
        # The last rows are then only in the log, and the earlier ones only in pages.
        stack.enter_context(mock.patch.multiple(cache, MIN_LOG_BYTES=30_000, PAGE_COST_BYTES=0, SPARE_BATCH_COUNT=0))
        target = await stack.enter_async_context(TARGETS[name](directory, port, has_log))
        faults, random = target.faults, Random(0)
        if sample_size:
            groups = [[fault for fault in faults if fault.kind == kind] for kind in ("zeroed", "stale", "flipped bit")]
            faults = [fault for group in groups for fault in random.sample(group, min(sample_size, len(group)))]
        for writes_first in (False, True):
            expected_answers, has_failed = await _read_answers(target, None, writes_first)
            assert not has_failed and not expected_answers[-1][0].violations, "the intact ledger must answer"
            for fault in faults:
                answers, has_failed = await _read_answers(target, fault, writes_first)
                outcome = classify_answers(answers, expected_answers, has_failed)
                yield Trial(fault.kind, f"{fault.description}+{fault.offset}", writes_first, outcome)


async def _read_answers(target: Target, fault: Fault | None, writes_first: bool) -> tuple[list[list[Any]], bool]:
    async with target.open_copy(fault) as database:
        with contextlib.closing(database.create_storage()) as storage:
            session, answers = Session(storage), []
            if writes_first:
                await _vacuum_database(database)
                answers = await session.run_steps(build_writes(2))
                await _vacuum_database(database)
            answers += await session.run_steps(build_probes())
    return answers, bool(session.failure_count or (hasattr(storage, "damage") and storage.damage.is_confirmed))


async def _vacuum_database(database: Database) -> None:
    """A failed vacuum is no answer to a client."""
    if database.dsn:
        with contextlib.suppress(asyncpg.PostgresError, OSError), contextlib.ExitStack() as stack:
            connection = await asyncpg.connect(database.dsn)
            stack.callback(connection.terminate)
            await connection.execute("VACUUM", timeout=VACUUM_TIMEOUT_SECONDS)


async def run_sweep(directory: Path, names: list[str], sample_size: int | None, has_log: bool) -> bool:
    """Print each trial to stderr and the counts to stdout. Return whether no answer was wrong."""
    counts: Counter[tuple[str, str, Outcome]] = Counter()
    with contextlib.closing(PortAllocator()) as ports:
        for name in names:
            (directory / name).mkdir(parents=True)
            async for trial in run_trials(
                name, directory / name, ports.allocate_ports(1), sample_size, has_log=has_log
            ):
                print(name, *trial, sep=", ", file=sys.stderr)
                counts[name, trial.kind, trial.outcome] += 1
    for key, count in sorted(counts.items()):
        print(*key, count, sep=", ")
    return all(outcome != "wrong answer" for _, _, outcome in counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("targets", nargs="+", choices=TARGETS)
    parser.add_argument("--sample-size", type=int, help="faults of each kind; default: all")
    parser.add_argument("--log", action="store_true", help="damage a ledger that has switched to the log")
    arguments = parser.parse_args()
    logging.disable()
    sys.exit(
        not asyncio.run(
            run_sweep(arguments.directory.resolve(), arguments.targets, arguments.sample_size, arguments.log)
        )
    )


if __name__ == "__main__":
    main()
