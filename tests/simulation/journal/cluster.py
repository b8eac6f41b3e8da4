"""Journals on simulated time, disks and links, with the safety properties checked after every event."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from random import Random

import msgspec

from nobleflow.journal.archive.archive_file import ARCHIVE_SUFFIX
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.voter_configuration import list_holders
from nobleflow.journal.interface import Member
from nobleflow.journal.journal import Journal
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.storage.interface import StorageQueue
from nobleflow.journal.storage.overwriting import is_overwritten
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion
from tests.simulation.journal_ledger import JournalLedger
from tests.support.simulation.memory_storage import MemoryDisk, MemoryStorage

TICK_SECONDS = 0.01

_decode_message = msgspec.msgpack.Decoder(JournalMessage).decode


@dataclass
class SimulatedClock:
    now: float = 0.0
    skew_seconds: float = 0.0

    def monotonic(self) -> float:
        return self.now

    def time(self) -> float:
        return 1_800_000_000 + self.now + self.skew_seconds


@dataclass(eq=False)
class Packet:
    sender: "Node"
    receiver: "Node"
    message: JournalMessage
    delivery_time: float


class Node:
    """One process across its boots. As the observer, it archives each entry under its position in the segment."""

    def __init__(self, cluster: "JournalCluster", process_id: ProcessId) -> None:
        self.cluster = cluster
        self.process_id = process_id
        self.disk = MemoryDisk()
        self.clock = SimulatedClock()
        self.is_up = False
        self.is_paused = False
        self.stalled_queues: set[StorageQueue] = set()
        self.start()

    def __repr__(self) -> str:
        return f"Node({self.process_id})"

    def start(self, disk: MemoryDisk | None = None) -> None:
        self.disk = disk or self.disk
        self.member = Member(self.process_id, self.disk.create_boot_id(self.cluster.random))
        self.applied: dict[SegmentId, list[bytes]] = {}
        self.led_segment_ids: list[SegmentId] = []
        self.released_segment_ids: list[SegmentId] = []
        self.needs_flush = False
        self.completion_times: dict[StorageQueue, float] = {}
        self.storage = MemoryStorage(self.disk, self._schedule_completion)
        self.journal = Journal(
            member=self.member,
            config=self.cluster.config,
            clock=self.clock,
            random=self.cluster.random,
            storage=self.storage,
            observer=self,
            send_message=lambda receiver_id, message: self.cluster.send_message(self, receiver_id, message),
            request_flush=lambda: setattr(self, "needs_flush", True),
            record_generation=self.cluster.ledger.record_generation,
            cluster_version=self.cluster.cluster_version,
            list_alive_peers=lambda origin_ids: [
                node.process_id for node in self.cluster.nodes if node.is_up and node is not self
            ],
        )
        self.journal.delete_archive_item = partial(self._record_deletion_request, self.journal.delete_archive_item)
        self.disk.check_overwrite = self._check_overwrite
        self.is_up = True

    def crash(self) -> None:
        self.storage.crash(self.cluster.random)
        self.is_up = False
        self.led_segment_ids = []

    def restart(self, disk: MemoryDisk | None = None) -> None:
        self.crash()
        self.start(disk)

    def is_running(self) -> bool:
        return self.is_up and not self.is_paused

    def open_segment(self, first: "Node", second: "Node") -> SegmentId:
        segment_id = self.journal.open_segment((first.member, second.member))
        self.cluster.committed[segment_id] = []
        self.led_segment_ids.append(segment_id)
        return segment_id

    def list_applied(self, segment_id: SegmentId) -> list[bytes]:
        return self.applied.get(segment_id, [])

    def read_archive(self, segment_id: SegmentId) -> list[bytes | None]:
        item_count = len(self.cluster.committed[segment_id])
        return [self.read_item(segment_id, index) for index in range(item_count)]

    def read_item(self, segment_id: SegmentId, item_index: int) -> bytes | None:
        results: list[bytes | None] = []
        self.journal.read_archive_item(segment_id, item_index, results.append)
        while not results:
            self.journal.handle_storage_completion(self.storage.complete_operations("read"))
        return results[0]

    def build_snapshot(self, segment_id: SegmentId) -> list[bytes]:
        """The parts spell an index into `cluster.states`, so that only the archive holds the applied payloads."""
        self.cluster.states.append(self.list_applied(segment_id).copy())
        return [bytes([digit]) for digit in b"%06d" % (len(self.cluster.states) - 1)]

    def restore_snapshot(self, segment_id: SegmentId, parts: list[bytes]) -> None:
        assert segment_id not in self.led_segment_ids
        self.applied[segment_id] = self.cluster.states[int(b"".join(parts))].copy()

    def find_entry_prompts(self, payload: bytes) -> list[tuple[int, range]]:
        """A whole entry is its item's prompt, unless the same payload has committed twice."""
        positions = self.cluster.commit_positions.get(payload, ())
        return [(position, range(len(payload))) for _, position in positions if len(positions) == 1]

    def find_snapshot_prompts(self, part_count: int, read_part: object) -> list[tuple[int, int]]:
        return []

    def inspect_items(self, segment_id: SegmentId, items: Iterable[bytes]) -> None:
        pass

    def fetch_deletions(self, segment_id: bytes, callback: object) -> None:
        """There is no ledger, so `callback` never runs."""

    def record_deletion(self, segment_id: bytes, item_index: int) -> None:
        assert not self.journal.is_storage_healthy(), "no list of deletions has been fetched"

    def fetch_dependencies(self) -> int:
        return 0

    def apply_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        assert segment_id in self.journal.list_open_segments(), f"{self} applied an entry after release_segment"
        applied = self.applied.setdefault(segment_id, [])
        if is_overwritten(payload):
            key = segment_id, len(applied)
            assert key in self.cluster.overwritten_keys or self.cluster.is_erasure_due(key), f"{key} is overwritten"
            self.journal.expect_archive_item(segment_id, len(applied))
            payload = self.cluster.committed[segment_id][len(applied)]
        else:
            self.journal.write_archive_item(segment_id, len(applied), payload)
        applied.append(payload)
        self.cluster.record_commit(segment_id, len(applied) - 1, payload)

    def start_leading(self, segment_id: SegmentId, leaderless_seconds: float) -> None:
        assert segment_id not in self.led_segment_ids
        self.led_segment_ids.append(segment_id)
        self.cluster.takeover_count += 1

    def stop_leading(self, segment_id: SegmentId) -> None:
        self.led_segment_ids.remove(segment_id)

    def release_segment(self, segment_id: SegmentId) -> None:
        assert segment_id not in self.led_segment_ids and segment_id not in self.released_segment_ids
        if self.journal.get_phase(segment_id) == "unknown":
            self.applied.pop(segment_id, None)  # The member was replaced, and starts over if it is added again.
            return
        self.released_segment_ids.append(segment_id)
        self.cluster.release_times.setdefault(segment_id, self.cluster.now)

    def _record_deletion_request(self, delete_item: Callable[[SegmentId, int], bool], *key) -> bool:
        self.cluster.deleted_keys.add(key)
        return delete_item(*key)

    def _check_overwrite(self, name: str, previous_content: bytes) -> None:
        """An entry may leave a log file only if its erasure is due, or if an archive on the same disk has it."""
        content = self.disk.files.get(name, b"")
        if not name.endswith(".log") or content == previous_content:
            return
        archives = [data for file_name, data in self.disk.files.items() if file_name.endswith(ARCHIVE_SUFFIX)]
        for payload, keys in self.cluster.commit_positions.items():
            if content.count(payload) < previous_content.count(payload):
                is_due = any(map(self.cluster.is_erasure_due, keys))
                assert is_due or any(payload in data for data in archives), f"{self} overwrote {payload[:20]!r} early"
                self.cluster.overwritten_keys.update(keys)

    def _schedule_completion(self, queue: StorageQueue) -> None:
        self.completion_times[queue] = self.cluster.now + self.cluster.draw_write_delay()


