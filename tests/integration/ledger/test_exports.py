"""An export is the only copy of its receipts, and its storage may hang."""

import asyncio
import os
import re
import sys
import threading
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from nobleflow.cli.ledger import ExportDirOption
from nobleflow.ledger.client import LedgerError
from nobleflow.ledger.service import export_files
from nobleflow.ledger.service.retention import RetentionPolicy, delete_expired_partitions
from nobleflow.protocol.ledger import GetReceipts, RefundReceipt, RefundUndelivered
from tests.integration.ledger.old_receipts import open_with_expired_receipts, settle_old_receipts
from tests.support.integration.ledger_scenarios import DAY_SECONDS, read_exported_receipts
from tests.support.waiting import wait_until


async def generate_pages():
    yield b'{"receipt":"first"}\n'
    yield b'{"receipt":"second"}\n'


async def test_event_loop_never_accesses_the_export_storage(tmp_path):
    thread_names, is_recording = set(), True

    def record_access(event, arguments):
        if is_recording and arguments and isinstance(arguments[0], str | Path) and str(tmp_path) in str(arguments[0]):
            thread_names.add(threading.current_thread().name)

    sys.addaudithook(record_access)  # It cannot be removed.
    try:
        await export_files.write_export(tmp_path / "exports/receipts-1.jsonl.gz", generate_pages())
    finally:
        is_recording = False
    assert thread_names and threading.current_thread().name not in thread_names
    assert [row["receipt"] for row in read_exported_receipts(tmp_path / "exports")] == ["first", "second"]


async def test_hung_export_is_reported_and_its_cancellation_does_not_wait(tmp_path, monkeypatch, caplog):
    is_hanging, may_continue = threading.Event(), threading.Event()
    monkeypatch.setattr(export_files, "HANG_WARNING_SECONDS", 0.01)
    monkeypatch.setattr("gzip.GzipFile.write", lambda *_: (is_hanging.set(), may_continue.wait(60)))
    task = asyncio.create_task(export_files.write_export(tmp_path / "receipts-1.jsonl.gz", generate_pages()))
    await wait_until(lambda: is_hanging.is_set() and "export storage does not respond" in caplog.text)

    task.cancel()
    await asyncio.wait([task])

    assert [path.name[:9] for path in tmp_path.iterdir()] == [".partial-"]
    may_continue.set()
    await wait_until(lambda: not any(tmp_path.iterdir()))


def test_start_does_not_access_the_export_storage(monkeypatch):
    app, paths, original_stat = typer.Typer(), [], os.stat

    @app.command()
    def print_option(export_dir: ExportDirOption = None):
        print(repr(export_dir))

    monkeypatch.setattr(os, "stat", lambda path, **options: paths.append(str(path)) or original_stat(path, **options))
    assert CliRunner().invoke(app, ["--export-dir", "/mnt/hung"]).output == f"{Path('/mnt/hung')!r}\n"
    assert "/mnt/hung" not in paths


def test_shipped_unit_deletes_no_receipt_until_it_has_shared_storage():
    unit = (Path(__file__).parents[3] / "deploy/nobleflow-ledger.service").read_text()
    assert re.findall(r"(?im)^[^#\n]*export.dir", unit) == []


async def test_expired_receipt_gets_no_refund_that_its_export_could_miss(ledger, database, tmp_path):
    (reserve,) = await settle_old_receipts(ledger, database, 1)
    adapter = await open_with_expired_receipts(database, RetentionPolicy(7 * DAY_SECONDS, tmp_path))

    with pytest.raises(LedgerError, match="within retention"):
        await ledger.execute(RefundReceipt("bob", reserve.receipt))
    await ledger.execute(RefundUndelivered(receipt=reserve.receipt, wallet_id="bob"))

    assert (await ledger.execute(GetReceipts([reserve.receipt]))).receipts[0].refunded == 0
    await delete_expired_partitions(adapter, tmp_path / "exports")
    adapter.close()
    ((exported,), (wallet,)) = read_exported_receipts(tmp_path / "exports"), await ledger.get_wallets(["bob"])
    assert exported["charged"] - exported["refunded"] == wallet.deposited - wallet.balance == 5
