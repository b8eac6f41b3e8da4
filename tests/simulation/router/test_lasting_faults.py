"""Fixed seeds of the scenario whose faults last, and defects of progress that those seeds must expose."""

import re

import pytest

from nobleflow.journal.consensus.health import MonitoredStorage
from nobleflow.journal.consensus.leadership import Leadership
from nobleflow.journal.consensus.replica import Replica
from tests.simulation.cluster.scenario import run_scenario


@pytest.mark.parametrize("seed", range(12))
def test_stream_advances_or_is_unavailable(seed):
    assert run_scenario("lasting", seed)["tokens"] > 0


@pytest.mark.parametrize(
    ("target", "name", "defect"),
    [
        (Leadership, "is_stalled", lambda self: False),
        (MonitoredStorage, "can_write_log", lambda self: True),
        (Replica, "can_vote", lambda self: self.has_adopted_term() and not self.log.get_pending_configuration()),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_scenario_exposes_a_stranded_stream(monkeypatch, target, name, defect):
    monkeypatch.setattr(target, name, defect)
    assert any(re.search(r"only keepalives|cannot reach", describe_failure(seed)) for seed in range(100))


def describe_failure(seed):
    """A defect can also fail another check, in an earlier seed."""
    try:
        run_scenario("lasting", seed)
    except AssertionError as error:
        return str(error)
    return ""
