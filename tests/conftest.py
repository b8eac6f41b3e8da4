"""Fixtures that start real clusters."""

import asyncio
import contextlib
import gc
import os
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

import hypothesis
import pytest

from nobleflow.client.background_reports import get_unfinished_reports
from nobleflow.localcluster import ClusterConfig, LocalCluster, PortAllocator, PrivilegeError
from nobleflow.localcluster.incidents import UnplannedExit

pytest.register_assert_rewrite("tests.support")
pytest_plugins = [
    "tests.support.integration.billing_scenarios",
    "tests.support.integration.volunteers",
    "tests.support.network_namespaces",
    "tests.support.unit.api",
    "tests.support.unit.ledger_nodes",
]

hypothesis.settings.register_profile("seeded", derandomize=True, deadline=None)
hypothesis.settings.load_profile("seeded")

ClusterFactory = Callable[..., Awaitable[LocalCluster]]


def pytest_collection_finish() -> None:
    """Each full collection of the modules and the test items would stop some test for 0.4 s of CPU time."""
    gc.collect()
    gc.freeze()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Function) -> None:
    """A full collection of what earlier tests left would stop a cluster test's clients and proxies for seconds.

    Other tests do not freeze the heap, because that would keep the previous simulation's arenas mapped for ever.
    """
    if not {"start_cluster", "shared_cluster"}.isdisjoint(item.fixturenames):
        gc.collect()
        gc.freeze()
    elif "caplog" in item.fixturenames:
        gc.collect()  # asyncio logs an error when it finalizes an earlier test's failed future or pending task.


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call() -> Iterator[None]:
    """Skip a test whose faults need root privileges, except in CI, where it fails."""
    try:
        return (yield)
    except PrivilegeError as error:
        if os.environ.get("CI"):
            raise
        pytest.skip(str(error))


@pytest.fixture(autouse=True)
def cancel_close_reports() -> Iterator[None]:
    """They outlive their clients, and would reach a later test's server on the same port."""
    yield
    for report in get_unfinished_reports(os.getpid()).copy():
        report.cancel()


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
    crashes = [crash for cluster in clusters for crash in pop_server_crashes(cluster)]
    for cluster in clusters:
        print_log_tails(cluster)
        await cluster.stop()
    assert crashes == [], "a server process exited unexpectedly"


@pytest.fixture
async def cluster(start_cluster: ClusterFactory) -> LocalCluster:
    return await start_cluster(worker_count=4)


@pytest.fixture(scope="module")
def module_cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """The processes behind `shared_cluster`. They outlive each test's event loop."""
    fields = getattr(request.module, "SHARED_CLUSTER_FIELDS", {"worker_count": 4})
    cluster = LocalCluster(ClusterConfig(directory=tmp_path_factory.mktemp("shared-cluster"), **fields))
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        runner.run(cluster.start())
        yield cluster
        runner.run(cluster.stop())


@pytest.fixture
async def shared_cluster(module_cluster: LocalCluster) -> AsyncIterator[LocalCluster]:
    """One cluster for a module's tests without faults, with the ClusterConfig fields in its `SHARED_CLUSTER_FIELDS`.

    The tests run in any order, so each uses a wallet of its own. One that stops, pauses or adds a node fails.
    """

    def list_node_states() -> list[tuple[int, bool, bool]]:
        return [(node.pid, node.is_running, node.is_paused) for node in module_cluster.nodes]

    initial_states = list_node_states()
    async with module_cluster.open_clients():
        yield module_cluster
    print_log_tails(module_cluster)
    assert pop_server_crashes(module_cluster) == [], "a server process exited unexpectedly"
    assert list_node_states() == initial_states, "a test that changes nodes must use start_cluster"


def pop_server_crashes(cluster: LocalCluster) -> list[UnplannedExit]:
    """A router exits with code 0 after `nobleflow drain`."""
    servers = (*cluster.routers, *cluster.ledger_nodes)
    return [item for server in servers for item in server.pop_unplanned_exits() if item.exit_code]


def print_log_tails(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        if node.was_started:
            print(f"--- {node.log_file}\n{node.read_log_tail()}", file=sys.stderr)
