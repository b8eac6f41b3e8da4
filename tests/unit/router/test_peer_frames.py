import contextlib

from hypothesis import given, settings, strategies

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.messages import Gossip, Heartbeats, MemberRecords
from nobleflow.cluster.peer_network import InvalidFrameError, decode_frame
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.interface import LogPosition
from nobleflow.router.admin.peer_calls import InspectSegment, PeerCall, PeerReply
from nobleflow.router.admin.segment_copies import SegmentCopy
from nobleflow.router.runtime.peer_frames import CoreBatch, PeerFrame, decode_peer_frame, encode_peer_frame

HEARTBEATS = Heartbeats(bytes(8), bytes(8), bytes(8), bytes(4), {"": bytes(16)})
FRAMES = [
    CoreBatch([]),
    Gossip(HEARTBEATS),
    MemberRecords([ProcessInfo(1, "router", 3, "zone", "host:1", "http://host", "ws://host")], HEARTBEATS),
    PeerCall(1, InspectSegment(bytes(27))),
    PeerReply(1, SegmentCopy("active", True, True, LogPosition(1, 2), VoterConfiguration(1, (1, 2)), [1, 2, 3])),
]


@settings(derandomize=True, deadline=None, max_examples=1000)
@given(strategies.sampled_from(FRAMES), strategies.integers(0, 80), strategies.binary(max_size=4))
def test_damaged_frame_decodes_or_costs_only_its_link(frame: PeerFrame, offset: int, damage: bytes) -> None:
    payload = encode_peer_frame(frame)
    assert decode_frame(decode_peer_frame, payload) == frame
    with contextlib.suppress(InvalidFrameError):
        decode_frame(decode_peer_frame, payload[:offset] + damage + payload[offset + len(damage) :])
