"""Steps that the journal's simulation tests share."""

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.replica import Replica
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster, Node

PAYLOADS = [b"prompt %d " % index * 100 for index in range(5)]


def fill_segment(cluster: JournalCluster, payloads: list[bytes] = PAYLOADS) -> SegmentId:
    segment_id = cluster.nodes[0].open_segment(*cluster.nodes[1:3])
    for payload in payloads:
        cluster.commit_entry(segment_id, payload)
    cluster.advance_time(0.2)
    return segment_id


def close_segment(cluster: JournalCluster, segment_id: SegmentId) -> SegmentId:
    cluster.wait_for_leader(segment_id).journal.close_segment(segment_id)
    cluster.advance_time(0.1)
    return segment_id


def list_phases(cluster: JournalCluster, segment_id: SegmentId) -> list[str]:
    return [node.journal.get_phase(segment_id) for node in cluster.nodes]


def has_log_payload(node: Node, payload: bytes) -> bool:
    return any(payload in data for name, data in node.disk.files.items() if name.endswith(".log"))


def get_archive_file(node: Node) -> bytearray:
    return next(data for name, data in node.disk.files.items() if name.endswith(".archive"))


RETENTION_SECONDS = 30


class ConfigurationCluster(JournalCluster):
    """Seven nodes, of which the first three are the members of one segment."""

    def __init__(self) -> None:
        super().__init__(node_count=7, config=JournalConfig(retention_seconds=RETENTION_SECONDS))
        self.segment_id = self.nodes[0].open_segment(*self.nodes[1:3])
        for payload in PAYLOADS:
            self.commit_entry(self.segment_id, payload)
        self.advance_time(0.2)

    def get_replica(self, node: Node) -> Replica:
        return node.journal._replicas[self.segment_id]

    def get_generation(self, node: Node) -> int:
        return node.journal.get_configuration(self.segment_id).generation

    def get_phase(self, node: Node) -> str:
        return node.journal.get_phase(self.segment_id)

    def connect_only(self, *nodes: Node) -> None:
        self.isolate(*(node for node in self.nodes if node not in nodes))

    def propose_configuration(self, leader: Node, retained_voter: Node, added: Node | None = None) -> None:
        self.run_until(lambda: retained_voter.process_id in leader.journal.list_retainable_voters(self.segment_id))
        leader.journal.propose_configuration(self.segment_id, retained_voter.process_id, added and added.member)

    def change_configuration(self, retained_voters: tuple[Node, Node], added: Node | None = None) -> None:
        """Return once all members of the new configuration serve."""
        leader = self.wait_for_leader(self.segment_id, among=retained_voters)
        generation = self.get_generation(leader) + 1
        self.propose_configuration(leader, retained_voters[retained_voters[0] is leader], added)
        self.run_until(lambda: self.get_generation(leader) == generation)
        self.run_until(lambda: leader.journal.count_serving_members(self.segment_id) == 2 + bool(added))
        self.advance_time(0.2)

    def replace_all_members(self) -> None:
        """Leave the segment with the next three nodes. Each member crashes before it is replaced."""
        a, b, c, d, e, f, _ = self.nodes
        for removed, retained_voters, added in [(c, (a, b), d), (a, (b, d), e), (b, (d, e), f)]:
            removed.crash()
            self.change_configuration(retained_voters, added)
            self.commit_entry(self.segment_id, b"without %d" % removed.process_id)

    def assert_progress(self, *nodes: Node) -> None:
        payload = b"at %f" % self.now
        self.commit_entry(self.segment_id, payload, self.wait_for_leader(self.segment_id, among=nodes))
        committed = self.committed[self.segment_id]
        self.run_until(lambda: all(node.list_applied(self.segment_id) == committed for node in nodes))


PROMPT = b"<deleted prompt>"


class Scenario(JournalCluster):
    def __init__(self, node_count=3, seed=0):
        super().__init__(node_count, seed)
        self.segment_id = self.nodes[0].open_segment(*self.nodes[1:3])
        self.commit_entry(self.segment_id, b"first")

    def is_active(self, node):
        return node.journal.get_phase(self.segment_id) == "active"

    def recover_second_boot(self, node, disk):
        self.isolate(node)
        second_boot = self.start_second_boot(node, disk)
        self.run_until(lambda: self.is_active(second_boot))
        return second_boot

    def can_commit(self, nodes):
        payload = b"%f" % self.now
        for _ in range(30):
            if leader := self.get_leader(self.segment_id, nodes):
                leader.journal.propose_entry(self.segment_id, payload)
            self.advance_time(0.1)
        return any(payload in node.list_applied(self.segment_id) for node in nodes)

    def replace_member(self, leader, retained, added):
        leader.journal._replicas[self.segment_id].election.start_campaign()
        self.run_until(lambda: retained.process_id in leader.journal.list_retainable_voters(self.segment_id))
        leader.journal.propose_configuration(self.segment_id, retained.process_id, added.member)
        self.run_until(lambda: self.is_active(added))


def damage_item(node: Node, payload: bytes) -> None:
    data = get_archive_file(node)
    data[data.index(payload)] ^= 1
