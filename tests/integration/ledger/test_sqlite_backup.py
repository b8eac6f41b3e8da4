"""Runs the SQLite commands of "Backup and restore" in docs/ledger.md."""

import contextlib
import os
import re
import sqlite3
import subprocess
from pathlib import Path

import pytest

from nobleflow.ledger.storage import sqlite_copies
from nobleflow.ledger.storage.interface import DamageError
from nobleflow.ledger.storage.sqlite import DATABASE_FILE_NAME, SqliteStorage
from tests.integration.ledger.support import Database, run_ledger

MANUAL_FILE = Path(__file__).parents[3] / "docs/ledger.md"


def run_manual_commands(label, data_directory, working_directory, prefix=""):
    commands = re.search(rf"# SQLite: {label}.*?\n\n", MANUAL_FILE.read_text(), re.DOTALL)[0]
    environment = os.environ | {"DIR": str(data_directory)}
    return subprocess.run(["bash", "-c", prefix + commands], cwd=working_directory, env=environment).returncode


async def test_restore_uses_the_last_complete_backup_and_keeps_the_exports(tmp_path, allocate_port):
    database = Database(tmp_path / "data", has_log=True)
    async with run_ledger(database.create_storage(), allocate_port()) as ledger:
        await ledger.create_wallets(["saved"], 100)
        assert run_manual_commands("back up", database.directory, tmp_path) == 0
        await ledger.create_wallets(["lost"], 100)
        assert run_manual_commands("back up", database.directory, tmp_path, "ulimit -c 0 -f 40\n") != 0
        assert run_manual_commands("back up", tmp_path, tmp_path) != 0
    (database.directory / "exports").mkdir()
    (export_file := database.directory / "exports/receipts.jsonl.gz").touch()

    assert run_manual_commands("restore", database.directory, tmp_path) == 0

    async with run_ledger(database.create_storage(), allocate_port()) as ledger:
        assert [wallet and wallet.balance for wallet in await ledger.get_wallets(["saved", "lost"])] == [100, None]
    assert export_file.exists()


@pytest.mark.parametrize("content", [b"", b"S"])
async def test_empty_backup_is_refused_at_every_start(tmp_path, content):
    (tmp_path / DATABASE_FILE_NAME).write_bytes(content)
    for _ in range(2):
        with contextlib.closing(SqliteStorage(tmp_path)) as storage, pytest.raises(DamageError, match="is empty"):
            await storage.open()


async def test_interrupted_first_start_is_not_taken_for_an_empty_backup(tmp_path, monkeypatch):
    def raise_error(*_):
        raise sqlite3.OperationalError("interrupted")

    with monkeypatch.context() as patch, pytest.raises(DamageError, match="interrupted"):
        patch.setattr(sqlite_copies, "_compute_digest", raise_error)
        await SqliteStorage(tmp_path).open()

    with contextlib.closing(SqliteStorage(tmp_path)) as storage:
        await storage.open()
        assert storage.is_new and not storage.damage.is_confirmed
