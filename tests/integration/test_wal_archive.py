"""The WAL archive of three real ledger nodes has no gap after an outage."""

import os
import tempfile
from pathlib import Path

from benchmarks.ledger_load import TIMEOUT_SECONDS
from tests.support.integration.ledger_scenarios import deposit_credits, fetch_value, start_ledger, wait_for_status
from tests.support.waiting import wait_until


async def test_cloned_node_archives_the_intact_files_of_the_database_that_it_has_replaced(start_cluster):
    """Each node has a directory of its own in the archive, so that no other node hides a gap."""
    with tempfile.TemporaryDirectory() as archive:
        os.chmod(archive, 0o755)  # The servers may run as another user.
        command = f'cp %p "{archive}/$(pwd -P | tr / _)/%f"'
        cluster, (primary, *standbys) = await start_ledger(
            start_cluster, "archive_mode=always", f"archive_command={command}"
        )
        directory = primary.data_directory / "servers/postgres"
        await deposit_credits(cluster, 777)
        name = await fetch_value(primary, "SELECT pg_walfile_name(pg_switch_wal())")
        await wait_until((directory / f"pg_wal/archive_status/{name}.ready").exists)
        await deposit_credits(cluster, 778)
        damaged_name = await fetch_value(primary, "SELECT pg_walfile_name(pg_switch_wal())")
        await wait_until((directory / f"pg_wal/archive_status/{damaged_name}.ready").exists)
        await fetch_value(primary, "CHECKPOINT")
        content, inode = (directory / "pg_wal" / name).read_bytes(), directory.stat().st_ino

        primary.pause()
        await wait_for_status(cluster, standbys, "primary")
        with (directory / "pg_wal" / damaged_name).open("r+b") as file:
            file.seek(64)  # In the first record.
            file.write(b"\xff" * 1024)
        primary.resume()  # Its shutdown writes WAL that the successor lacks.
        await wait_until(lambda: directory.stat().st_ino != inode, TIMEOUT_SECONDS)
        (output_directory := Path(archive, str(directory.resolve()).replace("/", "_"))).mkdir()
        output_directory.chmod(0o777)

        path = output_directory / name
        await wait_until(lambda: path.exists() and path.read_bytes() == content, TIMEOUT_SECONDS, 0.2)
        await wait_until(lambda: not list(directory.glob("pg_wal/unarchived/0*")), TIMEOUT_SECONDS)
        assert not (output_directory / damaged_name).exists()  # It would replace another node's intact file.
        await cluster.kill(cluster.ledger_nodes)
