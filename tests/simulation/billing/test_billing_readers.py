"""Billing follows the reader, also when the reader's router fails or the commit is slow."""

from dataclasses import replace

import pytest

from nobleflow.protocol.ledger import SettleResult
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.sdk_calls import get_net_charge
from tests.simulation.cluster.timing_checks import READER_LEASE_SECONDS
from tests.support.simulation.billing_readers import TOKENS_PER_SECOND, WHOLE_ANSWER, create_cluster


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_billing_pauses_after_the_router_of_the_only_reader_crashes(is_power_loss):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    client.connect(cluster.routers[1])
    cluster.advance_time(1)
    cluster.routers[1].kill(is_power_loss=is_power_loss)
    client.disconnect()

    cluster.advance_time(12)

    unreceived_count = cluster.query_stream(client.receipt).token_count - len(client.token_ids)
    assert unreceived_count <= READER_LEASE_SECONDS * TOKENS_PER_SECOND


def test_whole_answer_is_free_if_its_caller_leaves_while_the_last_tokens_commit():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10, **WHOLE_ANSWER)
    jobs = cluster.workers[0].agent.jobs
    cluster.run_until(lambda: any(job.finish_reason for job in jobs.values()), step_seconds=0.005)
    cluster.isolate_router(cluster.routers[0])
    cluster.advance_time(0.1)
    client.disconnect()
    cluster.advance_time(0.05)
    cluster.network.blocked_links.clear()

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    [receipt] = cluster.ledger.list_accepted_receipts()
    assert (client.response.status, cluster.ledger.get_record(receipt).charged) == (None, 0)


def test_whole_answer_is_free_if_its_caller_never_reads_it():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10, **WHOLE_ANSWER)
    client.response.set_paused(True)
    cluster.advance_time(2)
    client.disconnect()

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    [receipt] = cluster.ledger.list_accepted_receipts()
    assert cluster.ledger.get_record(receipt).charged == 0


def test_tokens_of_a_whole_answer_are_not_streamed_while_an_end_could_still_discard_them():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, **WHOLE_ANSWER)
    cluster.advance_time(1)
    [receipt] = cluster.ledger.list_accepted_receipts()
    reader = Client(cluster, replace(client.request, api="native", is_streaming=True), receipt)
    cluster.isolate_router(cluster.routers[0])
    reader.connect(cluster.routers[0])

    cluster.advance_time(0.2)

    assert not reader.token_ids
    cluster.network.blocked_links.clear()
    cluster.run_until(lambda: reader.token_ids, timeout_seconds=1)


def test_closing_a_chat_completion_does_not_cancel_it_for_its_other_reader():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api="chat", answer_length=100)
    cluster.run_until(lambda: client.receipt)
    reader = Client(cluster, replace(client.request, api="native"), client.receipt)
    reader.connect(cluster.routers[0])
    cluster.advance_time(3)
    client.disconnect()

    cluster.run_until(lambda: reader.is_finished)

    assert reader.end == ("stop", 100)


def test_settlement_that_is_confirmed_to_a_deposed_leader_is_recorded_once():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.run_until(lambda: client.is_finished)
    cluster.isolate_router(cluster.routers[0])
    cluster.advance_time(2)
    cluster.network.blocked_links.clear()
    cluster.ledger.outage_started_at = None

    cluster.run_until(lambda: not cluster.describe_remaining_work(), timeout_seconds=60)

    cluster.checker.check_final_state()


def test_retry_of_an_sdk_pays_only_for_its_new_stream_after_a_crash():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[1], api="chat", is_sdk=True, answer_length=60)
    cluster.run_until(lambda: client.token_times)
    lost_receipt = client.receipt
    cluster.routers[1].kill()

    cluster.run_until(lambda: client.is_finished and not cluster.ledger.count_open_reservations(), 400, step_seconds=1)

    assert client.end == ("stop", 60) and client.receipt != lost_receipt
    assert get_net_charge(cluster) == 60


def test_renewals_that_wait_in_a_growing_backlog_do_not_extend_the_billing():
    cluster = SimulatedCluster(router_count=4).start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=TOKENS_PER_SECOND)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=1200, max_tokens=1200)
    cluster.run_until(lambda: client.token_ids)
    leader, relay = cluster.routers[0].processes[0], cluster.routers[3].processes[0]
    client.disconnect()
    client.connect(relay.router)
    cluster.advance_time(1)
    send, congested_at = cluster.network.send, cluster.events.now

    def send_late(sender, receiver_id, receive):
        is_congested = sender is relay and receiver_id == leader.info.process_id
        cluster.events.schedule(is_congested * (cluster.events.now - congested_at), send, sender, receiver_id, receive)

    cluster.network.send = send_late
    client.is_connected = False  # It does not return through another router.
    cluster.advance_time(12)
    client.disconnect()
    cluster.advance_time(20)
    cluster.network.send = send

    unreceived_count = cluster.query_stream(client.receipt).token_count - len(client.token_ids)
    assert unreceived_count <= READER_LEASE_SECONDS * TOKENS_PER_SECOND


@pytest.mark.parametrize("is_redirected", [False, True])
def test_reader_that_leaves_while_it_searches_its_own_process_is_not_billed(is_redirected):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=400, max_tokens=400)
    cluster.run_until(lambda: client.token_ids)
    [reader] = cluster.routers[0].processes[0].core._reader_registry.readers.values()
    client.is_connected = False
    reader.search_source(cluster.routers[0].processes[0].machine.monotonic())
    reader.redirect_client("this router is draining") if is_redirected else reader.close()
    client.disconnect()

    cluster.advance_time(12)

    assert cluster.query_stream(client.receipt).token_count <= len(client.token_ids) + 2


def test_close_beside_another_reader_cancels_nothing_when_that_reader_leaves_later():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api="chat", answer_length=150)
    cluster.run_until(lambda: client.token_times)
    reader = Client(cluster, replace(client.request, api="native"), client.receipt)
    reader.connect(cluster.routers[0])
    cluster.advance_time(0.5)
    client.disconnect()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 0.1)
    reader.disconnect()
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 1)
    reader.connect(cluster.routers[0])

    cluster.run_until(lambda: reader.is_finished)

    assert reader.end == ("stop", 150)


def test_worker_is_not_told_that_a_refused_settlement_paid_it():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.apply_operation = lambda settlement: SettleResult("conflict")

    cluster.run_until(lambda: cluster.workers[0].claim_results)

    assert [amount for *_, amount in cluster.workers[0].claim_results] == [0]


def test_view_of_a_refused_settlement_does_not_go_back_to_paid_when_the_leader_dies():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.apply_operation = lambda settlement: SettleResult("conflict")
    led_streams = cluster.routers[0].processes[0].core._streams
    cluster.run_until(lambda: not led_streams, step_seconds=0.0001)

    cluster.routers[0].kill()

    summary = cluster.query_stream(client.receipt)
    assert (summary.is_settlement_refused, summary.get_payment()) == (True, (None, 0))


def test_lone_follower_answers_a_query_about_an_unsettled_stream():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=10)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(2)

    for router in cluster.routers[:2]:
        router.kill()

    assert cluster.query_stream(client.receipt).end.token_count == 10
