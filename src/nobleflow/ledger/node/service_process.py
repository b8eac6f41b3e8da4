"""Keeps the node's ledger service running. It accepts operations only while the local server is the primary."""

import asyncio
import contextlib
import logging
import sys
from asyncio.subprocess import DEVNULL

import psutil

from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.server_config import LEDGER_USER, build_dsn

_POLL_INTERVAL_SECONDS = 0.1
_RESTART_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


class ServiceProcess:
    def __init__(self, config: NodeConfig, tls: TlsFiles) -> None:
        self.is_startable = False
        """Whether the last completed start of the service ended with a listening socket."""
        self._command = [
            *("setpriv", "--pdeathsig=KILL", sys.executable, "-P", "-m", "nobleflow", "ledger", "serve"),
            f"--host={config.member.host}",
            f"--port={config.member.port}",
            f"--dsn={build_dsn([config.member], tls, LEDGER_USER)}",
            f"--secrets-file={config.secrets_file}",
            *config.service_arguments,
        ]

    async def run(self) -> None:
        while True:
            service = await asyncio.create_subprocess_exec(*self._command, stdin=DEVNULL)
            try:
                while service.returncode is None and not _is_listening(service.pid):
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                self.is_startable = service.returncode is None
                exit_code = await service.wait()
            finally:
                with contextlib.suppress(ProcessLookupError):
                    service.kill()
                await service.wait()
            logger.error("ledger service exited", extra={"exit_code": exit_code})
            await asyncio.sleep(_RESTART_DELAY_SECONDS)


def _is_listening(pid: int) -> bool:
    """A connection attempt would also succeed if another program held the service's port."""
    with contextlib.suppress(psutil.Error):
        return any(item.status == psutil.CONN_LISTEN for item in psutil.Process(pid).net_connections("tcp"))
    return False