class JournalCluster:
    """Without further settings, messages and writes take no time, and nothing fails."""

    def __init__(self, node_count: int = 3, seed: int = 0, config: JournalConfig | None = None) -> None:
        self.random = Random(seed)
        self.config = config or JournalConfig()
        self.now = 0.0
        self.ledger = JournalLedger()
        self.cluster_version = ClusterVersion(SUPPORTED_VERSIONS.newest)
        self.packets: list[Packet] = []
        self.committed: dict[SegmentId, list[bytes]] = {}
        self.commit_times: dict[tuple[SegmentId, int], float] = {}
        self.commit_positions: dict[bytes, list[tuple[SegmentId, int]]] = {}
        self.deleted_keys: set[tuple[SegmentId, int]] = set()
        """The items whose deletion was requested."""
        self.overwritten_keys: set[tuple[SegmentId, int]] = set()
        self.states: list[list[bytes]] = []
        self.release_times: dict[SegmentId, float] = {}
        self.added_ids: dict[SegmentId, tuple[ProcessId, ...]] = {}
        self.takeover_count = 0
        self.checks_agreement = True
        self.draw_delays: Callable[[], list[float]] = lambda: [0.0]
        """One delay for each copy of a message that arrives."""
        self.draw_write_delay: Callable[[], float] = lambda: 0.0
        self.is_dropped: Callable[[Packet], bool] = lambda packet: False
        self.is_held: Callable[[Packet], bool] = lambda packet: False
        """A held packet stays in the network, and reaches whichever boot runs when the filter lets it pass."""
        self._tick_count = 0
        self.nodes = [Node(self, (index + 1) << 8) for index in range(node_count)]
        self._nodes_by_id = {node.process_id: node for node in self.nodes}

    def list_members(self, segment_id: SegmentId) -> list[Node]:
        """Return every node that is or was a member, as far as any process has ever known."""
        return [
            self._nodes_by_id[member_id] for member_id in list_holders(segment_id, self.added_ids.get(segment_id, ()))
        ]

    def start_second_boot(self, node: Node, disk: MemoryDisk) -> Node:
        """Start `node`'s process on another machine. Both get its messages, unless `is_dropped` separates them."""
        self.nodes.append(second_boot := Node(self, node.process_id))
        second_boot.clock.now = self.now
        second_boot.restart(disk)
        return second_boot

    def partition(self, *groups: Iterable[Node]) -> None:
        links = {(sender, receiver) for group in groups for sender in group for receiver in group}
        self.is_dropped = lambda packet: (packet.sender, packet.receiver) not in links

    def get_leader(self, segment_id: SegmentId, among: Iterable[Node] | None = None) -> Node | None:
        return next((node for node in among or self.nodes if segment_id in node.led_segment_ids), None)

    def isolate(self, *nodes: Node) -> None:
        self.is_dropped = lambda packet: packet.sender in nodes or packet.receiver in nodes

    def heal(self) -> None:
        self.is_dropped = self.is_held = lambda packet: False
        for node in self.nodes:
            node.stalled_queues.clear()
            node.is_paused = False
            if not node.is_up:
                node.start()

    def reset_links(self, failed_node: Node) -> None:
        for node in self.nodes:
            if node is not failed_node and node.is_running():
                node.journal.handle_link_reset(failed_node.process_id)

    def send_message(self, sender: Node, receiver_id: ProcessId, message: JournalMessage) -> None:
        message = _decode_message(msgspec.msgpack.encode(message))
        if added_ids := getattr(getattr(message, "configuration", message), "added_ids", ()):
            self.added_ids[message.segment_id] = tuple({*self.added_ids.get(message.segment_id, ()), *added_ids})
        for delay_seconds in self.draw_delays() if receiver_id in self._nodes_by_id else []:
            for receiver in [node for node in self.nodes if node.process_id == receiver_id]:
                packet = Packet(sender, receiver, message, self.now + delay_seconds)
                if not self.is_dropped(packet):
                    self.packets.append(packet)

    def record_commit(self, segment_id: SegmentId, position: int, payload: bytes) -> None:
        committed = self.committed[segment_id]
        if position == len(committed):
            committed.append(payload)
            self.commit_positions.setdefault(payload, []).append((segment_id, position))
            self.commit_times[segment_id, position] = self.now
        assert committed[position] == payload or not self.checks_agreement, (
            f"two entries committed at {position=}: {committed[position][:20]!r} and {payload[:20]!r}"
        )

    def is_erasure_due(self, key: tuple[SegmentId, int]) -> bool:
        return key in self.deleted_keys or self.now - self.commit_times[key] >= self.config.retention_seconds - 1e-6

    def settle(self) -> None:
        """Run everything that is due, without advancing time."""
        self.ledger.run_step()
        while self._deliver_packets() | self._run_nodes():
            pass

    def advance_time(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_SECONDS)):
            self.settle()
            self._tick_count += 1
            self.now = self._tick_count * TICK_SECONDS
            for index, node in enumerate(self.nodes):
                node.clock.now = self.now
                if node.is_running() and (self._tick_count + index) % 2 == 0:
                    node.journal.check_timeouts()
        self.settle()

    def run_until(self, predicate: Callable[[], object], timeout_seconds: float = 10) -> float:
        """Return the simulated seconds that it took."""
        start_time = self.now
        self.settle()
        while not predicate():
            assert self.now - start_time < timeout_seconds, f"no progress within {timeout_seconds=}"
            self.advance_time(TICK_SECONDS)
        return self.now - start_time

    def wait_for_leader(self, segment_id: SegmentId, among: Iterable[Node] | None = None) -> Node:
        self.run_until(lambda: self.get_leader(segment_id, among))
        leader = self.get_leader(segment_id, among)
        assert leader is not None
        return leader

    def commit_entry(self, segment_id: SegmentId, payload: bytes, leader: Node | None = None) -> None:
        leader = leader or self.wait_for_leader(segment_id)
        leader.journal.propose_entry(segment_id, payload)
        self.run_until(lambda: payload in leader.list_applied(segment_id))

    def assert_convergence(self, segment_id: SegmentId) -> None:
        """Without faults, every member recovers and applies all that was ever committed, and one entry more."""
        self.heal()
        self.advance_time(2)
        self.commit_entry(segment_id, b"after the faults")
        members = self.list_members(segment_id)
        self.run_until(lambda: all(node.list_applied(segment_id) == self.committed[segment_id] for node in members))
        self.run_until(lambda: all(node.journal.get_phase(segment_id) == "active" for node in members))

    def _deliver_packets(self) -> bool:
        due, waiting = [], []
        for packet in self.packets:
            is_due = packet.delivery_time <= self.now and not packet.receiver.is_paused and not self.is_held(packet)
            (due if is_due else waiting).append(packet)
        self.packets = waiting
        for packet in due:
            if packet.receiver.is_up:
                packet.receiver.journal.receive_message(packet.sender.process_id, packet.message)
        return bool(due)

    def _run_nodes(self) -> bool:
        has_progress = False
        for node in self.nodes:
            if not node.is_running():
                continue
            if node.needs_flush:
                node.needs_flush, has_progress = False, True
                node.journal.flush()
            for queue in list(node.storage.batches):
                if node.completion_times[queue] <= self.now and queue not in node.stalled_queues:
                    has_progress = True
                    node.journal.handle_storage_completion(node.storage.complete_operations(queue))
        return has_progress
