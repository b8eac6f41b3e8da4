from collections import Counter
from random import Random

import pytest

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.lease import SourceLease
from nobleflow.cluster.lease_table import SEARCHES_PER_CHECK, LeaseTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.streams.messages import RenewReaderGroup, Unsubscribe

LOCAL_ID, SOURCE_ID = 1, 2
SEGMENT_ID = build_segment_id((2, 3, 4), 0, Random(0))


def create_table(lease_count):
    outbox = Outbox(LOCAL_ID, lambda: None, lambda: None, lambda segment_id: [SOURCE_ID], CongestionMonitor(LOCAL_ID))
    table = LeaseTable(outbox, RenewReaderGroup, boot_id=7)
    leases = [
        SourceLease(build_receipt(SEGMENT_ID, index, "wallet"), LOCAL_ID, None, 0) for index in range(lease_count)
    ]
    for lease in leases:
        table.add_lease(lease, lease)
    return outbox, table, leases


@pytest.mark.parametrize(("lease_count", "expected_counts"), [(SEARCHES_PER_CHECK, {12}), (100, {12, 3})])
def test_searches_beyond_the_limit_are_repeated_a_quarter_as_often(lease_count, expected_counts):
    outbox, table, _ = create_table(lease_count)
    counts = Counter()

    for now in range(12):
        for lease in table.check_timeouts(now):
            if not table.skip_renewal(lease, now):
                lease.send_renewal(outbox, Unsubscribe(lease.receipt, 0), now)
                counts[lease] += 1

    assert len(counts) == lease_count and set(counts.values()) == expected_counts


def test_only_a_grant_of_the_last_renewal_joins_a_group():
    _, table, [lease] = create_table(1)
    first_id, last_id = table.start_renewal(lease), table.start_renewal(lease)

    table.confirm_lease(lease, SOURCE_ID, first_id, 0)
    assert lease in table.ungrouped
    table.confirm_lease(lease, SOURCE_ID, last_id, 0)
    assert lease not in table.ungrouped and table.list_holders(SOURCE_ID) == [lease]


def test_group_of_a_silent_source_searches_after_the_lease_timeout():
    outbox, table, [lease] = create_table(1)
    table.confirm_lease(lease, SOURCE_ID, table.start_renewal(lease), 0)
    table.confirm_group(SOURCE_ID, [], 0.5)

    assert table.check_timeouts(1.15) == []
    assert outbox.take_batches() == {SOURCE_ID: [RenewReaderGroup([lease.renewal_id])]}
    assert table.check_timeouts(1.25) == [lease] and lease.source_id is None
