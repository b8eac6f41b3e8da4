"""Seeded runs in which one process has two live boots, any number get new disks, or former members restore backups.

`python -m tests.simulation.journal.identity_faults 0 99`.
The second kind exceeds the assumptions, so it checks only safety.
"""

import logging
import sys

from tests.simulation.journal.faults import FaultRun
from tests.support.simulation.memory_storage import MemoryDisk

STEP_SECONDS = 0.02


class IdentityRun(FaultRun):
    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        self.loss_ratio = min(self.loss_ratio, 0.02)
        self.segment_id = self.cluster.nodes[0].open_segment(*self.cluster.nodes[1:3])

    def run_load(self, seconds, change_ratio=0.0):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.cluster.advance_time(STEP_SECONDS)
            for node in filter(lambda node: node.is_up, self.cluster.nodes):
                for replica in node.journal._replicas.values():
                    self._check_replica(replica)
                if node.led_segment_ids and node.is_running() and self.random.random() < 0.2:
                    if self.random.random() < change_ratio:
                        self._change_configuration(node, self.segment_id)
                    self.entry_count += 1
                    node.journal.propose_entry(self.segment_id, b"<entry %d>" % self.entry_count)

    def move_partition(self):
        nodes = self.random.sample(self.cluster.nodes, len(self.cluster.nodes))
        split_index = self.random.randrange(len(nodes))
        self.cluster.partition(nodes[:split_index], nodes[split_index:], self.random.sample(nodes, 2)[: self.seed % 3])


def run_second_boots(seed):
    """Two machines run one member, while the partition moves and any machine may crash."""
    run = IdentityRun(seed, changes_configurations=False)
    cluster, random = run.cluster, run.random
    run.run_load(0.5)
    first_boot = random.choice(cluster.nodes[:3])
    second_boot = cluster.start_second_boot(first_boot, random.choice([MemoryDisk(), first_boot.disk.copy()]))
    for _ in range(12):
        run.move_partition()
        for node in random.sample(cluster.nodes, random.choice([0, 0, 0, 1, 2])):
            node.restart()
        run.run_load(random.choice([0.04, 0.3, 1.5, 1.5]))
    stopped_boot = random.choice([first_boot, second_boot])
    stopped_boot.crash()
    cluster.isolate(stopped_boot)
    run.loss_ratio = run.delay_ratio = 0
    run.run_load(5)
    cluster.commit_entry(run.segment_id, b"after the faults")
    committed = cluster.committed[run.segment_id]
    cluster.run_until(lambda: sum(node.list_applied(run.segment_id) == committed for node in cluster.nodes) == 3)


def run_new_disks(seed):
    """A member misses its replacement. All others that the segment has left get new disks, and reach only it."""
    run = IdentityRun(3 * seed + 2, changes_configurations=True)
    cluster, random = run.cluster, run.random
    for _ in range(4):
        cluster.heal()
        run.run_load(1)
        absent_node = random.choice(cluster.nodes)
        absent_node.is_paused = True
        cluster.isolate(absent_node)
        run.run_load(4, change_ratio=0.5)
        member_ids = run.configurations[max(run.configurations)].member_ids
        members = [node for node in cluster.nodes if node.process_id in member_ids and node is not absent_node]
        other_nodes = [node for node in cluster.nodes if node not in members]
        for node in other_nodes:
            if node is not absent_node:
                node.restart(MemoryDisk())
            elif random.random() < 0.5:
                node.restart()
        absent_node.is_paused = False
        cluster.partition(members, other_nodes)
        run.run_load(2)


def list_uncounted_nodes(run):
    """Return the processes that may restore any disk: all but the members, and one whose replacement is unrecorded."""
    generation = max(run.configurations)[1]
    is_recorded = run.cluster.ledger.get_generation(run.segment_id) == generation
    configurations = [run.configurations[run.segment_id, key] for key in (generation, generation - (not is_recorded))]
    return [
        node for node in run.cluster.nodes if all(node.process_id not in item.member_ids for item in configurations)
    ]


def select_former_generation(run, former_members, backups):
    """Prefer a generation of which all members have a backup, and may restore it."""

    def count_missing_backups(generation):
        restorable_ids = {node.process_id for node in former_members if generation in backups[node]}
        return len(set(run.configurations[run.segment_id, generation].member_ids) - restorable_ids)

    generations = [generation for _, generation in run.configurations]
    return min(run.random.sample(generations, len(generations)), key=count_missing_backups)


def run_restored_former_members(seed):
    """Former members restore any of their backups, while members crash and the ledger fails. Return how many did."""
    run = IdentityRun(seed, changes_configurations=True, node_count=4 + seed % 4)
    cluster, random, ledger = run.cluster, run.random, run.cluster.ledger
    backups = {node: {0: node.disk.copy()} for node in cluster.nodes}
    restored_count = 0
    for _ in range(6):
        cluster.heal()
        absent_node = random.choice(cluster.nodes)
        if random.random() < 0.5:
            # It returns as a paused leader or follower, or as a recovering member with an early answer of the ledger.
            cluster.isolate(absent_node)
            if random.random() < 0.5:
                absent_node.restart()
                run.run_load(0.1)
            absent_node.is_paused = True
        for _ in range(4):
            for node in cluster.nodes:
                if configuration := node.journal.get_configuration(run.segment_id):
                    backups[node][configuration.generation] = node.disk.copy()
            ledger.accepts_operations, ledger.delivers_results = random.random() < 0.8, random.random() < 0.8
            run.run_load(random.choice([0.1, 0.7, 1.5]), change_ratio=0.5)
        former_members = list_uncounted_nodes(run)
        generation = select_former_generation(run, former_members, backups)
        for node in cluster.nodes:
            if node in former_members and node is not absent_node:
                node.restart(backups[node].get(generation, random.choice(list(backups[node].values()))).copy())
                restored_count += run.segment_id in node.journal.list_open_segments()
            elif node is not absent_node and random.random() < 0.3:
                node.restart()
        absent_node.is_paused = False
        cluster.partition(former_members, [node for node in cluster.nodes if node not in former_members])
        for _ in range(3):
            run.run_load(1)
            ledger.accepts_operations, ledger.delivers_results = random.random() < 0.5, random.random() < 0.8
            if random.random() < 0.3:
                run.move_partition()
    cluster.heal()
    run.loss_ratio = run.delay_ratio = 0
    ledger.accepts_operations = ledger.delivers_results = True
    run.run_load(5)
    cluster.commit_entry(run.segment_id, b"after the faults")
    member_ids, committed = run.configurations[max(run.configurations)].member_ids, cluster.committed[run.segment_id]
    members = [node for node in cluster.nodes if node.process_id in member_ids]
    cluster.run_until(lambda: all(node.list_applied(run.segment_id) == committed for node in members))
    return restored_count


if __name__ == "__main__":
    logging.disable()
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        for run_faults in (run_second_boots, run_new_disks, run_restored_former_members):
            try:
                run_faults(seed)
            except AssertionError as error:
                print(f"{run_faults.__name__} {seed=}: {error}", flush=True)
