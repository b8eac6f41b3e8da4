"""A router with many streams, and the requests that their readers and jobs send after its failure."""

from collections import Counter

from nobleflow.scheduling.messages import JobReport
from nobleflow.streams.messages import Query, Subscribe
from tests.simulation.cluster.routers import RouterProcess
from tests.simulation.cluster.slow_routers import SlowCluster

STREAM_COUNT = 24


def start_streams(seed=0):
    cluster = SlowCluster(seed=seed).start()
    router = cluster.routers[0]
    for _ in range(STREAM_COUNT // 4):
        cluster.add_worker(router=router, slot_count=5, decode_tokens_per_second=20)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=router, answer_length=1000, max_tokens=1000) for _ in range(STREAM_COUNT)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    return cluster, router, clients


def count_requests(monkeypatch, cluster, duration_seconds):
    """Count those that readers and jobs send between routers, each for one stream."""
    send_messages, counts = RouterProcess.send_messages, Counter()

    def count_messages(process, process_id, messages):
        counts.update(map(type, messages))
        send_messages(process, process_id, messages)

    monkeypatch.setattr(RouterProcess, "send_messages", count_messages)
    cluster.advance_time(duration_seconds)
    return counts[Subscribe] + counts[JobReport] + counts[Query]
