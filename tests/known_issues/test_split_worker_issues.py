"""An open bug of a worker that both sides of a partition need. See journal/bugs."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.support.simulation.router_scenarios import partition_between_streams


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="split-2: a worker has only one connection")
def test_split_2_only_worker_serves_its_streams_on_both_sides_of_a_partition():
    with check_setup():
        cluster, _, clients = partition_between_streams(0, ())
        for worker in cluster.workers[1:]:
            worker.drop()
        cluster.advance_time(20)
        assert not all(client.end for client in clients)

    assert not any(client.end for client in clients)
