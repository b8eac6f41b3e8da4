"""Decides whether the fleet loses workers unusually fast. journal/storm-tail.md has its delays and false alarms."""

from math import exp, inf, sqrt

SILENT_LOSS_SECONDS = 2.0
"""A worker that is silent for this long counts as lost. Few network outages last longer."""

_DECAY_SECONDS = 4.0
_START_DEVIATIONS = 3.0
_CONTINUE_DEVIATIONS = 2.0
_SCORE_MARGIN = 0.5
"""The upper tail of a small Poisson count is longer than its deviation suggests."""
_MIN_START_SCORE = 2.0
"""It takes three workers, or two at the same time."""
_HOLD_SECONDS = 15.0
"""The alarm outlasts its cause by the usual time between two losses, from `_DECAY_SECONDS` up to this."""
_BURST_DECAY_SECONDS = 1.0
_BURST_MIN_SCORE = 1.5
_BURST_SHARE = 0.002
"""The burst factor is greatest once the score exceeds `_BURST_MIN_SCORE` by this share of the workers, plus 1."""
_MAX_BURST_FACTOR = 3.0


class LossMonitor:
    """A pool's score is the number of workers that it has lost, each with a weight that decays with the loss's age."""

    def __init__(self, usual_loss_share_per_minute: float) -> None:
        self._usual_score_per_worker = usual_loss_share_per_minute / 60 * _DECAY_SECONDS
        self._loss_times: list[float] = []
        self._alarm_ends_at = -inf

    def record_loss(self, now: float) -> None:
        self._loss_times.append(now)

    def compute_score(self, now: float, decay_seconds: float = _DECAY_SECONDS) -> float:
        self._loss_times = [time for time in self._loss_times if now - time < _HOLD_SECONDS]
        return sum(exp((time - now) / decay_seconds) for time in self._loss_times)

    def compute_burst_factor(self, worker_count: int, now: float) -> float:
        """Return 1, or more while so many of the pool's workers leave at once that handoffs compete for fast ones."""
        ratio = (self.compute_score(now, _BURST_DECAY_SECONDS) - _BURST_MIN_SCORE) / (1 + _BURST_SHARE * worker_count)
        return 1 + (_MAX_BURST_FACTOR - 1) * min(max(ratio, 0), 1)

    def update_alarm(self, fleet_score: float, fleet_worker_count: int, now: float) -> bool:
        """Return whether the alarm is raised. A small fleet needs a larger excess over its usual score."""
        usual_score = fleet_worker_count * self._usual_score_per_worker
        deviation = sqrt(usual_score / 2)
        if now < self._alarm_ends_at:
            min_score = usual_score + _CONTINUE_DEVIATIONS * deviation + _SCORE_MARGIN
        else:
            min_score = max(_MIN_START_SCORE, usual_score + _START_DEVIATIONS * deviation + _SCORE_MARGIN)
        if fleet_score >= min_score:
            self._alarm_ends_at = now + _DECAY_SECONDS / min(max(usual_score, _DECAY_SECONDS / _HOLD_SECONDS), 1)
        return now < self._alarm_ends_at
