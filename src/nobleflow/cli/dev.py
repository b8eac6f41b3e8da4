"""`nobleflow dev`: a local cluster that runs until it is interrupted."""

import asyncio
import contextlib
import json
import shlex
import shutil
import signal
import sys
from collections.abc import Coroutine
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlencode

import typer

from nobleflow.cli.common import DEFAULT_DATA_DIR, CommandError, escape_control_characters
from nobleflow.localcluster import ClusterConfig, ClusterError, LedgerKind, LocalCluster, Node
from nobleflow.localcluster.config import SIMULATED_LIMITS, validate_router_count
from nobleflow.localcluster.control import serve_control
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.audits import ModelAudit

app = typer.Typer()

_EXIT_POLL_INTERVAL_SECONDS = 0.25


@app.command("dev")
def run_dev(
    routers: Annotated[int, typer.Option(help="Number of routers; at least 3.")] = 3,
    workers: Annotated[int, typer.Option(min=0, help="Number of simulated workers.")] = 8,
    data_dir: Annotated[
        Path, typer.Option(file_okay=False, envvar="NOBLEFLOW_DATA_DIR", help="Holds all data, secrets and logs.")
    ] = DEFAULT_DATA_DIR,
    base_port: Annotated[
        int, typer.Option(min=1, max=65_535, help="The first router's HTTP port. The other ports follow it.")
    ] = 8400,
    ledger: Annotated[LedgerKind, typer.Option(help="One SQLite node, or three PostgreSQL nodes.")] = "sqlite",
    processes_per_router: Annotated[int, typer.Option(min=1, max=64, help="Processes of each router.")] = 1,
    audit_ratio: Annotated[float, typer.Option(min=0, max=1, help="Run an auditor, with this sample ratio.")] = 0.0,
) -> None:
    """Run a local cluster of routers, a ledger and simulated workers until interrupted."""
    validate_router_count(routers)
    config = ClusterConfig(
        directory=data_dir,
        router_count=routers,
        processes_per_router=processes_per_router,
        worker_count=workers,
        ledger=ledger,
        base_port=base_port,
        audit=ModelAudit(audit_ratio, SIMULATED_LIMITS) if audit_ratio else None,
    )
    run_until_signal(_serve_cluster(config))


def run_until_signal(main: Coroutine[Any, Any, None]) -> bool:
    """Run `main`, which owns a local cluster. Return False if a termination signal cancelled it."""

    async def supervise_task() -> bool:
        task = asyncio.create_task(main)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        return not task.cancelled()

    try:
        return run_event_loop(supervise_task())
    except (ClusterError, OSError) as error:
        summary, *log_lines = str(error).splitlines()
        for line in log_lines:
            print(escape_control_characters(line), file=sys.stderr)
        raise CommandError(summary) from error


async def _serve_cluster(config: ClusterConfig) -> None:
    print(
        f"Starting {config.router_count} routers, a {config.ledger} ledger and {config.worker_count} workers...",
        file=sys.stderr,
    )
    async with LocalCluster(config) as cluster, serve_control(cluster) as control_url:
        if config.audit:
            await cluster.add_auditor()
        print(_build_summary(cluster, control_url), flush=True)
        await _report_exits(cluster)


def _build_summary(cluster: LocalCluster, control_url: str) -> str:
    page_settings = {
        "api_key": cluster.api_key,
        "admin_token": cluster.admin_token,
        "control_url": control_url,
    }
    body = json.dumps({"model": cluster.model, "messages": [{"role": "user", "content": "Tell me about tides."}]})
    is_default_directory = cluster.config.directory == DEFAULT_DATA_DIR
    directory_flags = [] if is_default_directory else ["--data-dir", str(cluster.directory.path)]
    return f"""\
Nobleflow is ready. Press Ctrl-C to stop it.

  Routers   {"  ".join(cluster.router_urls)}
  Workers   join at {cluster.worker_urls[0]}
  Model     {cluster.model}
  API key   {cluster.api_key}
  Nodes     {cluster.cluster_file}
  Logs      {cluster.directory.logs_directory}

Chat in a browser, with buttons that kill the worker or the router mid-answer:

  {cluster.router_urls[0]}/#{urlencode(page_settings, safe=":/,")}

Or in another terminal:

  {shlex.join([_find_program(), "chat", *directory_flags])}

  curl --no-buffer {cluster.router_urls[0]}/v1/streams \\
    -H 'Authorization: Bearer {cluster.api_key}' \\
    -H 'Content-Type: application/json' \\
    -d {shlex.quote(body)}
"""


def _find_program() -> str:
    """Return `nobleflow`, or the path of the script if its virtual environment is not on PATH."""
    script = Path(sys.executable).with_name("nobleflow")
    return str(script) if script.exists() and not shutil.which("nobleflow") else "nobleflow"


async def _report_exits(cluster: LocalCluster) -> None:
    stopped_nodes: list[Node] = []
    while True:
        await asyncio.sleep(_EXIT_POLL_INTERVAL_SECONDS)
        earlier_nodes, stopped_nodes = stopped_nodes, [node for node in cluster.nodes if not node.is_running]
        for node in stopped_nodes:
            if node not in earlier_nodes:
                exit_code = await node.wait_for_exit()
                print(f"{node.node_id} exited with code {exit_code}; its log is {node.log_file}", file=sys.stderr)
