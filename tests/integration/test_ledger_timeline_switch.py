"""A sample of benchmarks/ledger_timeline_sweep.py."""

from benchmarks.ledger_timeline_sweep import POSTGRES_PARAMETERS, Trial, TrialRun
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import start_ledger


async def test_commits_after_a_crash_at_a_segment_boundary_survive_the_loss_of_the_new_primary(
    start_cluster: ClusterFactory,
) -> None:
    cluster, _ = await start_ledger(start_cluster, *POSTGRES_PARAMETERS)

    assert await TrialRun(cluster, Trial("segment_boundary", "commit", "promoted", "wipe")).find_violations() == []


async def test_standby_that_ends_while_it_receives_the_first_segment_stays_readable(
    start_cluster: ClusterFactory,
) -> None:
    cluster, _ = await start_ledger(start_cluster, *POSTGRES_PARAMETERS)

    assert await TrialRun(cluster, Trial("shutdown", "first_segment", "follower", "kill")).find_violations() == []
