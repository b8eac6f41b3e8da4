"""A relayed stream costs no messages of its own while nothing changes, and every lost message is still repeated."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from nobleflow.cluster.lease import Takeover
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.worker import Hello, JobStatus, Move
from nobleflow.scheduling.messages import AssignJob, JobReport, RelayRuns, StopJob
from nobleflow.streams.messages import LiveTokens, ReaderUpdate, Subscribe, Unsubscribe
from tests.simulation.cluster.behaviors import Trait
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.router_scenarios import ANSWER_LENGTH, restart_without_replay, start_relayed_stream


def intercept_messages(cluster, should_drop=lambda message: False):
    """Return the counts of the types that processes send to each other from now on."""
    counts = Counter()
    for process in cluster.list_processes():

        def send_messages(process_id, messages, send=process.send_messages):
            counts.update(map(type, messages))
            send(process_id, [message for message in messages if not should_drop(message)])

        process.send_messages = send_messages
    return counts


def drop_first_message(cluster, is_match):
    """Return a list that will hold the dropped message."""
    dropped = []
    intercept_messages(cluster, lambda message: not dropped and is_match(message) and not dropped.append(message))
    return dropped


def test_flowing_stream_sends_no_renewal_of_its_own():
    cluster, client = start_relayed_stream()
    counts = intercept_messages(cluster)

    cluster.advance_time(4)

    assert len(client.token_ids) > 90 and counts[RelayRuns] and counts[LiveTokens]
    assert counts[JobReport] == counts[Subscribe] == 0


def test_renewals_in_a_group_keep_a_job_attached():
    cluster, client = start_relayed_stream()
    cluster.advance_time(2)
    [process] = cluster.routers[0].processes
    handoff, now = process.core._streams[client.receipt]._handoff, process.machine.monotonic()

    handoff.expire_leases(now, now)

    assert handoff._primary.condition == "healthy"


@pytest.mark.parametrize(
    "is_match",
    [
        lambda message: isinstance(message, RelayRuns) and message.batch.view_arrays()[0][-1].finish_code,
        lambda message: isinstance(message, ReaderUpdate) and message.end,
        lambda message: isinstance(message, StopJob),
    ],
    ids=["last_run", "end", "stop"],
)
def test_stream_ends_although_one_of_its_last_messages_is_lost(is_match):
    cluster, client = start_relayed_stream()
    dropped = drop_first_message(cluster, is_match)

    cluster.run_until(lambda: dropped)
    cluster.advance_time(1.5)

    assert client.end == ("stop", ANSWER_LENGTH)
    assert not {"registry jobs", "leases", "grants"} & cluster.describe_remaining_work().keys()


def test_reader_gets_a_lost_run_that_no_other_follows():
    cluster, client = start_relayed_stream()
    dropped = drop_first_message(cluster, lambda message: isinstance(message, LiveTokens))
    intercept_messages(cluster, lambda message: isinstance(message, RelayRuns | LiveTokens) and dropped)

    cluster.advance_time(0.9)

    assert dropped and len(client.token_ids) == cluster.query_stream(client.receipt).token_count


def test_billing_stops_although_the_unsubscribe_is_lost():
    cluster, client = start_relayed_stream()
    other_client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH)
    cluster.run_until(lambda: other_client.token_ids)
    other_client.disconnect()
    other_client.connect(cluster.routers[2])  # Its lease keeps the group alive.
    cluster.advance_time(0.5)
    dropped = drop_first_message(cluster, lambda message: isinstance(message, Unsubscribe))
    client.disconnect()

    cluster.advance_time(2.6)
    token_count = cluster.query_stream(client.receipt).token_count
    cluster.advance_time(2)

    assert dropped and cluster.query_stream(client.receipt).token_count == token_count < ANSWER_LENGTH


def test_stream_continues_although_the_request_for_a_resend_is_lost():
    cluster, client = start_relayed_stream()
    client.disconnect()
    cluster.advance_time(1)
    token_count = len(client.token_ids)
    dropped = drop_first_message(cluster, lambda message: isinstance(message, AssignJob))

    client.connect(cluster.routers[2])
    cluster.advance_time(0.5)

    assert dropped and len(client.token_ids) > token_count + 20


def test_all_searches_end_with_the_takeover():
    cluster = SimulatedCluster().start()
    for _ in range(3):
        cluster.add_worker(slot_count=20, prefill_tokens_per_second=1e6, decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(answer_length=ANSWER_LENGTH) for _ in range(40)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    with restart_without_replay(cluster):
        cluster.advance_time(5)
        counts = intercept_messages(cluster)

    cluster.run_until(lambda: counts[Takeover], step_seconds=0.01)
    cluster.advance_time(0.25)

    tables = [process.core._sessions.leases for process in cluster.list_processes()]
    assert all(lease.source_id is not None for table in tables for lease in table.ungrouped)


def test_jobs_that_a_worker_invents_cost_few_searches():
    cluster = SimulatedCluster().start()
    segment_id = build_segment_id([process.info.process_id for process in cluster.list_processes()], 2e9, Random(0))
    jobs = [JobStatus(build_receipt(segment_id, index, "wallet"), index, 1, 0, 5, True) for index in range(256)]

    class InventJobs(Trait):
        def filter_sent(self, worker, frame):
            return [replace(frame, jobs=jobs) if isinstance(frame, Hello) else frame]

        def filter_received(self, worker, frame):
            return [] if isinstance(frame, Move) else [frame]

    cluster.add_worker(slot_count=1).restart([InventJobs()])
    cluster.advance_time(8)
    counts = intercept_messages(cluster)

    cluster.advance_time(8)

    # Each search is a message to each of the two other members.
    assert 0 < counts[JobReport] / 2 / 8 < 50
