"""How a command reaches the ledger."""

import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    CommandError,
    DataDirOption,
    ExitCode,
    LedgerAddressesOption,
    SecretsFileOption,
    TlsCaFileOption,
    resolve_ledger_addresses,
    resolve_secrets,
)
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient, LedgerError, LedgerUnavailableError
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.link import LinkOptions
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.credentials import Secrets
from nobleflow.protocol.ledger import GetWallets, Operation, ResultT

COMMAND_TIMEOUT_SECONDS = 10.0
"""Longer than a failover."""


@dataclass(frozen=True, slots=True)
class LedgerAccess:
    """The connection options of a command."""

    data_dir: DataDirOption = DEFAULT_DATA_DIR
    ledger_addresses: LedgerAddressesOption = None
    secrets_file: SecretsFileOption = None
    tls_ca_file: TlsCaFileOption = None

    def read_secrets(self) -> Secrets:
        return resolve_secrets(self.secrets_file, self.data_dir)

    def execute_long_scan(self, operation: Operation[ResultT], timeout_seconds: float) -> ResultT:
        self.execute(GetWallets([]))  # An unreachable ledger fails here, after the short timeout.
        return self.execute(operation, timeout_seconds)

    def execute(self, operation: Operation[ResultT], timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> ResultT:
        return self.run_procedure(lambda client: client.execute(operation, timeout_seconds))

    def run_procedure(self, procedure: Callable[[LedgerClient], Awaitable[ResultT]]) -> ResultT:
        addresses = resolve_ledger_addresses(self.ledger_addresses, self.data_dir)
        tls_context = create_client_context(self.tls_ca_file) if self.tls_ca_file else None
        options = LinkOptions(LEDGER_SERVICE, self.read_secrets(), tls_context)

        async def run_with_client() -> ResultT:
            async with LedgerClient(addresses, options) as client:
                return await procedure(client)

        logging.disable(logging.WARNING)  # LedgerUnavailableError names the failure of each link.
        try:
            return run_event_loop(run_with_client())
        except LedgerError as error:
            exit_code = ExitCode.INVALID if error.code == "invalid" else ExitCode.FAILURE
            raise CommandError(error.message, exit_code) from error
        except LedgerUnavailableError as error:
            raise CommandError(str(error), ExitCode.UNREACHABLE) from error
