"""A whole run: on a local cluster, or as one host of a cluster that spans machines."""

import asyncio
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from nobleflow.bench.checker import check_history
from nobleflow.bench.host import HostOptions, run_host
from nobleflow.bench.node_faults import HostedNodes
from nobleflow.bench.progress import print_status
from nobleflow.bench.report.figures import Report, build_report
from nobleflow.bench.report.files import write_report_files
from nobleflow.bench.report.measurements import load_measurements
from nobleflow.bench.server_monitor import MonitoredNode
from nobleflow.bench.settings import ClientApi, RunSettings, read_cluster_description
from nobleflow.bench.workload import Workload
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.config import SIMULATED_LIMITS
from nobleflow.network.tasks import run_background_tasks
from nobleflow.protocol.audits import ModelAudit


async def run_on_local_cluster(
    workload_name: str, workload: Workload, scale: float, api: ClientApi, config: ClusterConfig, options: HostOptions
) -> None:
    print_status(f"starting {config.router_count} routers and the {config.ledger} ledger in {config.directory}")
    if audit := workload.audit:
        config = replace(config, audit=ModelAudit(audit.sample_ratio, SIMULATED_LIMITS, audit.suspension_s))
    async with LocalCluster(config) as cluster:
        settings = RunSettings(
            workload_name=workload_name,
            workload=workload,
            scale=scale,
            cluster=read_cluster_description(cluster.cluster_file),
            secrets=cluster.secrets,
            api=api,
        )
        servers = (*cluster.routers, *cluster.ledger_nodes)
        nodes = [MonitoredNode(node, node.kind, node.data_directory) for node in servers]
        if workload.audit:
            await cluster.add_auditor({"length_from_seed": True})
        interval_seconds = workload.audit and workload.audit.auditor_kill_interval_s
        with run_background_tasks([partial(_restart_auditor, cluster, interval_seconds)] if interval_seconds else []):
            await run_host(settings, options, cluster, nodes)


async def _restart_auditor(cluster: LocalCluster, interval_seconds: float) -> None:
    while True:
        await asyncio.sleep(interval_seconds)
        await cluster.restart(cluster.auditors[0])


async def run_as_host(settings: RunSettings, options: HostOptions, node_ids: list[str], log_directory: Path) -> None:
    async with HostedNodes(settings.cluster, node_ids, log_directory) as nodes:
        await run_host(settings, options, nodes, nodes.monitored_nodes)


def evaluate_history(
    directory: Path, workload: Workload, parameters: dict[str, Any], report_paths: list[Path]
) -> Report:
    print_status("checking the history")
    result = check_history(directory)
    measurements = load_measurements(directory)
    report = build_report(
        measurements,
        parameters=parameters,
        fault_names=[fault.name for fault in workload.faults],
        check_result=result,
    )
    for path in report_paths:
        write_report_files(report, measurements, path)
    return report
