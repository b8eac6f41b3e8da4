"""What the ledger has said about a replica's configuration (restart rule 10). See journal/ledger-confirmation.md."""

import logging
from collections.abc import Callable
from math import inf

from nobleflow.journal.consensus.voter_configuration import (
    VoterConfiguration,
    decode_configuration,
    encode_configuration,
)
from nobleflow.protocol.identifiers import SegmentId
from nobleflow.protocol.ledger import MAX_CONFIGURATION_BYTES, RecordGeneration, SegmentRecord
from nobleflow.protocol.pauses import RunningClock

logger = logging.getLogger(__name__)

REFUSAL_TIMEOUT_SECONDS = 10.0
"""A copy that the ledger has refused for this long delays neither readiness nor a drain."""
RECENT_ANSWER_SECONDS = 1.0

GenerationRecorder = Callable[[RecordGeneration, Callable[[SegmentRecord], None]], None]
"""As `ClusterMetadata.record_generation`."""


class LedgerConfirmation:
    """One question to the ledger. A replica creates another for each generation and each recovery.

    It does not keep the log, because the ledger's client keeps its callbacks for the length of an outage.
    """

    def __init__(
        self,
        segment_id: SegmentId,
        configuration: VoterConfiguration,
        member_index: int,
        incarnation: int,
        clock: RunningClock,
        *,
        is_recovering: bool,
    ) -> None:
        self._segment_id = segment_id
        self._configuration = configuration
        self._member_index = member_index
        self._incarnation = incarnation
        self._clock = clock
        self._requested_data = b""
        self._is_due = is_recovering or configuration.generation > 0
        self._is_pending = False
        self._record: SegmentRecord | None = None
        self._answered_at = self._refused_at = inf
        self.is_recorded = configuration.generation == 0
        """The ledger has this configuration, which for generation 0 follows from the segment id."""
        self.is_confirmed = False
        """It is also the latest, and the segment is neither revoked nor expired without an open reservation."""
        self.later_configuration: VoterConfiguration | None = None
        self.higher_incarnation: int | None = None
        """Another boot of this member has asked with it, so this one is not confirmed."""
        self.is_first_boot = False
        """This boot is confirmed, and no other boot of its member has asked in this generation."""
        self.is_past_retention = False
        """Two answers, `retention_seconds` apart, found no open reservation in the segment."""

    def submit_generation(self, record: GenerationRecorder, retention_seconds: float, *, is_obsolete: bool) -> None:
        """Ask once. For an obsolete or expired segment, also count the reservations every `retention_seconds`."""
        answer = self._record
        counts_reservations = is_obsolete or (answer is not None and answer.is_expired)
        is_count_due = counts_reservations and (
            answer is None or answer.open_count is None or self._clock.now >= self._answered_at + retention_seconds
        )
        if self._is_pending or not (self._is_due or is_count_due):
            return
        self._is_due, self._is_pending = False, True
        data = encode_configuration(self._configuration)
        # After about 100 different members, the ledger gets only the number, and the members tell each other the rest.
        data = data if len(data) <= MAX_CONFIGURATION_BYTES else b""
        question = self._segment_id, self._configuration.generation, data, counts_reservations
        operation = RecordGeneration(*question, self._member_index, self._incarnation, self._requested_data)
        record(operation, self._receive_record)

    def request_generation(self, configuration: VoterConfiguration) -> bool:
        """Ask the ledger to decide `configuration`. If it has not just answered, only probe it, and return False.

        A request cannot be withdrawn, so during an outage it would keep the member from its returning peer.
        """
        data, record = encode_configuration(configuration), self._record
        if self._is_pending or len(data) > MAX_CONFIGURATION_BYTES:
            return False
        if record is None or self._clock.now >= self._answered_at + RECENT_ANSWER_SECONDS:
            self._is_due = True
        elif self.is_confirmed and not record.is_expired:
            self._is_due, self._requested_data = True, data
        return self.has_requested_generation()

    def has_requested_generation(self) -> bool:
        return bool(self._requested_data)

    def get_peer_incarnation(self, member_index: int) -> int:
        return self._record.peer_incarnations.get(member_index, 0) if self._record else 0

    def has_refusal_timed_out(self) -> bool:
        return self._clock.now >= self._refused_at + REFUSAL_TIMEOUT_SECONDS

    def _receive_record(self, record: SegmentRecord) -> None:
        previous, self._record, self._answered_at, self._is_pending = self._record, record, self._clock.now, False
        own, recorded = (
            self._configuration,
            decode_configuration(record.configuration) if record.configuration else None,
        )
        is_latest = record.generation == own.generation and recorded in (None, own)
        self.is_recorded |= is_latest
        is_valid = is_latest and not record.is_revoked and (not record.is_expired or bool(record.open_count))
        self.higher_incarnation = record.incarnation if is_latest and record.incarnation > self._incarnation else None
        self.is_confirmed = is_valid and self.higher_incarnation is None
        self.is_first_boot = self.is_confirmed and record.is_first_incarnation
        self.later_configuration = recorded if record.generation > own.generation else None
        self.is_past_retention = previous is not None and previous.open_count == record.open_count == 0
        if is_valid:
            self._refused_at = inf
        elif self._refused_at == inf and not (record.is_expired and record.open_count is None):
            self._refused_at = self._clock.now
            fields = {
                "segment_id": self._segment_id.hex(),
                "generation": own.generation,
                "recorded_generation": record.generation,
                "is_revoked": record.is_revoked,
                "is_expired": record.is_expired,
            }
            logger.info("ledger did not confirm a segment", extra=fields)
