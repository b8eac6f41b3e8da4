"""Open bugs of deletions. Each test asserts that deleted text is gone. journal/bugs/ has the causes."""

import contextlib

import aiohttp
import pytest

from nobleflow.journal.messages import EntryKind
from nobleflow.journal.storage import records as log_records
from nobleflow.streams.records import Tokens, decode_records
from tests.integration.conftest import start_probe  # noqa: F401
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.stored_streams import query_stream, store_two_streams
from tests.support.integration.stored_responses import delete_response, fetch_read_statuses, store_response
from tests.support.waiting import wait_until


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restores-7: a restore loses the ledger's deletions")
async def test_restores_7_router_that_missed_a_deletion_serves_nothing_after_a_restore(start_probe):  # noqa: F811
    with check_setup():
        probe = await start_probe(worker_count=0, router_options={"segment_duration_seconds": 1})
        cluster, receipt = probe.cluster, await store_response(probe)
        [ledger], (deleting, _, stale) = cluster.ledger_nodes, cluster.routers
        await cluster.kill([stale])
        await cluster.save_snapshot(ledger)
        await delete_response(probe, deleting, receipt)
        await cluster.kill(cluster.routers)
        await cluster.restart(ledger, disk="snapshot")
        await cluster.restart(stale)

    async def fetch_final_statuses():
        with contextlib.suppress(aiohttp.ClientError):
            return await fetch_read_statuses(probe, stale, receipt) - {503}

    assert 200 not in await wait_until(fetch_final_statuses, interval_seconds=0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unlisted-13: no disk and no ledger has the deletion")
def test_unlisted_13_failed_deletion_on_two_full_disks_completes_after_an_outage_of_the_ledger():
    with check_setup():
        cluster, deleted, kept = store_two_streams()
        lost, *full_routers = cluster.routers
        cluster.ledger.outage_started_at = cluster.events.now
        for router in full_routers:
            router.disks[0].free_bytes = 0
        assert query_stream(cluster, lost, deleted, deletes=True) == "unavailable"
        cluster.lose_router(lost)
        for router in full_routers:
            router.kill()
            router.disks[0].free_bytes = 1 << 40
            router.start()
        cluster.ledger.outage_started_at = None
        cluster.advance_time(15)
        assert query_stream(cluster, full_routers[0], kept) is None

    assert query_stream(cluster, full_routers[0], deleted, deletes=True) == "not_found"
