"""What quiet segments, a lookup and a returning process cost, in simulated journals. See journal/journal-at-scale.md.

    python -m benchmarks.journal_scale

Every figure is a count that does not depend on the machine.
"""

import json
import logging
import sys
from collections import Counter

import msgspec

from tests.simulation.journal.cluster import JournalCluster
from tests.support.simulation.memory_storage import MemoryDisk

QUIET_SEGMENT_COUNT = 40
"""Led by each process: four for each 30 s of the resume window."""


def record_packets(cluster):
    packets = []
    cluster.is_dropped = lambda packet: packets.append((cluster.now, packet))
    return packets


def count_bytes(packet):
    return len(msgspec.msgpack.encode(packet.message))


def measure_quiet_segments():
    cluster, line_count = JournalCluster(node_count=5), 0
    for index, node in enumerate(cluster.nodes * QUIET_SEGMENT_COUNT):
        segment_id = node.open_segment(cluster.nodes[(index + 1) % 5], cluster.nodes[(index + 2) % 5])
        cluster.commit_entry(segment_id, b"entry", node)
    cluster.advance_time(5)
    packets = record_packets(cluster)

    def count_line(frame, event, argument):
        nonlocal line_count
        line_count += event == "line"
        return count_line if "/nobleflow/journal/" in frame.f_code.co_filename else None

    sys.settrace(count_line)
    cluster.advance_time(2)
    sys.settrace(None)
    totals = {"messages": len(packets), "bytes": sum(count_bytes(packet) for _, packet in packets), "lines": line_count}
    return {f"{name}_per_process_second": total // 10 for name, total in totals.items()}


def measure_unanswered_lookup():
    """A reader searches for 1.3 s for a segment whose members are all cut off."""
    cluster = JournalCluster(node_count=256)
    segment_id = cluster.nodes[0].open_segment(*cluster.nodes[1:3])
    for node in cluster.nodes[:3]:
        node.is_paused = True
    packets = record_packets(cluster)
    for _ in range(26):
        cluster.nodes[100].journal.find_members(segment_id)
        cluster.advance_time(0.05)
    return {"messages": len(packets), "receivers": len({packet.receiver for _, packet in packets})}


def measure_catch_up():
    """A process returns with an empty disk to 32 MiB of closed segments and as much of open ones."""
    cluster = JournalCluster()
    leader, _, returning = cluster.nodes
    for index in range(16):
        segment_id = leader.open_segment(*cluster.nodes[1:])
        for _ in range(1024):
            leader.journal.propose_entry(segment_id, bytes(4096))
        if index % 2:
            leader.journal.close_segment(segment_id)
        cluster.advance_time(4)
    cluster.draw_delays = lambda: [0.005]
    packets = record_packets(cluster)
    returning.restart(MemoryDisk())
    started_at = cluster.now
    cluster.advance_time(2.1)
    cluster.run_until(returning.journal.is_recovered, 60)
    sizes = Counter()
    for time, packet in packets:
        sizes[int(time * 10)] += count_bytes(packet) * (packet.receiver is returning)
    peak_second_bytes = max(sum(sizes[start + step] for step in range(10)) for start in sizes)
    return {
        "seconds": round(cluster.now - started_at, 1),
        "peak_mebibytes_in_100_ms": round(max(sizes.values()) / 2**20, 1),
        "peak_mebibytes_in_1_s": round(peak_second_bytes / 2**20, 1),
    }


if __name__ == "__main__":
    logging.disable()
    for measure in (measure_quiet_segments, measure_unanswered_lookup, measure_catch_up):
        print(json.dumps({"case": measure.__name__.removeprefix("measure_"), **measure()}), flush=True)
