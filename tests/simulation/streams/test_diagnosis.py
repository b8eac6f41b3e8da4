"""A settled receipt's phases agree with what its client saw, whichever router has settled it."""

import pytest

from nobleflow.protocol.diagnosis import StoredDiagnosis, decode_diagnosis, encode_diagnosis
from nobleflow.protocol.ledger import MAX_DIAGNOSIS_BYTES
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.billing_scenarios import ENDLESS, create_cluster


def wait_for_diagnosis(cluster, client):
    cluster.run_until(lambda: client.is_finished and cluster.ledger.get_record(client.receipt).state == "settled", 60)
    return decode_diagnosis(cluster.ledger.get_record(client.receipt).diagnosis)


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
def test_undisturbed_stream_has_a_short_diagnosis(api):
    cluster = SimulatedCluster().start(worker_count=2)
    started_at, client = cluster.events.now, cluster.open_stream(api=api, answer_length=100)
    diagnosis = wait_for_diagnosis(cluster, client)

    assert len(cluster.ledger.get_record(client.receipt).diagnosis) <= 16
    assert diagnosis.prompt_token_count == cluster.query_stream(client.receipt).end.prompt_token_count > 0
    assert diagnosis.total_seconds == pytest.approx(client.ended_at - started_at, abs=0.1)
    assert diagnosis.phase_seconds.generation == pytest.approx(client.token_times[-1] - client.token_times[0], abs=0.1)
    assert (diagnosis.longest_stall, diagnosis.handoff_count, diagnosis.has_lost_reader) == (None, 0, False)


def test_every_phase_and_handoff_survives_the_crash_of_all_routers_before_the_settlement():
    cluster = create_cluster(worker_count=1, slot_count=1)
    router, blocker = cluster.routers[0], cluster.open_stream(**ENDLESS)
    cluster.run_until(lambda: blocker.token_ids)
    started_at, client = cluster.events.now, cluster.open_stream(router=router, answer_length=400)
    cluster.advance_time(0.5)
    cluster.ledger.outage_started_at = cluster.events.now
    blocker.cancel()
    cluster.advance_time(1.5)
    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: len(client.token_ids) > 20)
    cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)
    dropped_at = cluster.events.now
    cluster.workers[0].drop()
    cluster.advance_time(1)
    router.kill(is_power_loss=True)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.run_until(lambda: client.is_finished)
    for router in cluster.routers:
        router.kill()
        router.start()
    cluster.advance_time(5)
    assert cluster.ledger.get_record(client.receipt).state == "reserved"
    cluster.ledger.outage_started_at = None

    diagnosis = wait_for_diagnosis(cluster, client)
    phases, [handoff] = diagnosis.phase_seconds, diagnosis.handoffs
    assert 0.5 < phases.queue < 1 < phases.reservation
    assert phases.queue + phases.reservation == pytest.approx(client.accepted_at - started_at, abs=0.1)
    assert phases.prefill == pytest.approx(client.token_times[0] - client.accepted_at, abs=0.1)
    assert diagnosis.total_seconds == pytest.approx(client.ended_at - started_at, abs=0.15)
    assert (handoff.cause, handoff.offset) == ("lost", sum(time < dropped_at + 0.05 for time in client.token_times))
    assert 0 < client.accepted_at + handoff.seconds_after_acceptance - dropped_at < 1
    assert diagnosis.longest_stall.cause == "leader_change"


def test_absence_of_the_client_is_reported_and_is_no_stall():
    cluster = SimulatedCluster().start(worker_count=1)
    client = cluster.open_stream(answer_length=100)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.advance_time(20)
    client.connect()
    diagnosis = wait_for_diagnosis(cluster, client)
    assert diagnosis.has_lost_reader and diagnosis.phase_seconds.generation > 20
    assert diagnosis.longest_stall is None


def test_stream_without_a_token_ends_in_its_prefill():
    cluster = SimulatedCluster().start()
    cluster.add_worker(prefill_tokens_per_second=1)
    cluster.advance_time(1.5)
    client = cluster.open_stream(answer_length=10)
    cluster.run_until(lambda: client.receipt)
    cluster.advance_time(1)
    client.cancel()
    phases = wait_for_diagnosis(cluster, client).phase_seconds
    assert (phases.prefill, phases.generation) == (pytest.approx(1, abs=0.15), 0)


def test_many_handoffs_fit_the_ledgers_limit_and_are_counted():
    event = 2**32 - 1, 131_072, "detached"
    data = encode_diagnosis(StoredDiagnosis(*[2**32 - 1] * 7, event, (event,) * 5000))
    diagnosis = decode_diagnosis(data)
    assert len(data) <= MAX_DIAGNOSIS_BYTES
    assert diagnosis.handoff_count == 5000 and len(diagnosis.handoffs) >= 20


@pytest.mark.parametrize("scenario", ["extended", "restored", "disconnected"])
def test_wait_for_credits_is_not_blamed_on_the_worker(scenario):
    cluster = SimulatedCluster()
    cluster.ledger.create_wallet("small", 1000)
    cluster.start(4)
    leader, follower, _ = cluster.routers
    blocker = cluster.open_stream(router=leader, wallet_id="small", max_tokens=990, answer_length=400)
    cluster.run_until(lambda: blocker.token_times)
    client = cluster.open_stream(router=leader, wallet_id="small", max_tokens=None, answer_length=500)
    cluster.run_until(lambda: len(client.token_ids) == 10)
    cluster.advance_time(2)
    if scenario == "disconnected":
        client.disconnect()
        cluster.advance_time(1)
        stall = cluster.query_stream(client.receipt).longest_stall
    elif scenario == "restored":
        cluster.run_until(lambda: cluster.ledger.get_record(blocker.receipt).state == "settled", 60)
        cluster.run_until(lambda: len(client.token_ids) > 480, 60)
        cluster.ledger.outage_started_at = cluster.events.now  # The stream stays unsettled, and so in the snapshot.
        cluster.advance_time(5)
        table = follower.processes[0].core._table
        [segment] = table.segments.values()
        table.restore_snapshot(segment.segment_id, table.build_snapshot(segment.segment_id))
        [stream] = [stream for stream in segment.streams.values() if stream.opening.receipt == client.receipt]
        stall = stream.describe_longest_stall()
    else:
        stall = wait_for_diagnosis(cluster, client).longest_stall

    assert (stall.offset, stall.cause) == (10, "credit_wait") and stall.seconds > 1.9


def test_slow_worker_is_blamed_where_a_reservation_was_extended_in_time():
    cluster = SimulatedCluster()
    cluster.ledger.create_wallet("small", 1000)
    cluster.start(1)
    client = cluster.open_stream(wallet_id="small", max_tokens=None, answer_length=900)
    cluster.run_until(lambda: client.token_ids)
    first_count = cluster.query_stream(client.receipt).reserved_token_count
    cluster.run_until(lambda: len(client.token_ids) > first_count, 60)
    cluster.workers[0].pause()
    cluster.advance_time(0.4)
    cluster.workers[0].wake()

    assert first_count < 900 and wait_for_diagnosis(cluster, client).longest_stall.cause == "worker_delay"
