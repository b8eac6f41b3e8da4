"""Keeps the node's ledger service running. It accepts operations only while the local server is the primary."""

import asyncio
import contextlib
import logging
import sys
from asyncio.subprocess import DEVNULL, PIPE

import msgspec

from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.server_config import LEDGER_USER, build_dsn
from nobleflow.ledger.service.activity import ServiceActivity
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.heartbeat import HANG_TIMEOUT_SECONDS

_READ_TIMEOUT_SECONDS = 0.5
_SILENCE_TIMEOUT_SECONDS = 2.0
_START_TIMEOUT_SECONDS = 120.0
_RESTART_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


class ServiceProcess:
    def __init__(self, config: NodeConfig, tls: TlsFiles, status: NodeStatus, accepted_files: AcceptedFiles) -> None:
        self.is_startable = False
        """Whether the last completed start of the service ended with a listening socket."""
        self._status = status
        self._accepted_files = accepted_files
        self._command = [
            *("setpriv", "--pdeathsig=KILL", sys.executable, "-P", "-m", "nobleflow", "ledger", "serve"),
            f"--host={config.member.host}",
            f"--port={config.member.port}",
            f"--dsn={build_dsn([config.member], tls, LEDGER_USER)}",
            f"--secrets-file={config.secrets_file}",
            "--activity-descriptor=1",
            f"--accepted-files-descriptor={self._accepted_files.descriptor}",
            *config.service_arguments,
        ]

    async def run(self) -> None:
        while True:
            service = await asyncio.create_subprocess_exec(
                *self._command, stdin=DEVNULL, stdout=PIPE, pass_fds=[self._accepted_files.descriptor]
            )
            assert service.stdout
            try:
                self.is_startable = await self._read_reports(service.stdout)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_SILENCE_TIMEOUT_SECONDS):
                        await service.wait()  # For its own exit code.
            finally:
                self._status.service, self._status.has_silent_service = ServiceActivity(), True
                with contextlib.suppress(ProcessLookupError):
                    service.kill()
                await service.communicate()
            logger.error("ledger service exited", extra={"exit_code": service.returncode})
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _read_reports(self, reports: asyncio.StreamReader) -> bool:
        """Return, when the service exits or hangs, whether it has reported. It does so only once it listens."""
        has_reported, silence_seconds = False, 0.0
        while silence_seconds < (HANG_TIMEOUT_SECONDS if has_reported else _START_TIMEOUT_SECONDS):
            try:
                async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                    line = await reports.readline()
            except TimeoutError:
                # Only time in which this node could read counts, so that a pause of the whole node is no evidence.
                silence_seconds += _READ_TIMEOUT_SECONDS
                if silence_seconds >= _SILENCE_TIMEOUT_SECONDS:
                    self._status.has_silent_service = True
                    if self._status.service:
                        self._status.service.is_migrating = self._status.service.is_replaying = False
                continue
            if not line:
                return has_reported
            self._status.service = msgspec.json.decode(line, type=ServiceActivity)
            self._status.has_silent_service, silence_seconds = False, 0.0
            self.is_startable = has_reported = True
        logger.error("ledger service hangs", extra={"seconds": silence_seconds})
        return has_reported
