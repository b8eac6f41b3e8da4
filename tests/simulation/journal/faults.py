"""One seeded run of journals under random faults. `python -m tests.simulation.journal.faults 0 99 [configurations]`."""

import logging
import sys
from collections.abc import Callable
from unittest.mock import patch

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.protocol.identifiers import SegmentId
from tests.simulation.journal.cluster import JournalCluster, Node
from tests.support.simulation.memory_storage import MemoryDisk

FAULT_SECONDS = 20
MAX_OPEN_SEGMENTS = 4


class FaultRun:
    def __init__(self, seed: int, *, changes_configurations: bool = False, node_count: int = 0) -> None:
        config = JournalConfig(
            retention_seconds=(4, 600)[seed % 2],
            journal_file_bytes=4096,
            journal_window_bytes=1024,
            journal_buffer_bytes=256 if seed % 5 == 0 else 1 << 20,
        )
        node_count = node_count or 3 + (seed % 3 if changes_configurations else seed % 3 == 0)
        self.cluster = cluster = JournalCluster(node_count=node_count, seed=seed, config=config)
        self.changes_configurations = changes_configurations
        self.configurations: dict[tuple[SegmentId, int], VoterConfiguration] = {}
        self.random = random = cluster.random
        self.snapshots = {node: [node.disk.copy()] for node in cluster.nodes}
        self.lost_segment_ids: dict[Node, list[SegmentId]] = {node: [] for node in cluster.nodes}
        """The segments in which a node has lost synced state and has not yet recovered."""
        self.corrupt_nodes: set[Node] = set()
        """Corruption of a running node's log stays latent until its next boot scans it."""
        self.closing_segment_ids: set[SegmentId] = set()
        self.committed_terms: dict[SegmentId, list[tuple[int, int]]] = {}
        """For each committed index, the entry's term and the term of the member that first knew it committed."""
        self.cut_links: set[tuple[Node, Node]] = set()
        self.repairs: list[tuple[float, Callable[[], object]]] = []
        self.seed = seed
        self.deletions: dict[tuple[SegmentId, int], bool] = {}
        """Whether each requested deletion of an item was confirmed."""
        self.entry_count = 0
        self.loss_ratio = random.choice([0, 0.02, 0.2])
        self.delay_ratio = random.choice([0, 0.02, 0.2])
        self.fault_ratio = random.choice([0.02, 0.05, 0.15])
        for node in cluster.nodes:
            node.clock.skew_seconds = random.uniform(-3600, 3600)
        cluster.draw_delays = self._draw_delays
        cluster.draw_write_delay = lambda: random.choice([0, 0, 0.01, 0.03])
        cluster.is_dropped = lambda packet: (packet.sender, packet.receiver) in self.cut_links

    def run(self) -> None:
        """Two thirds of the seeds compact so eagerly that most faults meet a snapshot or its transfer."""
        interval_seconds, entry_count = [(20.0, 128), (0.3, 0), (2.0, 3)][self.seed // 2 % 3]
        with (
            patch("nobleflow.journal.consensus.compaction.SNAPSHOT_INTERVAL_SECONDS", interval_seconds),
            patch("nobleflow.journal.consensus.segment_log.RECENT_ENTRY_COUNT", entry_count),
            patch("nobleflow.journal.consensus.snapshot_transfer.MAX_REPLY_BYTES", 4),
        ):
            self._run_faults()

    def _run_faults(self) -> None:
        cluster = self.cluster
        while cluster.now < FAULT_SECONDS:
            self._run_workload()
            if self.random.random() < self.fault_ratio:
                self._inject_fault(self.random.choice(cluster.nodes))
            self._step()
        self.loss_ratio = self.delay_ratio = 0
        self.repairs = [(0, repair) for _, repair in self.repairs]
        deadline = cluster.now + 40
        while not self._has_converged():
            assert cluster.now < deadline, f"no progress after the faults: {self._describe_phases()}"
            self._step()
            for node in cluster.nodes:
                for segment_id in node.led_segment_ids:
                    node.journal.close_segment(segment_id)

    def _step(self) -> None:
        due = [repair for repair_time, repair in self.repairs if repair_time <= self.cluster.now]
        self.repairs = [item for item in self.repairs if item[0] > self.cluster.now]
        for repair in due:
            repair()
        self.cluster.advance_time(0.02)
        for node in self.cluster.nodes:
            if node.is_up:
                for replica in node.journal._replicas.values():
                    self._check_replica(replica)
                self._check_retention(node)
                self.lost_segment_ids[node] = [
                    key for key in self.lost_segment_ids[node] if not self._has_recovered(node, key)
                ]

    def _draw_delays(self) -> list[float]:
        random = self.random
        copy_count = 0 if random.random() < self.loss_ratio else 1 + (random.random() < self.delay_ratio)
        return [
            random.uniform(0, 3) if random.random() < self.delay_ratio else random.choice([0, 0, 0.01])
            for _ in range(copy_count)
        ]

    def _run_workload(self) -> None:
        cluster, random = self.cluster, self.random
        node = random.choice(cluster.nodes)
        if not node.is_running():
            return
        if len(cluster.committed) - len(cluster.release_times) < MAX_OPEN_SEGMENTS and random.random() < 0.05:
            node.open_segment(*random.sample([other for other in cluster.nodes if other is not node], 2))
        self._delete_items(node)
        for segment_id in node.led_segment_ids:
            choice = random.random()
            if choice < 0.01:
                node.journal.close_segment(segment_id)
                self.closing_segment_ids.add(segment_id)
            elif choice < 0.03:
                node.journal.transfer_leadership(segment_id)
            elif choice < 0.15 and self.changes_configurations:
                self._change_configuration(node, segment_id)
            elif choice < 0.7 and segment_id not in self.closing_segment_ids:
                self.entry_count += 1
                node.journal.propose_entry(segment_id, b"<entry %d>" % self.entry_count + bytes(random.randrange(100)))

    def _change_configuration(self, leader: Node, segment_id: SegmentId) -> None:
        """Replace or remove any member, also a healthy one, which is the harder case."""
        if retained_ids := leader.journal.list_retainable_voters(segment_id):
            retained_id, member_ids = (
                self.random.choice(retained_ids),
                leader.journal.get_configuration(segment_id).member_ids,
            )
            candidates = [node.member for node in self.cluster.nodes if node.process_id not in member_ids]
            added = self.random.choice(candidates + [None] * (len(member_ids) == 3))
            leader.journal.propose_configuration(segment_id, retained_id, added)

    def _delete_items(self, node: Node) -> None:
        for segment_id, applied in node.applied.items():
            if applied and self.random.random() < 0.005:
                self.deletions.setdefault((segment_id, self.random.randrange(len(applied))), False)
        for key, is_confirmed in self.deletions.items():
            if not is_confirmed and node.journal.get_phase(key[0]) in ("active", "closed"):
                self.deletions[key] = node.journal.delete_archive_item(*key)

    def _has_items(self, node: Node, segment_id: SegmentId, item_count: int) -> bool:
        """Return whether each item is readable, or is gone because it was deleted or has outlived its retention."""
        for index, payload in enumerate(self.cluster.committed[segment_id][:item_count]):
            match node.journal.get_item_state(segment_id, index):
                case "deleted":
                    assert (segment_id, index) in self.deletions, f"{node} deleted {index=} without a request"
                case "expired":
                    age_seconds = self.cluster.now - self.cluster.commit_times[segment_id, index]
                    assert age_seconds >= self.cluster.config.retention_seconds - 1e-6, f"{index=} expired early"
                case _:
                    item = node.read_item(segment_id, index)
                    assert item in (None, payload)
                    if item is None or self.deletions.get((segment_id, index)):
                        return False
        return True

    def _inject_fault(self, node: Node) -> None:
        random = self.random
        repair_time = self.cluster.now + random.choice([0, 0.05, 0.3, 1, 3])
        peers = [other for other in self.cluster.nodes if other is not node]
        match random.choice(
            ["crash", "crash", "crash all", "cut", "isolate", "pause", "disk", "snapshot", "clock", "flip"]
        ):
            case "crash":
                self._crash_node(node, repair_time)
            case "crash all" if random.random() < 0.3:
                for other in self.cluster.nodes:
                    self._crash_node(other, repair_time + random.random())
            case "cut" | "isolate" as kind:
                links = {(node, random.choice(peers))}
                if kind == "isolate":
                    links = {link for peer in peers for link in ((node, peer), (peer, node))}
                self.cut_links |= links
                self.repairs.append((repair_time, lambda: self.cut_links.difference_update(links)))
                if random.random() < 0.5:
                    self.cluster.reset_links(node)
            case "pause":
                node.is_paused = True
                self.repairs.append((repair_time, lambda: setattr(node, "is_paused", False)))
            case "disk" if random.random() < 0.5:
                node.stalled_queues.add(random.choice(["log", "archive"]))
                self.repairs.append((repair_time, node.stalled_queues.clear))
            case "disk":
                disk, node.disk.free_bytes = node.disk, 0
                disk.is_copy_on_write = self.entry_count % 2 == 1
                self.repairs.append((repair_time, lambda: setattr(disk, "free_bytes", 1 << 40)))
            case "snapshot":
                self.snapshots[node].append(node.disk.copy())
            case "clock":
                node.clock.skew_seconds = random.uniform(-1e6, 1e6)
            case "flip" if self._start_loss(node):
                node.disk.flip_bit(random)
                self.corrupt_nodes.add(node)

    def _crash_node(self, node: Node, restart_time: float) -> None:
        if not node.is_up:
            return
        node.crash()
        if self.random.random() < 0.5:
            self.cluster.reset_links(node)

        def start_node() -> None:
            disk = node.disk
            if self.random.random() < 0.6 and self._start_loss(node):
                disk = self.random.choice([MemoryDisk(), self.random.choice(self.snapshots[node]).copy()])
            if node in self.corrupt_nodes:
                # A corrupt record header also hides what was appended to its file later, for newer segments too.
                self.lost_segment_ids[node] = self._list_segments(node)
                self.corrupt_nodes.remove(node)
            node.start(disk)

        self.repairs.append((restart_time, start_node))

    def _list_segments(self, node: Node) -> list[SegmentId]:
        return [key for key in self.cluster.committed if node in self.cluster.list_members(key)]

    def _start_loss(self, node: Node) -> bool:
        """Record a loss of synced state, unless another member of one of the node's segments has an open one."""
        segment_ids = self._list_segments(node)
        for other, lost_ids in self.lost_segment_ids.items():
            if other is not node and (other in self.corrupt_nodes or set(lost_ids) & set(segment_ids)):
                return False
        self.lost_segment_ids[node] = segment_ids
        return True

    def _has_recovered(self, node: Node, segment_id: SegmentId) -> bool:
        if node in self.corrupt_nodes:
            return False
        store = node.journal._store
        is_written = not store.writer.has_urgent_write() and "archive" not in node.storage.batches
        match node.journal.get_phase(segment_id):
            case "active":
                generation = node.journal.get_configuration(segment_id).generation
                # Once a snapshot has replaced the log, a damaged item needs a peer, as in a closed segment.
                has_items = self._has_items(node, segment_id, len(node.list_applied(segment_id)))
                is_durable = not store.outdated_snapshot_ids and is_written
                return has_items and is_durable and (segment_id, generation + 1) not in self.configurations
            case "closed" | "deleted" as phase:
                return is_written and (
                    phase == "deleted" or self._has_items(node, segment_id, len(self.cluster.committed[segment_id]))
                )
            case "unknown" if configuration := node.journal.get_configuration(segment_id):
                is_latest = (segment_id, configuration.generation + 1) not in self.configurations
                return is_latest and not node.journal._store.is_releasing(segment_id)
            case phase:
                # A tombstone is synced state too, so only a segment that never began needs no recovery.
                has_begun = segment_id in self.cluster.release_times or self.cluster.committed[segment_id]
                return phase == "unknown" and not has_begun and self._is_forgotten(segment_id)

    def _is_forgotten(self, segment_id: SegmentId) -> bool:
        """Return whether the segment has expired, or was lost before anything in it committed."""
        members = self.cluster.list_members(segment_id)
        if not all(node.is_up and node.journal.get_phase(segment_id) in ("unknown", "deleted") for node in members):
            return False
        assert not self.cluster.committed[segment_id] or self._has_expired(segment_id), "a segment was lost"
        return True

    def _has_expired(self, segment_id: SegmentId) -> bool:
        close_time = self.cluster.release_times.get(segment_id, self.cluster.now)
        return self.cluster.now - close_time >= self.cluster.config.retention_seconds - 1e-6

    def _check_retention(self, node: Node) -> None:
        for segment_id in filter(node.journal._store.catalog.tombstones.__contains__, self.cluster.committed):
            assert self._has_expired(segment_id), f"{node} deleted a segment before the end of its retention"

    def _check_replica(self, replica: Replica) -> None:
        """No two entries commit at one index, and every leader of the commit term or later holds the entry."""
        log, committed = replica.log, self.committed_terms.setdefault(replica.segment_id, [(0, 0)])
        assert (
            self.configurations.setdefault((replica.segment_id, log.configuration.generation), log.configuration)
            == log.configuration
        )
        committed += [
            (log.get_entry_term(index), log.term) for index in range(len(committed), replica.commit_index + 1)
        ]
        assert log.has_entry(replica.commit_index, committed[replica.commit_index][0]), "conflicting commits"
        if replica.leadership is not None:
            index = next(index for index in reversed(range(len(committed))) if committed[index][1] <= log.term)
            assert log.has_entry(index, committed[index][0]), f"the leader of term={log.term} lacks {index=}"

    def _has_converged(self) -> bool:
        """Every segment is closed, every member serves all its entries, and no disk holds anything else."""
        cluster = self.cluster
        if self.repairs:
            return False
        for segment_id, committed in cluster.committed.items():
            for node in cluster.list_members(segment_id):
                phase = node.journal.get_phase(segment_id)
                if phase == "closed":
                    if not self._has_items(node, segment_id, len(committed)):
                        return False
                elif phase != "deleted" and not self._is_forgotten(segment_id):
                    return False
        log_sizes = [len(data) for node in cluster.nodes for name, data in node.disk.files.items() if ".log" in name]
        files = [item for node in cluster.nodes for item in node.disk.files.items()]
        deleted = [
            cluster.committed[key][index] for (key, index), is_confirmed in self.deletions.items() if is_confirmed
        ]
        has_remains = any(".snapshot" in name or any(item in data for item in deleted) for name, data in files)
        return max(log_sizes) < 50 and not has_remains

    def _describe_phases(self) -> list[list[str]]:
        return [
            [node.journal.get_phase(segment_id) for node in self.cluster.list_members(segment_id)]
            for segment_id in self.cluster.committed
        ]


if __name__ == "__main__":
    logging.disable()
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        try:
            FaultRun(seed, changes_configurations=sys.argv[3:] == ["configurations"]).run()
        except AssertionError as error:
            print(f"{seed=}: {error}", flush=True)
