"""What a later release adds to the journal's, the streams' and the gossip's messages changes nothing."""

import pytest

from tests.simulation.cluster import routers
from tests.simulation.cluster.scenario import run_scenario
from tests.support.later_release import encode_extended_frame


@pytest.mark.parametrize(("kind", "seed"), [("faults", 1), ("faults", 2), ("workers", 1), ("attrition", 1)])
def test_added_fields_and_unknown_messages_leave_a_run_unchanged(monkeypatch, kind, seed):
    expected_counts = run_scenario(kind, seed)
    monkeypatch.setattr(routers, "encode_peer_frame", encode_extended_frame)

    assert run_scenario(kind, seed) == expected_counts
    assert expected_counts["tokens"] > 0
