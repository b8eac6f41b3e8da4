"""A grant lasts as long as its holder lists it."""

from unittest.mock import Mock

from nobleflow.cluster.lease_grants import GrantTable
from nobleflow.scheduling.handoff.job_proxy import JobProxy

HOLDER_ID = 7


def test_group_renews_only_the_grants_that_it_lists():
    table = GrantTable()
    grants = [table.grant_renewal(HOLDER_ID, renewal_id, 1.0) for renewal_id in (1, 2, 3)]
    assert table.renew_group(HOLDER_ID, [1, 2], 2.0) == []
    assert table.renew_group(HOLDER_ID, [1, 4], 3.0) == [4]
    assert [grant.renewed_at for grant in grants] == [3.0, 2.0, 1.0]


def test_job_is_silent_from_the_last_renewal_of_its_grant():
    pauses = Mock(measure_running_seconds=lambda since, now: now - since)
    table, job = GrantTable(), JobProxy(Mock(), pauses, Mock(), "worker", HOLDER_ID, 1.0)
    job.renew_lease(table.grant_renewal(HOLDER_ID, 1, 1.0))
    table.renew_group(HOLDER_ID, [1], 3.0)
    assert job.measure_silent_seconds(4.0) == 1.0
