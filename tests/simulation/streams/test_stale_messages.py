"""Peer messages that a former leader sent, or that passed a weaker check, change nothing."""

import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.scheduling.messages import JobReport, RenewJob, StopJob
from tests.simulation.cluster.cluster import SimulatedCluster


def start_stream(**fields):
    """Return a cluster whose first router holds the stream's leader, worker and reader."""
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=40, **fields)
    cluster.advance_time(0.3)
    return cluster, client


@pytest.mark.parametrize(
    "build_message",
    [lambda receipt: StopJob(receipt, "worker0", 0), lambda receipt: RenewJob(receipt, "worker0", 1 << 40)],
    ids=["stop", "renew"],
)
def test_command_of_a_deposed_leader_does_not_disturb_the_job(build_message):
    cluster, client = start_stream()
    receiver, sender, _ = cluster.list_processes()
    sender.send_messages(receiver.info.process_id, [build_message(client.receipt)])

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 40) and client.get_longest_stall() < 0.1
    assert len(cluster.query_stream(client.receipt).assignments) == 1


def send_report(cluster, client, worker_id, *, epoch, is_accepted):
    """Report a job from the second router, and return the commands that the leader answers with."""
    leader, sender, _ = cluster.list_processes()
    messages, receive_messages = [], sender.core.receive_messages
    sender.core.receive_messages = lambda sender_id, batch: (messages.extend(batch), receive_messages(sender_id, batch))
    report = JobReport(client.receipt, worker_id, 9, epoch, "healthy", is_accepted, True, 0, 20, 0.0, 0, False)
    sender.send_messages(leader.info.process_id, [report])
    cluster.advance_time(0.05)
    return [message for message in messages if isinstance(message, StopJob | RenewJob)]


def test_leader_does_not_stop_the_job_of_an_epoch_that_only_its_successor_can_have_granted():
    cluster, client = start_stream()

    assert send_report(cluster, client, "worker1", epoch=2, is_accepted=True) == []


def test_slot_that_a_duplicate_request_holds_is_not_taken_for_the_assigned_job():
    cluster, client = start_stream(prompt_length=2000)

    assert send_report(cluster, client, "worker0", epoch=0, is_accepted=False) == [
        StopJob(client.receipt, "worker0", 0)
    ]


@pytest.mark.parametrize("has_ended", [False, True])
def test_journal_refuses_another_wallet_even_if_the_receipts_tag_matches(has_ended):
    cluster, client = start_stream()
    cluster.advance_time(5 if has_ended else 0)
    outcomes = []

    # The HTTP layer checks only a tag of 40 bits, so this calls the layer behind it.
    stream_service = cluster.routers[1].processes[0].core.stream_service
    stream_service.query_stream(client.receipt, "other", lambda outcome, _: outcomes.append(outcome), cancels=True)
    cluster.run_until(lambda: outcomes and client.is_finished)

    assert isinstance(outcomes[0], RequestError) and outcomes[0].code == "not_found"
    assert client.end == ("stop", 40)


def test_job_of_another_worker_that_claims_the_current_epoch_is_stopped():
    cluster, client = start_stream()

    assert send_report(cluster, client, "worker1", epoch=1, is_accepted=True) == [StopJob(client.receipt, "worker1", 1)]


@pytest.mark.parametrize("seed", range(3))
def test_leader_that_is_deposed_between_two_flushes_discards_its_records(seed):
    cluster = SimulatedCluster(seed=seed).start()
    cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=100)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    cluster.min_flush_seconds = 0.05
    cluster.network.blocked_links += [("router0", "router1"), ("router0", "router2")]
    cluster.advance_time(1.5)
    cluster.network.blocked_links.clear()

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert [stream.end for stream in cluster.checker.check_final_state()] == [("length", 200)]


@pytest.mark.parametrize("cancels", [False, True])
def test_deposed_leader_does_not_answer_a_query_from_its_own_state(cancels):
    cluster = SimulatedCluster().start()
    other_router, old_leader, _ = cluster.routers
    cluster.add_worker(router=other_router)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=old_leader, answer_length=40, is_background=True)
    cluster.advance_time(0.3)
    cluster.isolate_router(old_leader)
    old_leader.pause()
    cluster.advance_time(8)
    end = cluster.query_stream(client.receipt).end
    assert end.token_count == 40

    outcomes = []
    old_leader.resume()
    old_leader.processes[0].core.stream_service.query_stream(
        client.receipt, client.request.wallet_id, lambda outcome, _: outcomes.append(outcome), cancels=cancels
    )
    cluster.advance_time(0.1)
    cluster.network.blocked_links.clear()
    cluster.run_until(lambda: outcomes)

    assert outcomes[0].end == end
