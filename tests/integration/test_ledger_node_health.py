"""A primary that answers queries but cannot commit for its clients is replaced, and the status says why."""

import os
import shutil
from functools import partial

import psutil
import pytest

from benchmarks.ledger_load import (
    TIMEOUT_SECONDS,
    fetch_node_statuses,
    replace_damaged_database,
    wait_until_fully_replicated,
)
from nobleflow.ledger.node.recovery import is_fully_replicated
from nobleflow.localcluster.system import run_program
from nobleflow.protocol.ledger import Audit, GetWallets, ListTransfers
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import (
    assert_balance,
    deposit_credits,
    fetch_value,
    start_ledger,
    wait_for_status,
)
from tests.support.waiting import wait_until


async def test_primary_with_a_hung_service_is_replaced_and_the_service_restarts(start_cluster: ClusterFactory) -> None:
    cluster, (primary, *_) = await start_ledger(start_cluster)
    [service] = [process for process in psutil.Process(primary.pid).children() if "serve" in process.cmdline()]
    service.suspend()

    async def find_fault() -> str | None:
        status = (await fetch_node_statuses(cluster)).get(primary.node_id)
        return status and status.find_fault()

    await wait_until(find_fault, TIMEOUT_SECONDS, 0.2)
    await deposit_credits(cluster, 777)
    await wait_until(lambda: any("commits nothing" in node.read_log() for node in cluster.ledger_nodes))
    await assert_balance(cluster, 877)
    assert [(item.process, item.exit_code) for item in primary.pop_unplanned_exits()] == [("ledger service", -9)]


async def test_primary_with_a_full_disk_leaves_the_cluster_until_it_has_space(start_cluster: ClusterFactory) -> None:
    cluster, (primary, *standbys) = await start_ledger(start_cluster, disk_faults=True)
    filler_file = primary.data_directory / "filler"
    # The image is sparse, and fallocate writes no data to it.
    await run_program("fallocate", f"--length={shutil.disk_usage(primary.data_directory).free}", filler_file)
    await wait_for_status(cluster, [primary], "free_bytes=")
    await wait_for_status(cluster, standbys, "primary")
    await deposit_credits(cluster, 777)
    os.unlink(filler_file)
    await assert_balance(cluster, 877)
    assert {item.process for item in primary.pop_unplanned_exits()} <= {"postgres"}


@pytest.mark.parametrize(
    ("reader", "header"),
    [("clone", bytes(8)), ("scan", bytes(8)), ("clone", bytes(24))],
    ids=["clone", "scan", "clone_of_a_zeroed_header"],
)
async def test_primary_with_a_damaged_page_switches_over(
    start_cluster: ClusterFactory, reader: str, header: bytes
) -> None:
    cluster, (primary, standby, _) = await start_ledger(start_cluster)
    await deposit_credits(cluster, 777)
    # No batch reads this table. It is empty, so its first page is not in the buffer cache.
    path = await fetch_value(primary, "SELECT pg_relation_filepath('archived_charges')", "nobleflow")
    (primary.data_directory / "servers/postgres" / path).write_bytes(header.ljust(8192, b"\xa5"))

    if reader == "clone":
        await cluster.restart(standby, disk="empty")
    else:
        assert (await cluster.ledger_client.execute(Audit(), TIMEOUT_SECONDS)).violations == []

    await wait_until(lambda: "database has a damaged page" in primary.read_log(), TIMEOUT_SECONDS)
    await replace_damaged_database(cluster, primary)
    await assert_balance(cluster, 877)
    assert (await wait_until_fully_replicated(cluster))[0] is not primary
    assert cluster.ledger_client.rollback_count == 0


@pytest.mark.parametrize("table", ["batches", "transfers"])
async def test_promoted_node_with_a_zeroed_page_answers_correctly_and_stays_marked(
    start_cluster: ClusterFactory, table: str
) -> None:
    cluster, (primary, *standbys) = await start_ledger(start_cluster)
    await fetch_value(primary, f"VACUUM FREEZE {table}", "nobleflow")
    await fetch_value(primary, "CHECKPOINT")
    position = await fetch_value(primary, "SELECT pg_current_wal_lsn()::text")
    path = await fetch_value(primary, f"SELECT pg_relation_filepath('{table}')", "nobleflow")
    for standby in standbys:
        await wait_until(partial(fetch_value, standby, f"SELECT pg_last_wal_replay_lsn() >= '{position}'"))
        await fetch_value(standby, "CHECKPOINT")
        await cluster.kill([standby])
        (standby.data_directory / "servers/postgres" / path).write_bytes(bytes(8192))
        await cluster.restart(standby)
        await wait_for_status(cluster, [standby], "synchronous_standby")
    if table == "batches":  # The services cannot replay the log before a promotion has repaired it.
        statuses = await fetch_node_statuses(cluster)
        assert not any(statuses[standby.node_id].is_service_ready for standby in standbys)
    else:
        await wait_until_fully_replicated(cluster)
    await cluster.kill([primary])
    successor = await wait_for_status(cluster, standbys, "primary")

    assert (await cluster.ledger_client.execute(GetWallets(["alice"]), TIMEOUT_SECONDS)).wallets[0].balance == 100
    page = await cluster.ledger_client.execute(ListTransfers("alice"), TIMEOUT_SECONDS)
    assert [transfer.amount for transfer in page.transfers] == [100]

    await cluster.restart(primary)
    await wait_for_status(cluster, [primary], "synchronous_standby")
    await wait_for_status(cluster, [successor], "synchronous_standby")
    await cluster.kill([successor])
    await cluster.restart(successor)
    await wait_for_status(cluster, [successor], "synchronous_standby")
    statuses = await fetch_node_statuses(cluster)
    assert statuses[successor.node_id].has_damaged_page and not is_fully_replicated(statuses)
    await replace_damaged_database(cluster, successor)
    await assert_balance(cluster, 100)
