"""Fixtures that start real clusters."""

import contextlib
import os
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

import hypothesis
import pytest

from nobleflow.localcluster import ClusterConfig, LocalCluster, PortAllocator, PrivilegeError

pytest.register_assert_rewrite("tests.support")
pytest_plugins = [
    "tests.support.integration.billing_scenarios",
    "tests.support.network_namespaces",
    "tests.support.unit.api",
    "tests.support.unit.ledger_nodes",
]

hypothesis.settings.register_profile("seeded", derandomize=True, deadline=None)
hypothesis.settings.load_profile("seeded")

ClusterFactory = Callable[..., Awaitable[LocalCluster]]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call() -> Iterator[None]:
    """Skip a test whose faults need root privileges, except in CI, where it fails."""
    try:
        return (yield)
    except PrivilegeError as error:
        if os.environ.get("CI"):
            raise
        pytest.skip(str(error))


@pytest.fixture
def allocate_port() -> Iterator[Callable[..., int]]:
    """`allocate_port(port_count=1)` returns the first of that many free ports, which no parallel test gets."""
    with contextlib.closing(PortAllocator()) as allocator:
        yield allocator.allocate_ports


@pytest.fixture
async def start_cluster(tmp_path: Path) -> AsyncIterator[ClusterFactory]:
    """`await start_cluster(**fields)` takes the fields of ClusterConfig. A failed test's report shows the logs.

    The test fails if a server process crashes. One that kills a process itself calls `node.pop_unplanned_exits()`.
    """
    clusters: list[LocalCluster] = []

    async def start(**fields: Any) -> LocalCluster:
        cluster = LocalCluster(ClusterConfig(**{"directory": tmp_path / f"cluster-{len(clusters)}", **fields}))
        clusters.append(cluster)
        await cluster.start()
        return cluster

    yield start
    exits = [
        item
        for cluster in clusters
        for node in (*cluster.routers, *cluster.ledger_nodes)
        for item in node.pop_unplanned_exits()
    ]
    for cluster in clusters:
        for node in cluster.nodes:
            if node.was_started:
                print(f"--- {node.log_file}\n{node.read_log_tail()}", file=sys.stderr)
        await cluster.stop()
    # A router exits with code 0 after `nobleflow drain`.
    assert [item for item in exits if item.exit_code] == [], "a server process exited unexpectedly"


@pytest.fixture
async def cluster(start_cluster: ClusterFactory) -> LocalCluster:
    return await start_cluster(worker_count=4)
