"""`nobleflow bench` and its companions. Imports of numpy and matplotlib are deferred for `--help`."""

import contextlib
import importlib.util
import math
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import typer

from nobleflow.bench.settings import BenchError, ClientApi, RunSettings, read_cluster_description
from nobleflow.bench.topology import describe_cluster
from nobleflow.bench.workload import Workload, WorkloadError, override_workload, read_workload
from nobleflow.cli.common import CommandError, ExitCode, JsonOption, print_json, print_table, split_list
from nobleflow.ledger.client import LedgerError, LedgerUnavailableError
from nobleflow.localcluster import ClusterConfig, ClusterError, LedgerKind
from nobleflow.network.addresses import parse_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.secrets_file import read_secrets

app = typer.Typer()

WorkloadArgument = Annotated[Path, typer.Argument(metavar="WORKLOAD.toml", help="See workloads/README.md.")]
ScaleOption = Annotated[float, typer.Option(help="Multiplies the request rate, the fleet, the wallets and the faults.")]
ApiOption = Annotated[ClientApi, typer.Option(help="Clients create streams with this API.")]
ReportOption = Annotated[
    Path | None, typer.Option(help="Write the JSON report here, with a .png and a .npz beside it.")
]
HistoryOption = Annotated[Path | None, typer.Option(help="Keep the history, logs and report in this new directory.")]
SeedOption = Annotated[int | None, typer.Option(help="Replaces the workload's seed.")]
DurationOption = Annotated[float | None, typer.Option(help="Replaces duration_s. Later faults are left out.")]
WarmupOption = Annotated[float | None, typer.Option(help="Replaces warmup_s.")]
RouterOptionsOption = Annotated[
    list[str] | None, typer.Option(metavar="KEY=VALUE", help="Replaces a router default. Repeatable.")
]
LoadProcessesOption = Annotated[
    int | None, typer.Option(min=1, max=256, help="Load processes on this host. Default: one for each 500 workers.")
]


@dataclass(frozen=True)
class _Run:
    workload: Workload
    parameters: dict[str, Any]
    """Recorded in the report."""
    history_directory: Path
    log_directory: Path
    report_paths: list[Path]


@app.command("bench")
def run_bench(
    workload_file: WorkloadArgument,
    scale: ScaleOption = 0.01,
    api: ApiOption = "native",
    routers: Annotated[int, typer.Option(help="Number of routers.")] = 3,
    processes_per_router: Annotated[int, typer.Option(help="Processes of each router.")] = 1,
    ledger: Annotated[LedgerKind, typer.Option(help="One SQLite node, or three PostgreSQL nodes.")] = "sqlite",
    server_cpus: Annotated[
        str | None, typer.Option(metavar="FIRST-LAST", help="Pins each router process to one of these CPUs.")
    ] = None,
    slow_cpus: Annotated[
        str | None, typer.Option(metavar="FIRST-LAST", help="Halves the speed of these CPUs. Needs root.")
    ] = None,
    tls: Annotated[bool, typer.Option("--tls", help="Encrypt every connection. Clients resume no session.")] = False,
    report: ReportOption = None,
    history: HistoryOption = None,
    seed: SeedOption = None,
    duration: DurationOption = None,
    warmup: WarmupOption = None,
    load_processes: LoadProcessesOption = None,
    router_option: RouterOptionsOption = None,
) -> None:
    """Run a workload and its faults on a new local cluster, check the history and report the figures."""
    _require_fast_path()
    from nobleflow.bench.contention import halve_cpu_speeds
    from nobleflow.bench.host import HostOptions
    from nobleflow.bench.node_faults import needs_disk_faults, needs_network_faults
    from nobleflow.bench.run import run_on_local_cluster

    router_options = dict(map(_parse_router_option, router_option or ()))
    cpus = () if server_cpus is None else _parse_cpu_range("server_cpus", server_cpus)
    contended_cpus = () if slow_cpus is None else _parse_cpu_range("slow_cpus", slow_cpus)
    with _open_run(workload_file, scale, seed, duration, warmup, report, history) as run:
        faults = [fault for fault in run.workload.faults if fault.start_s < run.workload.duration_s]
        if run.workload.clients.priority_share:
            router_options.setdefault("priority_wallet_ids", "*")
        config = ClusterConfig(
            directory=run.history_directory / "cluster",
            router_count=routers,
            processes_per_router=processes_per_router,
            zone_count=run.workload.zone_count,
            ledger=ledger,
            router_options=router_options,
            server_cpus=cpus,
            tls=tls,
            network_faults=any(map(needs_network_faults, faults)),
            disk_faults=any(map(needs_disk_faults, faults)),
        )
        options = HostOptions(history_directory=run.history_directory, process_count=load_processes)
        with halve_cpu_speeds(contended_cpus):
            run_event_loop(run_on_local_cluster(workload_file.stem, run.workload, scale, api, config, options))
        for log_file in config.directory.glob("logs/*.log"):
            shutil.move(log_file, run.log_directory)
        shutil.rmtree(config.directory)
        _report_run(
            run,
            api=api,
            routers=routers,
            processes_per_router=processes_per_router,
            ledger=ledger,
            server_cpus=server_cpus,
            slow_cpus=slow_cpus,
            tls=tls,
            router_options=router_options,
        )


