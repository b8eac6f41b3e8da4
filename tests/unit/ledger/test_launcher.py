"""Servers end with their context."""

import asyncio
import signal
from types import SimpleNamespace

from nobleflow.ledger.node.binaries import prepare_server_directory
from nobleflow.ledger.node.launcher import Launcher, lock_directory


async def test_server_that_is_stopped_during_its_start_ends_under_nohup(tmp_path):
    config = SimpleNamespace(server_directory=tmp_path / "servers", tls_directory=tmp_path / "tls")
    prepare_server_directory(config.server_directory)
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        with lock_directory(tmp_path) as descriptor:
            async with asyncio.timeout(20), Launcher(config, descriptor).start_server(["sleep", "25"]) as process:
                pass
    finally:
        signal.signal(signal.SIGHUP, previous_handler)

    assert process.returncode != 0
