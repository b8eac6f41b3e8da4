"""Open bugs of deletions. Each test asserts that deleted text leaves the disks. journal/bugs/ has the causes."""

import pytest

from nobleflow.journal.messages import EntryKind
from nobleflow.journal.storage import records as log_records
from nobleflow.streams.records import Tokens, decode_records
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.stored_streams import query_stream


def read_logged_token_ids(router):
    return b"".join(
        record.token_ids
        for name, data in router.disks[0].files.items()
        if name.endswith(".log")
        for _, entry in log_records.decode_records(bytes(data), log_records.FILE_HEADER_BYTES)
        if entry and entry.kind == EntryKind.DATA
        for record in decode_records(entry.payload)
        if isinstance(record, Tokens)
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overwrites-1: only prompts are overwritten in a log")
def test_overwrites_1_deleted_answer_leaves_a_full_disk_with_two_routers_left():
    with check_setup():
        cluster = SimulatedCluster().start(1)
        leader, full, lost = cluster.routers
        client = cluster.open_stream(router=leader, answer_length=20)
        cluster.run_until(lambda: client.is_finished)
        assert query_stream(cluster, leader, client, deletes=True) == "not_found"
        lost.kill()
        full.disks[0].free_bytes = 0
        assert len(token_ids := read_logged_token_ids(full)) == 4 * 20
        cluster.advance_time(60)

    assert token_ids not in read_logged_token_ids(full)
