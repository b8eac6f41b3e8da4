"""Two running ledger nodes keep committing, whatever the third does. benchmarks/ledger_failover.py times the gaps."""

import asyncio
from functools import partial

from benchmarks.ledger_faults import (
    delay_links,
    find_postgres_process,
    get_log_sizes,
    slow_down_standby,
    wait_for_promotion,
)
from benchmarks.ledger_load import TIMEOUT_SECONDS, LedgerLoad, fetch_node_statuses, wait_until_fully_replicated
from nobleflow.localcluster.system import run_program
from tests.support.integration.commands import run_command
from tests.support.integration.ledger_scenarios import (
    assert_balance,
    deposit_credits,
    fetch_value,
    start_ledger,
    wait_for_status,
)
from tests.support.waiting import wait_until

LONG_TIMEOUTS = ("wal_sender_timeout=120s", "wal_receiver_timeout=120s")
"""A stopped process of the standby keeps its connection, also on a busy machine."""


async def test_commits_do_not_wait_for_a_slow_standby_and_the_status_reports_it(start_cluster):
    cluster, (primary, standby, _) = await start_ledger(start_cluster, *LONG_TIMEOUTS)
    load = LedgerLoad(cluster, operations_per_second=100, client_count=1)
    async with load.run():
        async with slow_down_standby(standby, sync_seconds=2.0):

            async def is_standby_slow():
                return (status := (await fetch_node_statuses(cluster)).get(standby.node_id)) and status.is_slow_standby

            await wait_until(is_standby_slow, TIMEOUT_SECONDS, 0.2)
            options = ["--data-dir", cluster.config.directory]
            assert "the standby is slow" in (await run_command("ledger", "status", *options, expected_code=4)).stdout

            async def is_commit_ahead_of_a_connected_standby():
                position = await fetch_value(primary, "SELECT pg_current_wal_lsn()::text")
                await load.wait_for_progress(0.1)
                query = f"SELECT count(*) = 2 AND min(flush_lsn) < '{position}' FROM pg_stat_replication"
                return await fetch_value(primary, query)

            await wait_until(is_commit_ahead_of_a_connected_standby, TIMEOUT_SECONDS)
        await wait_until_fully_replicated(cluster)
    assert await load.find_violations() == []


async def test_primary_that_resumes_during_its_failover_forces_no_clone_of_a_standby(start_cluster):
    """The slow standby is the one that would lose a tie. It keeps receiving WAL until its replay continues."""
    cluster, (primary, *standbys) = await start_ledger(start_cluster, *LONG_TIMEOUTS)
    slow_standby = max(standbys, key=lambda node: node.port)
    load = LedgerLoad(cluster, operations_per_second=200, client_count=1)
    async with load.run():
        await load.wait_for_progress()
        replay_process = find_postgres_process(slow_standby, "startup")
        replay_process.suspend()
        ballot_count = slow_standby.read_log().count("ballot joined")
        primary.pause()
        await wait_until(lambda: slow_standby.read_log().count("ballot joined") > ballot_count, TIMEOUT_SECONDS)
        position = await fetch_value(slow_standby, "SELECT pg_last_wal_receive_lsn()::text")
        primary.resume()
        await wait_until(partial(fetch_value, slow_standby, f"SELECT pg_last_wal_receive_lsn() > '{position}'"))
        replay_process.resume()
        await load.wait_for_progress()
        await wait_until_fully_replicated(cluster)
    assert await load.find_violations() == []
    assert [node.node_id for node in standbys if "cloning it again" in node.read_log()] == []


async def test_two_nodes_continue_while_the_successor_is_paused_at_its_promotion(start_cluster):
    cluster, (primary, *standbys) = await start_ledger(start_cluster)
    log_sizes = get_log_sizes(standbys)
    primary.pause()
    successor = await asyncio.wait_for(wait_for_promotion(standbys, log_sizes), TIMEOUT_SECONDS)
    successor.pause()
    primary.resume()

    await deposit_credits(cluster, 777)

    successor.resume()
    await wait_for_status(cluster, [successor], "synchronous_standby")
    await assert_balance(cluster, 877)


