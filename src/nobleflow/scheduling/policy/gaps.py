"""Predicts how often each worker will fall silent and return, as on poor Wi-Fi. See journal/worker-gaps.md."""

from collections.abc import Sequence
from math import exp, sqrt

GAP_MEMORY_SECONDS = 1800.0
MIN_GAP_SECONDS = 0.05
"""A silence counts as a gap if it lasts this long after the worker's deadline."""
_MIN_OBSERVED_SECONDS = 60.0
_BURST_SECONDS = 20.0


def compute_burst_rate(gap_times: Sequence[float], timed_out_at: float, now: float) -> float:
    """Return the gaps per second of a link that has just begun to lose packets. A single gap may be chance.

    A worker whose previous connection had `timed_out_at` brings no history from that router, so it counts as two.
    """
    score = sum(exp((time - now) / _BURST_SECONDS) for time in (*gap_times, timed_out_at, timed_out_at))
    return max(0.0, score - 1) / _BURST_SECONDS


def compute_rate_per_gap(gap_counts: Sequence[int], observed_seconds: float) -> float:
    """Return the future gaps per second that each past gap of a worker predicts. `gap_counts` covers a whole pool.

    If all workers are alike, the counts are Poisson, their variance equals their mean, and a gap predicts nothing.
    Only the share of the variance beyond the mean belongs to the workers (Bühlmann's credibility).
    """
    total_count, worker_count = sum(gap_counts), len(gap_counts)
    if not total_count or worker_count < 2:
        return 0.0
    mean = total_count / worker_count
    variance = (sum(count * count for count in gap_counts) - total_count * mean) / (worker_count - 1)
    chance_variance = mean * (1 + sqrt(2 / worker_count))  # One standard error above the mean.
    credibility = 1 - chance_variance / max(variance, chance_variance)
    return credibility / min(max(observed_seconds, _MIN_OBSERVED_SECONDS), GAP_MEMORY_SECONDS)
