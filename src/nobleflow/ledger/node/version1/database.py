"""What the startup barrier and Patroni need of the local database, in addition."""

from nobleflow.ledger.metadata.version_rules import SELECT_VERSION
from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.clone import UNREADABLE_OPTION
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.database import LocalDatabase
from nobleflow.ledger.node.launcher import Launcher
from nobleflow.ledger.node.postgres_settings import NO_STANDBY_NAME
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.server_config import LEDGER_USER, build_clone_command, build_dsn
from nobleflow.ledger.node.version1.formation import ELECTION_VERSION


class PatroniDatabase(LocalDatabase):
    def __init__(self, config: NodeConfig, tls: TlsFiles, launcher: Launcher, status: NodeStatus) -> None:
        super().__init__(config, tls, launcher)
        self._status = status

    async def replace_unreadable_copy(self) -> None:
        """Clone the primary. Raises ServerError if there is none, or if it fails meanwhile."""
        await self._launcher.run_tool(
            [*build_clone_command(self._config, self._tls, self._config.peers), UNREADABLE_OPTION]
        )

    def reset_volatile_files(self) -> None:
        if not self.find_refusal_reason():
            (self._directory / "patroni.dynamic.json").unlink(missing_ok=True)
            # Patroni's postgresql.conf includes it, so commits are synchronous also before it sets the parameter.
            (self._directory / "postgresql.base.conf").write_text(f"synchronous_standby_names = '{NO_STANDBY_NAME}'\n")
        super().reset_volatile_files()

    async def _inspect_server(self) -> None:
        """A restored backup has its cluster version only in a row."""
        dsn = build_dsn([self._config.member], self._tls, LEDGER_USER)
        options = ["--no-psqlrc", "--no-align", "--tuples-only", f"--command={SELECT_VERSION}", dsn]
        output, _ = await self._launcher.run_short_tool([find_postgres_directory() / "psql", *options])
        if output and int(output) >= ELECTION_VERSION:
            self._status.cluster_version = ELECTION_VERSION
