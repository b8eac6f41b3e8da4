"""A ledger service without links, whose batches a test chooses."""

from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT, store_version
from nobleflow.ledger.service.scans import Scanner
from nobleflow.ledger.service.transactions import LocalWriter
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import ALL_SHARDS, StorageUnavailableError
from nobleflow.protocol import ledger as protocol


class Service:
    """Opens the storage again after an error, and repeats the call, as the service and its clients do."""

    def __init__(self, ledger_storage):
        self.storage, self.failure_count = ledger_storage, 0
        self._writer, self._is_open = LocalWriter(ledger_storage), False

    async def call(self, function, *arguments):
        for _ in range(5):
            try:
                if not self._is_open:
                    await self._writer.open()
                    self._is_open = True
                if self.storage.damage.needs_comparison.is_set():
                    self.storage.damage.needs_comparison.clear()
                    await self.storage.compare_copies()
                return await function(*arguments)
            except StorageUnavailableError as error:
                self._is_open, self.failure_count, last_error = False, self.failure_count + 1, error
        raise last_error

    async def commit(self, *operations):
        return (await self.call(self._writer.commit_transaction, list(operations), ALL_SHARDS)).results

    async def scan(self, operation):
        return await self.call(Scanner(self.storage).run_scan, operation)

    async def set_totals(self, **values):
        def set_values(state):
            for name, value in values.items():
                setattr(state.totals, name, value)

        await self.call(self.storage.run_transaction, StateKeys(), set_values)


async def raise_version(service):
    keys = StateKeys(fence_subjects={VERSION_SUBJECT})
    await service.call(service.storage.run_transaction, keys, lambda state: store_version(state, 2))


async def start_log(start_service, database):
    await raise_version(start_service(database))
    service = start_service(database)
    await service.commit(protocol.CreateWallets(["alice"], 10**6))
    assert service.storage.tables.has_log
    return service