@app.command("bench-host")
def run_bench_host(
    workload_file: WorkloadArgument,
    cluster_file: Annotated[Path, typer.Option(help="The cluster's description, in the format of cluster.json.")],
    scale: ScaleOption = 0.01,
    api: ApiOption = "native",
    host_index: Annotated[int, typer.Option(min=0, help="Host 0 coordinates, checks and reports.")] = 0,
    host_count: Annotated[int, typer.Option(min=1, help="Number of hosts that run this command.")] = 1,
    load_host_count: Annotated[int | None, typer.Option(min=1, help="Only the first N hosts generate load.")] = None,
    load_shares: Annotated[
        str | None, typer.Option(help="The relative load of each of those hosts, such as 2,1,1. Default: equal.")
    ] = None,
    coordinator: Annotated[str, typer.Option(help="host:port on which host 0 listens.")] = "127.0.0.1:8390",
    run_node: Annotated[
        list[str] | None, typer.Option(metavar="ID", help="Start, measure and fail this node here. Repeatable.")
    ] = None,
    start_time: Annotated[float | None, typer.Option(help="Unix time of time 0. Default: when all are ready.")] = None,
    print_faults: Annotated[bool, typer.Option("--print-faults", help="Print the node faults and exit.")] = False,
    report: ReportOption = None,
    history: HistoryOption = None,
    seed: SeedOption = None,
    duration: DurationOption = None,
    warmup: WarmupOption = None,
    load_processes: LoadProcessesOption = None,
) -> None:
    """Run one host's share of a workload against a cluster on any machines. See docs/benchmarking.md."""
    _require_fast_path()
    from nobleflow.bench.host import HostOptions
    from nobleflow.bench.run import run_as_host

    load_host_count = load_host_count or host_count
    if host_index >= host_count or load_host_count > host_count:
        raise ConfigError(f"{host_index=} must be less than {host_count=}, and {load_host_count=} must not exceed it")
    shares = _parse_load_shares(load_shares, load_host_count)
    cluster = read_cluster_description(cluster_file)
    with _open_run(workload_file, scale, seed, duration, warmup, report, history) as run:
        settings = RunSettings(
            workload_name=workload_file.stem,
            workload=run.workload,
            scale=scale,
            cluster=cluster,
            api=api,
            secrets=read_secrets(Path(cluster.secrets_file)),
        )
        if print_faults:
            _print_node_faults(settings)
            return
        options = HostOptions(
            history_directory=run.history_directory,
            process_count=load_processes,
            host_index=host_index,
            host_count=host_count,
            load_shares=shares,
            coordinator_address=parse_address(coordinator),
            start_unix_time=start_time,
        )
        run_event_loop(run_as_host(settings, options, run_node or [], run.log_directory))
        if host_index == 0:
            _report_run(
                run,
                api=api,
                routers=len(cluster.routers),
                ledger_nodes=len(cluster.ledger),
                tls=bool(cluster.tls_ca_file),
                hosts=host_count,
                load_hosts=load_host_count,
                load_shares=load_shares,
                router_command=" ".join(cluster.routers[0].command),
            )


@app.command("bench-describe")
def print_cluster_description(
    router_hosts: Annotated[str, typer.Option(help="One host for each router, separated by commas.")],
    ledger_hosts: Annotated[str, typer.Option(help="One host for SQLite, or three for PostgreSQL.")],
    secrets_file: Annotated[Path, typer.Option(help="The path of the cluster's secrets file on every host.")],
    data_dir: Annotated[Path, typer.Option(help="Each node stores its data in a subdirectory of this one.")],
    processes_per_router: Annotated[int, typer.Option(min=1, help="Processes of each router.")] = 1,
    router_cpus: Annotated[str | None, typer.Option(help="Pins each router to these CPUs, such as 0-3.")] = None,
    zone_count: Annotated[int, typer.Option(min=0, help="The workload's zone_count, if it has one.")] = 0,
    base_port: Annotated[int, typer.Option(min=1, max=65000, help="The first port on each host.")] = 8400,
    tls_dir: Annotated[
        Path | None, typer.Option(help="Use TLS, with new certificates in this directory. Copy it to every host.")
    ] = None,
    router_option: RouterOptionsOption = None,
) -> None:
    """Print a cluster file for bench-host. Without --tls-dir, the network must be trusted."""
    cluster = describe_cluster(
        router_hosts=split_list(router_hosts),
        ledger_hosts=split_list(ledger_hosts),
        secrets_file=secrets_file,
        data_directory=data_dir.resolve(),
        base_port=base_port,
        router_options={"processes": processes_per_router, **dict(map(_parse_router_option, router_option or ()))},
        router_cpus=router_cpus,
        zone_count=zone_count,
        tls_directory=tls_dir,
    )
    print_json(cluster)


