"""A burst of prompts is cut into several journal entries, because an entry must fit a peer frame and a log file."""

from nobleflow.streams.segments import table as segments
from tests.simulation.cluster.cluster import SimulatedCluster

MAX_ENTRY_BYTES = 3000
PROMPT_BYTES = 1000


def test_entry_exceeds_its_limit_by_at_most_one_record(monkeypatch):
    monkeypatch.setattr(segments, "_MAX_ENTRY_BYTES", MAX_ENTRY_BYTES)
    cluster = SimulatedCluster().start(15)
    cluster.min_flush_seconds = 0.03
    journal = cluster.routers[0].processes[0].core.journal
    sizes, propose_entry = [], journal.propose_entry
    journal.propose_entry = lambda segment_id, entry: (sizes.append(len(entry)), propose_entry(segment_id, entry))

    fields = {"router": cluster.routers[0], "answer_length": 1, "prompt_length": PROMPT_BYTES}
    clients = [cluster.open_stream(**fields) for _ in range(20)]
    cluster.run_until(lambda: all(client.end for client in clients))

    # Each record also has some hundred bytes that the limit does not count.
    assert MAX_ENTRY_BYTES < max(sizes) < 2 * MAX_ENTRY_BYTES
