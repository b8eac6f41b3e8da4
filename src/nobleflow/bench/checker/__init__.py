"""Checks a recorded history against the promises. It uses no code of the router, the ledger or the worker."""

from nobleflow.bench.checker.results import CheckResult, Violation
from nobleflow.bench.checker.runner import check_history

__all__ = ["CheckResult", "Violation", "check_history"]
