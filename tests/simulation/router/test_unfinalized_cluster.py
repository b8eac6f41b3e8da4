"""Random faults in a cluster that is being upgraded. All other simulated clusters have the newest version."""

import pytest

from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.scenario import LOAD_SECONDS, run_scenario


@pytest.mark.parametrize("is_finalized", [False, True], ids=["stays", "rises"])
@pytest.mark.parametrize("kind", ["faults", "clients", "workers"])
def test_promises_hold_at_the_oldest_version_and_while_it_rises(monkeypatch, kind, is_finalized):
    start, clusters = SimulatedCluster.start, []

    def start_at_oldest_version(cluster, *arguments, **options):
        clusters.append(cluster)
        cluster.cluster_version.value = SUPPORTED_VERSIONS.oldest
        start(cluster, *arguments, **options)
        if is_finalized:
            cluster.events.schedule(LOAD_SECONDS / 2, cluster.cluster_version.raise_to, SUPPORTED_VERSIONS.newest)
        return cluster

    monkeypatch.setattr(SimulatedCluster, "start", start_at_oldest_version)

    assert sum(run_scenario(kind, seed)["tokens"] for seed in range(4)) > 0
    expected_version = SUPPORTED_VERSIONS.newest if is_finalized else SUPPORTED_VERSIONS.oldest
    assert [cluster.cluster_version.value for cluster in clusters] == [expected_version] * 4
