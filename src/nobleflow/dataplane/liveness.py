"""A worker connection's deadlines, and the round trip from which they follow. Kernels and the scheduler share these."""

from nobleflow.dataplane.kernels import compile_helper
from nobleflow.dataplane.tables import Int32, TableRow, define_row
from nobleflow.protocol.worker import REPORT_INTERVAL_SECONDS

MIN_MARGIN_SECONDS = 0.06
"""A steady round trip says nothing about scheduling delays on the worker's machine."""
MAX_MARGIN_SECONDS = 2.0

_BASE_MARGIN_SECONDS = 0.025
_STEP_TOLERANCE = 1.1
_MAX_SHORT_STEP_SECONDS = 0.3
"""A longer step keeps a report interval of slack, because a false alarm during it could reach the fence."""
_FALSE_ALARM_DECAY_PER_PING = 0.994
_PING_SEQUENCE_MODULUS = 1 << 30
_PING_SEQUENCES_PER_SECOND = 10_000
_MAX_PING_AGE_SECONDS = 4.0


@define_row
class WorkerRow(TableRow):
    heard_at: float
    report_deadline: float
    step_deadline: float
    next_read_at: float
    """A tick before this time leaves the worker's frames in its socket."""
    next_ping_at: float
    arrived_at: float
    """When the last of the reports that are read but not parsed reached the socket, or 0 if that is unknown."""
    step_count: Int32
    ping_sequence: Int32
    """Of the latest ping."""
    used_slot_count: Int32
    held_slot_count: Int32
    is_silent: bool
    is_in_reserve: bool
    is_fleet_losing_workers: bool
    """A copy of its pool's alarm."""
    needs_review: bool
    is_watched: bool
    """Each report is an event."""
    has_round_trip_sample: bool
    silence_timeout_seconds: float
    """If not 0, it replaces the measured deadlines."""
    idle_interval_seconds: float
    """The longest time between the reports of an idle worker."""
    requested_idle_interval_seconds: float
    """It applies once the latest ping is echoed."""
    report_delay_seconds: float
    """How long after a step its report may follow."""
    margin_seconds: float
    """How late a frame may be before the worker is suspected."""
    round_trip_seconds: float
    deviation_seconds: float
    false_alarm_seconds: float
    pings_valid_since: float
    echoed_ping_sent_at: float
    next_review_at: float
    reviewed_at: float
    reported_step_seconds: float
    min_step_seconds: float
    """The predicted time of the running prefill chunk, or 0."""
    stopped_chunk_ends_at: float
    """Until then the worker may still run a prefill chunk of a job that was removed."""
    prefill_progress_at: float
    decode_step_seconds: float
    prefill_job_index: Int32
    """The job whose chunk is running, or 0."""
    has_waiting_prefill: bool
    is_prefill_measured: bool
    is_decode_measured: bool
    chunk_tokens: int
    sampled_at: float
    sampled_work: float
    sampled_seconds: float
    seconds_per_work: float
    ranked_step_seconds: float
    recent_job_count: float
    """This and the following fields are copies for the kernels of scheduling/policy/placement.py."""
    slot_count: Int32
    free_slot_count: Int32
    idle_slot_count: Int32
    standby_count: Int32
    has_free_standby_slot: bool
    extra_token_count: Int32
    last_slot_token_count: Int32
    gaps_per_second: float


@compile_helper
def expect_report(worker: WorkerRow) -> None:
    """Set the deadline of the frame that follows the one received at `heard_at`."""
    is_busy = worker.used_slot_count > worker.held_slot_count
    interval_seconds = REPORT_INTERVAL_SECONDS if is_busy else worker.idle_interval_seconds
    if worker.silence_timeout_seconds:
        worker.report_deadline = worker.heard_at + max(worker.silence_timeout_seconds, 2 * interval_seconds)
    else:
        worker.report_deadline = worker.heard_at + interval_seconds + worker.margin_seconds


@compile_helper
def expect_step(worker: WorkerRow, step_seconds: float, now: float) -> None:
    """The end of a step of `step_seconds` is reported with the next report at the latest, and a chunk's at once."""
    if not worker.silence_timeout_seconds:
        delay_seconds = step_seconds * _STEP_TOLERANCE
        if step_seconds >= _MAX_SHORT_STEP_SECONDS:
            delay_seconds += REPORT_INTERVAL_SECONDS
        elif worker.min_step_seconds:
            delay_seconds = max(delay_seconds, 1.5 * worker.report_delay_seconds)
        else:
            delay_seconds += worker.report_delay_seconds
        worker.step_deadline = now + delay_seconds + worker.margin_seconds


@compile_helper
def update_margin(worker: WorkerRow) -> None:
    jitter_seconds = max(_BASE_MARGIN_SECONDS + 4 * worker.deviation_seconds, MIN_MARGIN_SECONDS)
    worker.margin_seconds = min(jitter_seconds + worker.false_alarm_seconds, MAX_MARGIN_SECONDS)


@compile_helper
def compute_ping_sequence(now: float) -> int:
    """A ping's sequence is its send time, so pings need no state, and all pings of one tick are the same frame."""
    return int(now * _PING_SEQUENCES_PER_SECOND) % _PING_SEQUENCE_MODULUS + 1


@compile_helper
def record_echo(worker: WorkerRow, sequence: int, delay_seconds: float, uncertain_seconds: float, now: float) -> None:
    """Update the mean and deviation as TCP does (RFC 6298), with an outage clipped so that it is not jitter.

    The echo waited for `delay_seconds` and an unknown part of `uncertain_seconds`. So a sample is a range, and its
    error is the mean's distance from that range. Otherwise a long tick would pass for jitter, and delay the detection
    of a failure.
    """
    age_seconds = (compute_ping_sequence(now) - sequence) % _PING_SEQUENCE_MODULUS / _PING_SEQUENCES_PER_SECOND
    if age_seconds > _MAX_PING_AGE_SECONDS or now - age_seconds < worker.pings_valid_since:
        return
    worker.echoed_ping_sent_at = now - age_seconds
    if sequence == worker.ping_sequence:
        worker.idle_interval_seconds = worker.requested_idle_interval_seconds
    max_seconds = max(age_seconds - delay_seconds, 0.0)
    min_seconds = max(max_seconds - uncertain_seconds, 0.0)
    if worker.has_round_trip_sample:
        seconds = min(max(worker.round_trip_seconds, min_seconds), max_seconds)
        error_seconds = min(seconds - worker.round_trip_seconds, 2 * worker.margin_seconds)
        worker.round_trip_seconds += error_seconds / 8
        worker.deviation_seconds += (abs(error_seconds) - worker.deviation_seconds) / 8
    else:
        worker.has_round_trip_sample = True
        worker.round_trip_seconds = min((min_seconds + max_seconds) / 2, MAX_MARGIN_SECONDS)
        worker.deviation_seconds = worker.round_trip_seconds / 2
    worker.false_alarm_seconds *= _FALSE_ALARM_DECAY_PER_PING
    update_margin(worker)
