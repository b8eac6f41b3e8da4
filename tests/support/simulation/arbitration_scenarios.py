"""A journal cluster whose members can ask the ledger for a generation."""

from tests.support.simulation.journal_scenarios import ConfigurationCluster


class ArbitrationCluster(ConfigurationCluster):
    def __init__(self, voter_count):
        super().__init__()
        self.held_calls = []
        if voter_count == 2:
            self.change_configuration(self.nodes[:2])
            self.commit_entry(self.segment_id, b"with two voters")

    def hold_ledger_calls(self, is_held):
        """Applies to the present boots too."""
        ledger, run_step = self.ledger, type(self.ledger).run_step

        def run_filtered_step():
            self.held_calls += [call for call in ledger._calls if is_held(call[0])]
            ledger._calls[:] = [call for call in ledger._calls if not is_held(call[0])]
            run_step(ledger)

        ledger.run_step = run_filtered_step

    def hold_requests(self):
        self.hold_ledger_calls(lambda operation: operation.requested_configuration)

    def release_ledger_calls(self):
        del self.ledger.run_step
        self.ledger._calls[:0], self.held_calls = self.held_calls, []
        self.advance_time(0.1)

    def add_member_alone(self, voter, added):
        replica = self.get_replica(voter)
        self.run_until(
            lambda: voter.journal.arbitration.add_member(self.segment_id, added.member) or replica.has_left_generation()
        )
        self.advance_time(0.1)

    def seal_generation(self, leader, resigning_node):
        resigning_node.journal.resign()
        replica = self.get_replica(leader)
        self.run_until(lambda: leader.journal.arbitration.seal_generations() and replica.has_left_generation())
        self.advance_time(0.1)

    def has_leader(self, *nodes):
        self.advance_time(5)
        return self.get_leader(self.segment_id, nodes) is not None

    def get_recorded_generation(self):
        return self.ledger.get_generation(self.segment_id)


def seal_and_stop_all_members():
    cluster = ArbitrationCluster(3)
    cluster.seal_generation(*cluster.nodes[:2])
    for node in cluster.nodes[:3]:
        node.crash()
    return cluster