async def test_successor_with_slow_links_commits_and_the_restarted_node_joins(start_cluster):
    cluster, (primary, *standbys) = await start_ledger(start_cluster, network_faults=True)
    async with delay_links(cluster.ledger_nodes) as delays:
        log_sizes = get_log_sizes(standbys)
        await cluster.kill([primary])
        successor = await asyncio.wait_for(wait_for_promotion(standbys, log_sizes), TIMEOUT_SECONDS)
        delays.set_round_trip(successor, cluster.ledger_nodes, 0.6)
        await cluster.restart(primary)

        await deposit_credits(cluster, 777)
        await wait_until(lambda: "following the primary" in primary.read_log(), TIMEOUT_SECONDS)
    await assert_balance(cluster, 877)


async def test_primary_with_slow_links_hands_over_to_a_faster_link(start_cluster):
    cluster, (primary, *standbys) = await start_ledger(start_cluster, network_faults=True)
    async with delay_links(cluster.ledger_nodes) as delays:
        delays.set_round_trip(standbys[0], standbys[1:], 0.18)
        for round_trip_seconds in (0.2, 0.4, 0.6):  # A larger step could count as silence.
            delays.set_round_trip(primary, standbys, round_trip_seconds)
            await asyncio.sleep(0.5)

        await wait_until(lambda: "its links have round trips" in primary.read_log(), TIMEOUT_SECONDS)
        await wait_for_status(cluster, standbys, "primary")
        await deposit_credits(cluster, 777)
    await assert_balance(cluster, 877)


async def test_primary_that_commits_nothing_is_replaced_although_all_links_are_slow(start_cluster):
    cluster, (primary, *standbys) = await start_ledger(start_cluster, network_faults=True)
    async with delay_links(cluster.ledger_nodes) as delays:
        for node in standbys:
            delays.set_round_trip(node, cluster.ledger_nodes, 0.34)
        # The delayed links bypass the bridge, so this cuts the primary off from its clients only.
        isolation = await cluster.partition([primary], "all")

        await deposit_credits(cluster, 777)

        assert "commits nothing" in primary.read_log()
        await isolation.heal()
    await assert_balance(cluster, 877)


async def test_primary_whose_heartbeats_pass_but_whose_wal_does_not_is_replaced(start_cluster):
    cluster, (primary, *standbys) = await start_ledger(start_cluster, network_faults=True)
    nft = ["nsenter", f"--net=/proc/{primary.pid}/ns/net", "nft"]
    rule = f"type filter hook input priority 0; iif eth0 tcp dport {primary.port + 1} drop"
    await run_program(*nft, f"table inet firewall {{ chain input {{ {rule}; }}; }}")

    await deposit_credits(cluster, 777)

    await run_program(*nft, "delete table inet firewall")
    await assert_balance(cluster, 877)
    assert [node.node_id for node in standbys if "cannot catch up" in node.read_log()] == []


async def test_standby_does_not_stream_from_its_restarted_primary(start_cluster):
    """That server may have an old disk, and then could not shut down while a standby that is ahead is connected."""
    cluster, (primary, attached, absent) = await start_ledger(start_cluster)
    await cluster.kill([absent])
    await deposit_credits(cluster, 777)
    await cluster.kill([primary])
    log_size = len(attached.read_log())

    await cluster.restart(primary)

    await wait_until(lambda: "database measured" in primary.read_log(), TIMEOUT_SECONDS)
    messages = ("server is in hot standby mode", "started streaming WAL")
    await wait_until(lambda: any(text in attached.read_log()[log_size:] for text in messages), TIMEOUT_SECONDS)
    assert messages[1] not in attached.read_log()[log_size:]
    await cluster.restart(absent)
    await assert_balance(cluster, 877)
