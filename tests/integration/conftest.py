"""Fixtures of the tests that check a cluster from outside."""

from collections.abc import AsyncIterator
from typing import Any

import pytest

from nobleflow.localcluster import LocalCluster
from tests.conftest import ClusterFactory
from tests.support.integration.probe import Probe, ProbeFactory


@pytest.fixture
async def start_probe(start_cluster: ClusterFactory) -> AsyncIterator[ProbeFactory]:
    """`await start_probe(**fields)` starts a cluster with those ClusterConfig fields and returns a Probe for it.

    `await start_probe(cluster)` returns a further probe, with a wallet of its own, for a running cluster.
    """
    probes: list[Probe] = []

    async def start(cluster: LocalCluster | None = None, *, balance: int = 10_000_000, **fields: Any) -> Probe:
        cluster = cluster or await start_cluster(**fields)
        probes.append(Probe(cluster, await cluster.create_wallet(balance), balance))
        return probes[-1]

    yield start
    for probe in probes:
        await probe.close()


@pytest.fixture
async def probe(start_probe: ProbeFactory) -> Probe:
    """A probe for three routers and a ledger, without workers."""
    return await start_probe()


@pytest.fixture
async def shared_probe(shared_cluster: LocalCluster, start_probe: ProbeFactory) -> Probe:
    """A probe with a new wallet for the module's `shared_cluster`."""
    return await start_probe(shared_cluster)