@app.command("bench-pool")
def print_pooled_stalls(
    runs: Annotated[list[Path], typer.Argument(help="Report files or history directories.")],
    as_json: JsonOption = False,
) -> None:
    """Print the stall percentiles over all streams of several runs."""
    from nobleflow.bench.report.figures import encode_json
    from nobleflow.bench.report.files import pool_stalls
    from nobleflow.bench.report.summary import format_percentile_table

    stalls, priority_stalls = pool_stalls(runs), pool_stalls(runs, "priority_stall_seconds")
    if as_json:
        print(encode_json({"stall_seconds": stalls, "priority_stall_seconds": priority_stalls}).decode())
    else:
        rows = stalls | {f"priority: {name}": row for name, row in priority_stalls.items()}
        print("\n".join(format_percentile_table(rows)))


@contextlib.contextmanager
def _open_run(
    workload_file: Path,
    scale: float,
    seed: int | None,
    duration: float | None,
    warmup: float | None,
    report: Path | None,
    history: Path | None,
) -> Iterator[_Run]:
    """Validate the arguments before anything starts, and turn the failures of a run into command errors."""
    from nobleflow.bench.report.files import HISTORY_REPORT_NAME

    if not 0 < scale < math.inf:
        raise ConfigError(f"{scale=} must be a positive number")
    if history is not None and history.exists() and (not history.is_dir() or any(history.iterdir())):
        raise ConfigError(f"history={str(history)!r} must be a new or empty directory")
    if report is not None and (report.is_dir() or report.suffix in (".png", ".npz")):
        raise ConfigError(f"report={str(report)!r} must name a JSON file")
    try:
        workload = read_workload(workload_file)
        workload = override_workload(workload, seed=seed, duration_seconds=duration, warmup_seconds=warmup)
        overrides = {"seed": seed, "duration_s": duration, "warmup_s": warmup}
        parameters = {
            "workload": workload_file.stem,
            "scale": scale,
            **{name: getattr(workload, name) for name in overrides},
            "overridden": [name for name, value in overrides.items() if value is not None],
            "cpu_count": os.cpu_count(),
        }
        with tempfile.TemporaryDirectory(prefix="nobleflow-bench-") as temporary_name:
            history_directory = history or Path(temporary_name) / "history"
            report_paths = [path for path in (report, history and history / HISTORY_REPORT_NAME) if path]
            log_directory = history_directory / "logs"
            for directory in (log_directory, *(path.parent for path in report_paths)):
                directory.mkdir(parents=True, exist_ok=True)
            yield _Run(workload, parameters, history_directory, log_directory, report_paths)
    except WorkloadError as error:
        raise ConfigError(str(error)) from error
    except (BenchError, ClusterError, LedgerError, LedgerUnavailableError, OSError) as error:
        raise CommandError(str(error)) from error


def _require_fast_path() -> None:
    if importlib.util.find_spec("bench_fastpath") is None:
        raise ConfigError(
            "the load generator's native module is not installed. It needs a C++20 compiler and the headers of "
            "OpenSSL 3 and Nettle (Debian: g++ libssl-dev nettle-dev). In a checkout, run: pip install ./tools/fastpath"
        )


def _report_run(run: _Run, **parameters: object) -> None:
    from nobleflow.bench.report.summary import format_summary
    from nobleflow.bench.run import evaluate_history

    report = evaluate_history(run.history_directory, run.workload, run.parameters | parameters, run.report_paths)
    print(format_summary(report))
    if report.violation_count or report.unplanned_exit_count or not report.valid:
        raise typer.Exit(ExitCode.FAILURE)


def _print_node_faults(settings: RunSettings) -> None:
    from nobleflow.bench.node_faults import build_fault_record
    from nobleflow.bench.schedule import draw_node_faults

    faults = map(build_fault_record, draw_node_faults(settings.workload, settings.router_ids, settings.ledger_ids))
    print_table(
        ["start", "end", "name", "kind", "variant", "nodes"],
        [
            (f"{f.started_at:.1f}", f"{f.ended_at:.1f}", f.name, f.kind, f.variant or None, ",".join(f.target_ids))
            for f in faults
        ],
    )


def _parse_cpu_range(name: str, text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,4})-([0-9]{1,4})", text)
    cpus = range(int(match[1]), int(match[2]) + 1) if match else range(0)
    if not cpus or not os.sched_getaffinity(0).issuperset(cpus):
        raise ConfigError(f"{name}={text!r} must be a range of usable CPUs, such as 0-3")
    return cpus


def _parse_load_shares(text: str | None, load_host_count: int) -> tuple[float, ...]:
    words = ["1"] * load_host_count if text is None else split_list(text)
    if len(words) != load_host_count or not all(re.fullmatch(r"[1-9][0-9]{0,3}", word) for word in words):
        raise ConfigError(f"load_shares={text!r} must be {load_host_count} integers from 1 to 9999")
    return tuple(map(float, words))


def _parse_router_option(text: str) -> tuple[str, object]:
    key, separator, value = text.partition("=")
    if not key or not separator:
        raise ConfigError(f"router_option={text!r} must have the form KEY=VALUE")
    key = key.replace("-", "_")
    return {"true": (key, True), "false": (f"no_{key}", True)}.get(value.lower(), (key, value))
