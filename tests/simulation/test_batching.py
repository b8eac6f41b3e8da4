"""With default settings, an idle process sends each token at once, and a busy one trades latency for fewer frames."""

from collections import Counter
from statistics import median

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.timing_checks import check_latency, list_emissions

ROUND_TRIP_SECONDS = 0.02
ANSWER_TOKENS = 70
MEASURED_SECONDS = 0.5


def count_work(router, clients):
    return Counter(
        writes=router.write_count,
        tokens=sum(len(client.token_ids) for client in clients),
        events=sum(len(client.response.arrivals) for client in clients),
    )


def run_streams(stream_count):
    """Return the latencies of all tokens, the tokens in each event, and one router's disk writes per second."""
    cluster = SimulatedCluster().start()
    cluster.checker.disk_search_interval = 16
    router = cluster.routers[0]
    for _ in range(stream_count // 4 + 6):
        cluster.add_worker(slot_count=5, decode_tokens_per_second=70, round_trip_seconds=ROUND_TRIP_SECONDS)
    cluster.advance_time(2)
    clients = [
        cluster.open_stream(router=cluster.routers[index % 3], answer_length=ANSWER_TOKENS)
        for index in range(stream_count)
    ]
    # A process reviews its load four times a second, and tells its workers with the next ping.
    cluster.advance_time(0.8)
    earlier_counts = count_work(router, clients)
    cluster.advance_time(MEASURED_SECONDS)
    counts = count_work(router, clients) - earlier_counts
    cluster.run_until(lambda: not cluster.describe_remaining_work())
    latencies, judged_count = [], 0
    for stream in cluster.checker.check_final_state():
        judged_count += check_latency(cluster, stream)
        emissions = list_emissions(cluster, stream)
        latencies += [time - emissions[count - 1].time for time, count in stream.clients[0].response.arrivals]
    assert judged_count > stream_count * ANSWER_TOKENS / 2
    return latencies, counts["tokens"] / counts["events"], counts["writes"] / MEASURED_SECONDS


def test_idle_process_sends_each_token_at_once():
    latencies, tokens_per_event, _ = run_streams(4)

    assert median(latencies) < ROUND_TRIP_SECONDS / 2 + 0.015
    assert tokens_per_event < 1.1


def test_busy_process_batches_frames_and_disk_writes():
    _, tokens_per_event, writes_per_second = run_streams(210)

    assert tokens_per_event > 2
    assert 0 < writes_per_second < 120
