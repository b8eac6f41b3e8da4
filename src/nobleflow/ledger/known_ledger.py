"""What a client remembers of its ledger, by which it refuses another and reports an earlier one.

See journal/ledger-identity.md.
"""

import logging
from collections.abc import Callable

from nobleflow.protocol.ledger import CommitCounts, GetCommitCounts

MAX_WRITER_COUNT = 16
"""Of `KnownLedger.commit_counts`. A service has up to five writers."""
_REPLACEMENT_MESSAGE = "ledger was replaced by an empty or earlier one"

logger = logging.getLogger(__name__)


class KnownLedger:
    def __init__(self, ledger_id: str = "", store_id: Callable[[str], None] = lambda _: None) -> None:
        self.ledger_id = ledger_id
        self.commit_counts: dict[bytes, int] = {}
        """By writer id, oldest first: the commit markers that the ledger has reported since its last rollback."""
        self.rollback_count = 0
        self.find_initial_refusal: Callable[[int], str | None] = lambda _: None
        """Gets the cluster version of a ledger, while this client knows none to compare it with."""
        self._store_id = store_id
        self._refused_id: str | None = None

    def record_marker(self, writer_id: bytes, commit_count: int) -> None:
        self.commit_counts[writer_id] = max(self.commit_counts.pop(writer_id, 0), commit_count)
        if len(self.commit_counts) > MAX_WRITER_COUNT:
            del self.commit_counts[next(iter(self.commit_counts))]

    def get_expected_id(self) -> str | None:
        """A service before release 0.7.0 reports no id, so one of its writers stands for the ledger."""
        return self.ledger_id or next(map(bytes.hex, reversed(self.commit_counts)), None)

    def build_probe(self) -> GetCommitCounts:
        return GetCommitCounts(list(self.commit_counts), self.get_expected_id())

    def verify_ledger(self, expected_counts: dict[bytes, int], answer: CommitCounts, version: int) -> str | None:
        """Adopt the ledger that gave `answer`, or return why not. `expected_counts` are as of the probe."""
        if (expected_id := self.get_expected_id()) is None:
            if refusal := self.find_initial_refusal(version):
                return refusal
        elif not self._is_same_ledger(answer):
            refusal = (
                f"it is not the ledger with id {expected_id}; bring that one back or restore a backup of it, "
                f"or give it up with `nobleflow ledger confirm {expected_id}`"
            )
            if answer.ledger_id != self._refused_id:
                self._refused_id = answer.ledger_id
                self._report_replacement({"reason": refusal})
            return refusal
        self._refused_id = None
        for (writer_id, expected_count), commit_count in zip(expected_counts.items(), answer.counts, strict=True):
            if commit_count < expected_count and writer_id in self.commit_counts:
                self.commit_counts.clear()
                self._report_replacement(
                    {"writer_id": writer_id.hex(), "commit_count": commit_count, "expected_count": expected_count}
                )
        if answer.ledger_id:
            self.adopt_id(answer.ledger_id)
        return None

    def adopt_id(self, ledger_id: str) -> None:
        if ledger_id != self.ledger_id:
            self.ledger_id = ledger_id
            self._store_id(ledger_id)

    def _is_same_ledger(self, answer: CommitCounts) -> bool:
        """A backup from before the id was assigned gets another, but it has writers that this client knows."""
        if answer.is_confirmed or any(answer.counts):
            return True
        return answer.ledger_id == self.ledger_id if answer.ledger_id else not answer.counts

    def _report_replacement(self, fields: dict[str, object]) -> None:
        logger.critical(_REPLACEMENT_MESSAGE, extra=fields)
        self.rollback_count += 1
