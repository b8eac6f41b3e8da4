"""The backup command allows for the time in which libpq skips the addresses of a silent node."""

import runpy
import subprocess

import pytest

from tests.support.unit.ledger_nodes import GARBAGE_HEADER_PAGE, VALID_PAGE, create_backup, create_tools

CONNECTION_SECONDS = 2 * 5
"""The first host is silent and has an IPv4 and an IPv6 address, and PGCONNECT_TIMEOUT is 5."""


def run_backup_command(directory, monkeypatch, content: bytes) -> None:
    check_output = subprocess.check_output

    def run_after_slow_connection(command, *, timeout, **options):
        if timeout <= CONNECTION_SECONDS:
            raise subprocess.TimeoutExpired(command, timeout)
        return check_output(command, timeout=timeout, **options)

    create_backup(directory / "source", content)
    tools = create_tools(directory, "echo \"$@\" >> commands; echo '1|3|0/1|'", "cp -r source backup")
    monkeypatch.setenv("PGCONNECT_TIMEOUT", "5")
    monkeypatch.setattr(subprocess, "check_output", run_after_slow_connection)
    monkeypatch.setattr("nobleflow.ledger.node.binaries.find_postgres_directory", lambda: tools)
    monkeypatch.setattr("sys.argv", ["backup", str(directory / "backup")])
    runpy.run_module("nobleflow.ledger.node.backup", run_name="__main__")


def test_backup_succeeds_while_the_first_host_is_silent(tmp_path, monkeypatch):
    run_backup_command(tmp_path, monkeypatch, VALID_PAGE)

    assert (tmp_path / "backup/backup_manifest").exists()


def test_backup_reports_a_damaged_page_while_the_first_host_is_silent(tmp_path, monkeypatch):
    with pytest.raises(SystemExit, match="damaged page"):
        run_backup_command(tmp_path, monkeypatch, GARBAGE_HEADER_PAGE)

    assert "NOTIFY" in (tmp_path / "commands").read_text()


def test_backup_is_removed_if_its_source_no_longer_commits(tmp_path, monkeypatch):
    create_backup(tmp_path / "source", VALID_PAGE)
    tools = create_tools(tmp_path, "test ! -e backup && echo '1|3|0/1|'", "cp -r source backup")
    monkeypatch.setattr("nobleflow.ledger.node.binaries.find_postgres_directory", lambda: tools)
    monkeypatch.setattr("sys.argv", ["backup", str(tmp_path / "backup")])

    with pytest.raises(SystemExit, match="cut off during the backup"):
        runpy.run_module("nobleflow.ledger.node.backup", run_name="__main__")

    assert not (tmp_path / "backup").exists()


def test_dump_is_cancelled_if_its_source_no_longer_responds(tmp_path, monkeypatch):
    tools = create_tools(tmp_path, "test ! -e started && echo '1|3|0/1|'", "touch started; exec sleep 30")
    (tools / "pg_basebackup").rename(tools / "pg_dump")
    (tmp_path / "ledger.dump").write_text("earlier dump")
    monkeypatch.setattr("nobleflow.ledger.node.clone.PROBE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr("nobleflow.ledger.node.binaries.find_postgres_directory", lambda: tools)
    monkeypatch.setattr("sys.argv", ["backup", "--dump", str(tmp_path / "ledger.dump")])

    with pytest.raises(SystemExit, match="pg_dump is cancelled"):
        runpy.run_module("nobleflow.ledger.node.backup", run_name="__main__")

    assert (tmp_path / "ledger.dump").read_text() == "earlier dump"
