"""`drain` succeeds only on a status in which no counted copy belongs to a draining router."""

import pytest

from nobleflow.api.operations import ClusterStatus, ClusterTotals, Percentiles, RouterStatus
from nobleflow.cli.operations import _is_independent


def build_status(states):
    routers = [
        RouterStatus(f"router-{index}", "", "", state, 1, 1, 0, 0, 0, 0.0, []) for index, state in enumerate(states)
    ]
    totals = ClusterTotals(0, 0, 0, 0, 0, 0, 0.0, 0, 0, 0, min_copy_count=min(len(routers), 3))
    return ClusterStatus("router-0", routers, totals, Percentiles(0, None, None))


@pytest.mark.parametrize("serving_count", [1, 2, 3])
def test_drain_does_not_succeed_while_another_router_drains(serving_count):
    states = ["serving"] * serving_count

    assert _is_independent(build_status(states), "retired")
    assert not _is_independent(build_status([*states, "draining"]), "retired")
