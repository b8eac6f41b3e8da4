"""Starts the servers of a node so that none of their processes outlives the node."""

import asyncio
import contextlib
import fcntl
import os
import signal
import sys
import time
from asyncio.subprocess import DEVNULL, PIPE, STDOUT, Process
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from nobleflow.ledger.node.binaries import Command, build_server_command
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.network.errors import ConfigError

_LOCK_TIMEOUT_SECONDS = 10.0


class ServerError(Exception):
    """A server or one of its tools failed."""


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[int]:
    """Yield a locked file descriptor. Waits briefly, because a killed node's subreaper may still be cleaning up."""
    directory.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    with (directory / "node.lock").open("w") as file:
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > deadline:
                raise ConfigError(f"data_dir={directory} is in use by another ledger node")
            time.sleep(0.02)
        yield file.fileno()


class Launcher:
    def __init__(self, config: NodeConfig, lock_descriptor: int) -> None:
        self._directory = config.server_directory
        self._lock_descriptor = lock_descriptor
        # PG*, ETCD_* and PATRONI_* variables would override the configuration, and a proxy would intercept requests.
        self._environment = {"PATH": os.defpath, "HOME": str(self._directory), "LC_ALL": "C"}
        # For pg_isready, to which Patroni passes no credentials.
        tls = TlsFiles(config.tls_directory)
        self._environment |= {"PGSSLCERT": tls.certificate, "PGSSLKEY": tls.key}
        self._environment["GOMAXPROCS"] = "1"  # With more threads, a nearly idle etcd mostly spins in Go's scheduler.
        if "PYTHONPATH" in os.environ:
            self._environment["PYTHONPATH"] = os.environ["PYTHONPATH"]
        if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
            # As under nohup. A starting subreaper would inherit that and miss its SIGHUP, but exec resets a handler.
            signal.signal(signal.SIGHUP, lambda *_: None)

    @contextlib.asynccontextmanager
    async def start_server(self, arguments: Command, *, uses_pipes: bool = False) -> AsyncIterator[Process]:
        """Run `arguments` unprivileged under a subreaper. Leaving the context kills all of its processes."""
        subreaper = [sys.executable, "-m", "nobleflow.ledger.node.subreaper", str(self._lock_descriptor), *arguments]
        process = await asyncio.create_subprocess_exec(
            *build_server_command(subreaper, self._directory, parent_death_signal="HUP"),
            stdin=PIPE if uses_pipes else DEVNULL,
            stdout=PIPE if uses_pipes else sys.stderr,
            stderr=STDOUT,
            cwd=self._directory,
            env=self._environment,
            pass_fds=[self._lock_descriptor],
        )
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(signal.SIGHUP)
            await process.communicate()

    async def run_tool(self, arguments: Command, input_text: str = "") -> str:
        """Run `arguments` to completion and return the output. Raises ServerError on failure."""
        async with self.start_server(arguments, uses_pipes=True) as process:
            output, _ = await process.communicate(input_text.encode())
        if process.returncode:
            message = output[-2000:].decode(errors="replace").strip()
            raise ServerError(f"{Path(arguments[0]).name} exited with code={process.returncode}: {message}")
        return output.decode()

    async def run_short_tool(self, arguments: Command) -> tuple[str, str]:
        """Return the output and the errors of a tool that only reads files. A subreaper would take longer than it."""
        command = build_server_command(arguments, self._directory, parent_death_signal="KILL")
        process = await asyncio.create_subprocess_exec(
            *command, stdin=DEVNULL, stdout=PIPE, stderr=PIPE, cwd=self._directory, env=self._environment
        )
        output, errors = await process.communicate()
        return output.decode(errors="replace"), errors.decode(errors="replace")
