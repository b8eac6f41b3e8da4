"""Finds the scenarios, and runs each in its own namespaces, so that none of its processes outlives it."""

import asyncio
import fnmatch
import inspect
import json
import re
import ssl
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib import import_module
from pathlib import Path

import aiohttp

from audit.local import DEFECT_PATTERN, build_isolated_command
from audit.scenarios.flood_senders import SENDER_NAMES
from audit.scenarios.floods import run_with_flood
from audit.scenarios.hostile_workers import HOSTILE_WORKER_TYPES
from audit.scenarios.testbed import Testbed
from audit.scenarios.workers import run_with_hostile_workers

MODULE_NAMES = ["workers", "admission", "billing", "takeovers", "storage", "credentials", "applications", "operations"]
MODULE_NAMES += ["models", "answers", "clocks", "progress", "deletion", "declarations", "connections", "resources"]
SCENARIO_TIMEOUT_SECONDS = 300
MAX_ITERATION_CPU_SECONDS = 0.5
Scenario = Callable[[Testbed], Awaitable[None]]


def find_scenarios() -> dict[str, Scenario]:
    scenarios: dict[str, Scenario] = {
        f"workers.{worker_type.__name__}": partial(run_with_hostile_workers, worker_type)
        for worker_type in HOSTILE_WORKER_TYPES
    }
    scenarios |= {f"floods.{name}": partial(run_with_flood, name) for name in SENDER_NAMES}
    for module_name in MODULE_NAMES:
        for name, function in inspect.getmembers(import_module(f"audit.scenarios.{module_name}")):
            if name.startswith("check_"):
                scenarios[f"{module_name}.{name.removeprefix('check_')}"] = function
    return scenarios


def measure_longest_iteration(log: str) -> float:
    """Return the most CPU seconds that one stall of a router's event loop has used."""
    stalls = map(json.loads, re.findall(r'"seconds_by_cause": ({.*?})', log))
    return max((seconds.get("code", 0) + seconds.get("garbage_collection", 0) for seconds in stalls), default=0)


async def run_scenario(name: str, directory: Path) -> bool:
    ssl_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    connector = aiohttp.TCPConnector(limit=0, force_close=True, ssl=ssl_context)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
        scenario = find_scenarios()[name]
        testbed = inspect.signature(scenario).parameters["testbed"].annotation(directory, session, ssl_context)
        async with asyncio.timeout(SCENARIO_TIMEOUT_SECONDS):
            await testbed.start()
            await scenario(testbed)
        if defects := [line for line in testbed.read_log("*").splitlines() if DEFECT_PATTERN.search(line)]:
            defects = [line[-400:] for line in defects if "settlement conflict" not in line]
            testbed.expect("no process logs a defect", not defects, defects=defects[:2])
        exits = testbed.list_unplanned_exits()
        testbed.expect("no server process exits by itself", not exits, exits=exits[:2])
        cpu_seconds = measure_longest_iteration(testbed.read_log("router-*"))
        testbed.expect("no event loop iteration is long", cpu_seconds < MAX_ITERATION_CPU_SECONDS, cpu=cpu_seconds)
        for task in testbed.tasks:
            task.cancel()
        await asyncio.gather(*testbed.tasks, return_exceptions=True)
        return not testbed.has_failed


def build_scenario_command(name: str, directory: Path) -> list[str]:
    return build_isolated_command(["scenarios", name, f"--output-directory={directory}"])


def run_scenarios(patterns: list[str], output_directory: Path, job_count: int) -> bool:
    def run_isolated(name: str) -> bool:
        directory = output_directory.resolve() / name
        directory.mkdir(parents=True)
        command = build_scenario_command(name, directory)
        start_time = time.monotonic()
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        outcome = "FAILED" if result.returncode else "passed"
        print(f"== {name}: {outcome} in {time.monotonic() - start_time:.0f} s\n{result.stdout}", end="", flush=True)
        return result.returncode == 0

    names = [name for name in find_scenarios() if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]
    if not names:
        sys.exit(f"no scenario matches {patterns=}")
    with ThreadPoolExecutor(job_count) as executor:
        results = list(executor.map(run_isolated, names))
    print(f"{sum(results)} of {len(results)} scenarios passed")
    return all(results)
