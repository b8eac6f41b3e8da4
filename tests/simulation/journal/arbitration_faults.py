"""Seeded runs in which the ledger decides generations, under all faults of `faults.py` and delays of the ledger.

`python -m tests.simulation.journal.arbitration_faults 0 99`.
"""

import logging
import sys

from tests.simulation.journal.faults import FAULT_SECONDS, FaultRun


class ArbitrationRun(FaultRun):
    """Members request generations whenever the rules allow it, also beside healthy peers, which is the harder case."""

    def __init__(self, seed):
        super().__init__(seed, changes_configurations=True)
        self.draining_boots = {}
        """By node, the boot that is about to exit."""
        self.proposed_members = set()
        """Pairs of a segment and a process that a proposal or a request has named."""
        self.request_ratio = self.random.choice([0.1, 0.5])
        record_generation = self.cluster.ledger.record_generation

        def delay_operation(operation, callback):
            is_late = self.cluster.now < FAULT_SECONDS and self.random.random() < 0.15
            delivery_time = self.cluster.now + is_late * self.random.uniform(0, 4)
            self.repairs.append((delivery_time, lambda: record_generation(operation, callback)))

        self.cluster.ledger.record_generation = delay_operation
        for node in self.cluster.nodes:
            node.restart()

    def count_sealed_generations(self):
        return sum(item.sealed_position is not None for item in self.configurations.values())

    def _run_workload(self):
        super()._run_workload()
        random, nodes = self.random, self.cluster.nodes
        if random.random() < 0.01:
            for node in random.sample(nodes, random.choice([1, 2, len(nodes)])):
                self._start_drain(node)
        for node in filter(lambda node: node.is_running(), nodes):
            arbitration = node.journal.arbitration
            if self.draining_boots.get(node) == node.member:
                arbitration.seal_generations()
                node.journal.resign(keeps_leadership=True)
            for segment_id in node.journal.list_open_segments():
                if (other_id := arbitration.find_other_voter(segment_id)) and random.random() < self.request_ratio:
                    candidates = [item for item in nodes if item.process_id not in (node.process_id, other_id)]
                    arbitration.add_member(segment_id, added := random.choice(candidates).member)
                    self.proposed_members.add((segment_id, added.process_id))

    def _check_replica(self, replica):
        super()._check_replica(replica)
        if pending := replica.log.get_pending_configuration():
            self.proposed_members.update((replica.segment_id, member_id) for member_id in pending[1].member_ids)

    def _start_loss(self, node):
        """A proposed member counts in the assumption on lost disks, but `FaultRun` follows only actual members."""
        other_ids = self.cluster.committed.keys() - self.cluster.release_times.keys() - {*self._list_segments(node)}
        is_proposed = any((segment_id, node.process_id) in self.proposed_members for segment_id in other_ids)
        return not is_proposed and super()._start_loss(node)

    def _change_configuration(self, leader, segment_id):
        """Two voters and undisturbed leaders must be frequent."""
        retained_ids = leader.journal.list_retainable_voters(segment_id)
        if len(retained_ids) == 2 and self.random.random() < 0.2:
            leader.journal.propose_configuration(segment_id, self.random.choice(retained_ids), None)
        elif self.random.random() < 0.2:
            super()._change_configuration(leader, segment_id)

    def _start_drain(self, node):
        boot = self.draining_boots[node] = node.member

        def stop_boot():
            if node.member == boot:
                self._crash_node(node, self.cluster.now + self.random.choice([0, 0.3, 2]))

        self.repairs.append((self.cluster.now + self.random.uniform(0.1, 1), stop_boot))


if __name__ == "__main__":
    logging.disable()
    sealed_count = 0
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        try:
            (run := ArbitrationRun(seed)).run()
        except AssertionError as error:
            print(f"{seed=}: {error}", flush=True)
        sealed_count += run.count_sealed_generations()
    print(f"{sealed_count=}")
