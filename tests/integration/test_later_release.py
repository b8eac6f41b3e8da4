"""A process of a later release joins running routers."""

import time
from random import Random

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.cluster.peer_network import PEER_SERVICE, PeerNetwork
from nobleflow.cluster.reachability import Probe
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.identifiers import build_process_id
from nobleflow.router.admin.peer_calls import PeerCall
from nobleflow.router.runtime.peer_frames import CoreBatch, decode_peer_frame
from tests.support.later_release import UNKNOWN_FRAME, encode_extended_frame
from tests.support.waiting import wait_until


class LaterProcess:
    """It only gossips. Implements MembershipHost and PeerObserver."""

    def __init__(self, cluster, port):
        self.messages, self.reset_ids = [], []
        info = ProcessInfo(build_process_id("later", 0), "later", 1, "", f"127.0.0.1:{port}", "", "")
        seeds, options = [cluster.routers[0].peer_address], LinkOptions(PEER_SERVICE, cluster.secrets)
        self.membership = Membership(
            info=info, seeds=seeds, saved_members=[], retention_seconds=60, clock=time, random=Random(1), host=self
        )
        self.network = PeerNetwork(
            process_id=info.process_id,
            membership=self.membership,
            observer=self,
            server_options=options,
            client_options=options,
        )
        self.introduce_to = self.network.introduce_to
        self.handle_link_reset = self.reset_ids.append

    def send_membership_message(self, process_id, message):
        self.network.send_frame(process_id, UNKNOWN_FRAME)
        self.network.send_frame(process_id, encode_extended_frame(message))

    def save_members(self, members):
        pass

    def receive_frame(self, sender, payload):
        if isinstance(frame := decode_peer_frame(payload), CoreBatch):
            self.messages += frame.messages
        elif not isinstance(frame, PeerCall):  # Routers also poll their peers, as for renewed credentials.
            self.membership.receive_message(sender, frame)

    def count_serving_peers(self):
        self.membership.check_timeouts()
        return len(self.membership.list_serving_peers())


async def test_routers_ignore_what_they_do_not_know_and_answer_the_rest(start_cluster, allocate_port):
    cluster, port = await start_cluster(), allocate_port()
    process = LaterProcess(cluster, port)
    server = await process.network.start_server("127.0.0.1", port)

    await wait_until(lambda: process.count_serving_peers() == 3)
    for peer in process.membership.list_peers():
        process.send_membership_message(peer.info.process_id, CoreBatch([Probe(is_reply=False)]))
    await wait_until(lambda: process.messages.count(Probe(is_reply=True)) == 3)
    server.close()

    assert not process.reset_ids
