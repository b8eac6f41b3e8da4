"""The single-machine check: a frozen commit, a cluster, load processes and faults."""

import argparse
import asyncio
import os
import re
import signal
import subprocess
import sys
import time

from audit.applications.models import PRICE_LISTS
from audit.changes import ChangeInjector
from audit.cluster import REPOSITORY, RESUME_WINDOW_SECONDS, Cluster
from audit.commands import NOBLEFLOW, run_command
from audit.configuration import ConfigurationFile
from audit.faults import FaultInjector
from audit.procedures import ProcedureRunner
from audit.proxy import PROXY_URL, start_proxy
from audit.records import write_record
from audit.upgrade import WEIGHT_OPTIONS, Releases, UpgradeRunner

DEFECT_PATTERN = re.compile(r"router process failed|Traceback \(most recent|settlement conflict")
CHILD_EXIT_PATTERN = re.compile(r'^.* "(?:router process|ledger service|postgres|etcd|Patroni) exited.*', re.MULTILINE)


def build_isolated_command(arguments: list[str]) -> list[str]:
    namespaces = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]
    # The shell is process 1, which reaps the orphans of killed nodes.
    shell = ["bash", "-c", '"$@"; exit $?', "audit"]
    return [*namespaces, *shell, sys.executable, "-m", "audit", *arguments, "--is-isolated"]


def run_in_namespaces(options: argparse.Namespace) -> int:
    """Extract options.commit, then repeat this command in new namespaces with that source on PYTHONPATH."""
    if not options.commit:
        options.output_directory.mkdir(parents=True)
        return subprocess.run(build_isolated_command(sys.argv[1:]), check=False).returncode
    commit = subprocess.check_output(["git", "rev-parse", "--short", options.commit], cwd=REPOSITORY, text=True).strip()
    source_directory = options.output_directory / f"source-{commit}"
    source_directory.mkdir(parents=True)
    archive = subprocess.check_output(["git", "archive", commit, "src", "clients"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
    (source_directory / ".tools").symlink_to(REPOSITORY / ".tools")
    print(f"commit={commit} {vars(options)}", flush=True)
    environment = os.environ | {"PYTHONPATH": f"{source_directory.resolve()}/src:{REPOSITORY}"}
    return subprocess.run(build_isolated_command(sys.argv[1:]), env=environment, check=False).returncode


async def start_load(
    cluster: Cluster, options: argparse.Namespace, host_index: int, *extra_arguments: str
) -> asyncio.subprocess.Process:
    arguments = [
        *("load", "--record-only", "--host-index", host_index, "--seed", options.seed, "--duration", options.duration),
        *("--router-urls", ",".join(cluster.router_urls)),
        *("--worker-urls", ",".join(cluster.worker_urls)),
        *("--ledger-addresses", cluster.ledger_addresses, "--secrets-file", cluster.secrets_file),
        *("--output-directory", options.output_directory, "--resume-window-seconds", RESUME_WINDOW_SECONDS),
        *("--client-count", options.client_count, "--final-read-delay-seconds", options.final_read_delay_seconds),
        *extra_arguments,
    ]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "audit", *map(str, arguments), stdout=asyncio.subprocess.PIPE
    )
    if not await process.stdout.readline():
        raise ChildProcessError(f"load process {host_index=} exited before it started")
    return process


async def run_local_cluster(options: argparse.Namespace) -> None:
    cluster = Cluster(
        options.output_directory,
        options.routers,
        options.processes,
        options.ledger,
        has_tls=options.tls,
        has_prices=not options.upgrade,
    )
    if options.changes:
        for node in cluster.nodes:
            node.set_clock_offset(0)
    if options.applications:
        configuration = ConfigurationFile(cluster, options.output_directory, has_audits=options.audits)
        configuration.write_prices({} if options.upgrade else PRICE_LISTS[0])
    await run_command(*NOBLEFLOW, "compile")
    if options.upgrade:
        releases = Releases(options.output_directory, cluster.nodes)
    elif options.applications:
        for node in cluster.routers:
            node.command += WEIGHT_OPTIONS
    await cluster.start()
    await cluster.wait_for_recovery(cluster.nodes)
    loads = await asyncio.gather(*(start_load(cluster, options, index) for index in range(options.load_processes)))
    end_time, native_loads = time.time() + options.duration, list(loads)
    if options.applications:
        await start_proxy(cluster, options.output_directory)
        loads.append(await start_load(cluster, options, 0, "--proxy-url", PROXY_URL, *["--audits"] * options.audits))

    def crash_workers() -> None:
        for load in native_loads:
            load.send_signal(signal.SIGUSR1)

    injector_type = ProcedureRunner if options.procedures else ChangeInjector if options.changes else FaultInjector
    injector = injector_type(cluster, options.seed, crash_workers)
    failures = injector.record.failures
    try:
        if options.upgrade:
            runner = UpgradeRunner(cluster, options.seed, crash_workers)
            runner.record, injector.record.is_upgrade = injector.record, True
            await runner.upgrade_cluster(releases)
        if options.applications:
            price_changes = asyncio.create_task(configuration.change_prices(injector.record))
            await asyncio.sleep(3 if options.upgrade else 0)  # The routers apply the file within about 2 s.
            loads[-1].send_signal(signal.SIGUSR2)
        if not options.no_node_faults:
            await injector.inject_faults(end_time)
        if options.applications:
            await asyncio.sleep(end_time - time.time())
            price_changes.cancel()
        await cluster.wait_for_recovery(cluster.nodes)
    except TimeoutError as error:
        print(error, flush=True)
        failures.append(str(error))
    for load in loads:
        if await load.wait():
            failures.append(f"a load process exited with code {load.returncode}")
    for node in cluster.routers:
        lines = [line for line in node.log_file.read_text().splitlines() if DEFECT_PATTERN.search(line)]
        failures += [f"{node.log_file}: {line[:200]} ... {line[-300:]}" for line in lines]
    await injector.restart_exited_nodes()
    for node in cluster.nodes:
        lines = CHILD_EXIT_PATTERN.findall(node.log_file.read_text())
        kill_count = sum(
            (fault.kind, fault.node_id) == ("kill_process", node.node_id) for fault in injector.record.faults
        )
        if len(lines) > kill_count:
            failures.append(f"{node.log_file}: {len(lines)} processes exited, but {kill_count=}: {lines[-1][:300]}")
    write_record(options.output_directory / "faults.msgpack.gz", injector.record)
