from types import SimpleNamespace

import pytest

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.reachability import Probe
from nobleflow.router.core.pacing import FramePacer
from nobleflow.streams.messages import DelayProbe

CONGESTED_ID, OTHER_ID = 1, 2
URGENT_MESSAGE, PIGGYBACKED_MESSAGE = Probe(is_reply=False), DelayProbe(0.0)


@pytest.mark.parametrize("tick_seconds", [0.0, 0.06])
def test_messages_to_a_congested_peer_share_a_later_frame_in_their_order(tick_seconds):
    congestion = CongestionMonitor(0)
    congestion.frame_intervals[CONGESTED_ID] = 0.2
    pacer = FramePacer(SimpleNamespace(congestion=congestion, list_neighbors=list))
    pacer.start_tick(tick_seconds, 0.0)
    batches = {CONGESTED_ID: [URGENT_MESSAGE], OTHER_ID: [URGENT_MESSAGE]}

    assert pacer.select_due_batches(batches, 0.0) == batches
    assert pacer.select_due_batches(batches, 0.01) == {OTHER_ID: [URGENT_MESSAGE]}
    assert pacer.select_due_batches({CONGESTED_ID: [PIGGYBACKED_MESSAGE]}, 0.02) == {}
    pacer.start_tick(tick_seconds, 0.18)
    assert pacer.select_due_batches({}, 0.18) == {}
    assert pacer.select_due_batches({}, 0.2) == {CONGESTED_ID: [URGENT_MESSAGE, PIGGYBACKED_MESSAGE]}
    assert pacer.select_due_batches({}, 1.0) == {}
