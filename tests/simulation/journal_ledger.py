"""The production ledger rules in memory, for journals without routers."""

from collections.abc import Callable

from nobleflow.ledger.metadata.version_rules import store_version
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.ledger import RecordGeneration, SegmentRecord
from nobleflow.protocol.versions import SUPPORTED_VERSIONS


class JournalLedger:
    """Operations wait while `accepts_operations` is False, and their results while `delivers_results` is."""

    def __init__(self) -> None:
        self.state = LedgerState()
        store_version(self.state, SUPPORTED_VERSIONS.newest)
        self.accepts_operations = self.delivers_results = True
        self._calls: list[tuple[RecordGeneration, Callable[[SegmentRecord], None]]] = []
        self._results: list[tuple[object, Callable]] = []

    def record_generation(self, operation: RecordGeneration, callback: Callable[[SegmentRecord], None]) -> None:
        self._calls.append((operation, callback))

    def get_generation(self, segment_id: bytes) -> int:
        return apply_operation(self.state, RecordGeneration(segment_id, 0)).generation

    def run_step(self) -> None:
        if self.accepts_operations:
            self._results += [(apply_operation(self.state, operation), callback) for operation, callback in self._calls]
            self._calls.clear()
        while self.delivers_results and self._results:
            result, callback = self._results.pop(0)
            callback(result)
