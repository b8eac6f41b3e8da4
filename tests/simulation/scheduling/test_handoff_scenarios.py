"""One fault at a time, in simulated time, so that stalls and timeouts can be asserted exactly."""

import pytest

from nobleflow.protocol.worker import Accepted
from nobleflow.router.core.config import CoreConfig
from nobleflow.streams.admission.slot_queue import MAX_WAIT_SECONDS
from nobleflow.worker.simulated import SimulatedGenerator, SimulatedJob
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster

POLICY = CoreConfig(
    predictive_handoff=True,
    speculative_standby=True,
    interference_limit=True,
    slow_worker_replacement=True,
    reserve_share=0.05,
)
UNLIMITED_CHUNKS = CoreConfig(max_interference_seconds=1000)


def start_stream(cluster, **fields):
    client = cluster.open_stream(router=cluster.routers[0], **{"answer_length": 200, **fields})
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    return client, cluster.get_assigned_worker(client)


def finish_run(cluster, client):
    cluster.run_until(lambda: client.is_finished, timeout_seconds=60)
    cluster.run_until(lambda: cluster.ledger.get_record(client.receipt).state == "settled")
    return cluster.query_stream(client.receipt).assignments


def create_cluster(worker_count=3, **options):
    return SimulatedCluster(config=POLICY, **options).start(worker_count)


@pytest.mark.parametrize(
    ("inject_fault", "cause", "max_stall_seconds"),
    [
        (lambda worker: worker.drop(), "lost", 0.3),
        (lambda worker: worker.drop(is_silent=True), "silent", 1.1),
        (lambda worker: worker.generator.suspend(), "overdue", 1.1),
        (lambda worker: worker.agent.give_notice(), "notice", 0.2),
        (lambda worker: setattr(worker.generator, "slowdown_factor", 6), "slow", 0.5),
    ],
)
def test_stream_continues_on_another_worker(inject_fault, cause, max_stall_seconds):
    cluster = create_cluster()
    client, worker = start_stream(cluster)
    inject_fault(worker)

    _, second = finish_run(cluster, client)

    assert (len(client.token_ids), second.cause) == (200, cause)
    assert client.get_longest_stall() < max_stall_seconds
    assert cluster.ledger.state.earnings == {second.worker_id: 200 - second.start_offset}
    cluster.checker.check_final_state()


def test_short_outage_costs_the_worker_nothing():
    cluster = create_cluster()
    client, worker = start_stream(cluster)
    worker.outage_until = cluster.events.now + 0.6

    assert len(finish_run(cluster, client)) == 1
    assert cluster.ledger.state.earnings == {worker.worker_id: 200}


def test_long_prefill_of_another_stream_is_not_a_failure():
    cluster = SimulatedCluster(config=UNLIMITED_CHUNKS).start()
    cluster.add_worker(prefill_tokens_per_second=400, chunk_tokens=2048)
    cluster.advance_time(2)
    client, _ = start_stream(cluster)
    other_client = cluster.open_stream(answer_length=5, prompt_length=3000)
    cluster.advance_time(0.5)
    cluster.add_worker(prefill_tokens_per_second=400)

    assert len(finish_run(cluster, client)) == len(finish_run(cluster, other_client)) == 1
    assert client.get_longest_stall() > 5


def test_replaced_worker_is_fenced_after_it_wakes():
    cluster = create_cluster()
    client, worker = start_stream(cluster, answer_length=800, max_tokens=800)
    worker.pause()
    cluster.advance_time(30)
    worker.wake()

    finish_run(cluster, client)
    cluster.run_until(lambda: worker.claim_results, timeout_seconds=60)

    assert worker.claim_results == [(client.receipt, 1, "fenced", 0)]
    assert worker.worker_id not in cluster.ledger.state.earnings
    cluster.checker.check_final_state()


@pytest.mark.parametrize("is_silent", [False, True])
def test_interruption_comes_between_10_and_15_seconds_after_the_loss(is_silent):
    cluster = create_cluster(worker_count=1)
    client, worker = start_stream(cluster)
    worker.drop(is_silent=is_silent)
    lost_at = cluster.events.now

    finish_run(cluster, client)

    assert client.end.reason == "no_replacement"
    assert 10 < client.ended_at - lost_at < 15
    assert cluster.ledger.get_record(client.receipt).charged == len(client.token_ids)
    assert not any(cluster.ledger.state.earnings.values())


def test_search_time_before_the_commit_of_accept_does_not_count_toward_the_interruption():
    cluster = create_cluster(worker_count=1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.run_until(cluster.ledger.count_open_reservations, step_seconds=0.0005)
    for router in cluster.routers:
        router.write_seconds = 1.6  # A write takes at least a fifth of this.
    cluster.workers[0].drop()
    lost_at = cluster.events.now
    cluster.run_until(lambda: client.receipt)
    for router in cluster.routers:
        router.write_seconds = 0.002

    cluster.run_until(lambda: client.is_finished)

    assert client.accepted_at - lost_at > 0.3, "ACCEPT must commit later than the search's slack can compensate"
    assert client.end == ("no_replacement", 0) and client.ended_at - client.accepted_at >= 10


def test_worker_that_joins_another_router_late_prevents_the_interruption():
    cluster = create_cluster(worker_count=1, router_count=5)
    client, worker = start_stream(cluster)
    worker.drop()
    cluster.advance_time(9)
    cluster.add_worker(router=cluster.routers[4])

    finish_run(cluster, client)

    assert (client.end.reason, len(client.token_ids)) == ("length", 200)


def test_handoff_gets_the_next_free_slot_before_new_requests():
    cluster = create_cluster(worker_count=0)
    for router in cluster.routers[:2]:
        cluster.add_worker(router=router, slot_count=1)
    cluster.advance_time(2)
    client, worker = start_stream(cluster)
    cluster.open_stream(router=cluster.routers[1], answer_length=100)
    cluster.advance_time(1)
    worker.drop()
    cluster.advance_time(1)
    new_clients = []
    while len(client.token_ids) < 100:
        assert not client.is_finished
        new_clients.append(cluster.open_stream(router=cluster.routers[1], answer_length=200))
        cluster.advance_time(0.02)

    assert not any(new_client.receipt for new_client in new_clients)
    still_waiting_count = round(MAX_WAIT_SECONDS / 0.02) + 5
    assert {new_client.error.code for new_client in new_clients[:-still_waiting_count]} == {"overloaded"}


def test_measured_prefill_speed_replaces_the_declared_one():
    cluster = create_cluster(worker_count=0)
    router = cluster.routers[0]
    liar = cluster.add_worker(router=router, prefill_tokens_per_second=10_000, decode_tokens_per_second=200)
    liar.generator.slowdown_factor = 10
    cluster.advance_time(0.3)
    first_client = cluster.open_stream(router=router, answer_length=5, prompt_length=2000)
    cluster.run_until(lambda: first_client.is_finished)
    [worker_state] = [
        state
        for process in cluster.list_processes()
        for pool in process.core._registry.pools.values()
        for state in pool.workers
    ]

    assert 800 < 1 / worker_state.estimates.seconds_per_work < 1200


@pytest.mark.parametrize(
    ("inject_fault", "max_stall_seconds"),
    [
        (lambda router: router.kill(), 0.6),
        (lambda router: router.kill(is_power_loss=True), 4.5),
        (lambda router: router.pause(), 4.5),
        (lambda router: router.processes[0].core.start_drain(), 0.4),
    ],
)
def test_router_failure_keeps_the_worker_and_its_epoch(inject_fault, max_stall_seconds):
    cluster = create_cluster(worker_count=6)
    client, worker = start_stream(cluster)
    inject_fault(cluster.routers[0])
    cluster.run_until(lambda: client.is_finished)
    cluster.run_until(lambda: cluster.ledger.state.earnings)

    assert cluster.ledger.state.earnings == {worker.worker_id: 200}
    assert client.get_longest_stall() < max_stall_seconds


def test_billing_pauses_without_a_reader():
    cluster = create_cluster()
    client, worker = start_stream(cluster)
    client.disconnect()
    cluster.advance_time(60)

    assert cluster.query_stream(client.receipt).token_count <= len(client.token_ids) + 1
    assert worker.agent.used_slot_count == 0
    client.connect(cluster.routers[1])
    assert len(finish_run(cluster, client)) == 1
    assert len(client.token_ids) == 200


def test_stream_is_abandoned_after_the_resume_window():
    cluster = create_cluster()
    client, _ = start_stream(cluster)
    client.disconnect()
    cluster.advance_time(299)
    assert cluster.query_stream(client.receipt).end is None
    cluster.advance_time(2)

    assert cluster.query_stream(client.receipt).end.reason == "abandoned"
    assert cluster.ledger.get_record(client.receipt).charged <= len(client.token_ids) + 1


def test_tokens_stay_readable_for_the_retention_period_and_then_expire():
    cluster = create_cluster()
    client, _ = start_stream(cluster)
    finish_run(cluster, client)
    cluster.advance_time(600)
    cluster.checker.check_final_state()
    cluster.advance_time(60)

    assert cluster.query_stream(client.receipt).code == "expired"


def test_restarted_router_gets_its_share_of_workers_back():
    cluster = create_cluster(worker_count=30)
    cluster.routers[0].kill()
    cluster.advance_time(5)
    cluster.routers[0].start()
    cluster.advance_time(30)

    worker_counts = [len(process.core._registry.sessions) for process in cluster.list_processes()]
    assert sum(worker_counts) == 30 and min(worker_counts) >= 9


def test_force_close_interrupts_and_settles_what_one_member_holds():
    cluster = create_cluster()
    client, _ = start_stream(cluster)
    for router in cluster.routers[1:]:
        router.kill()
    cluster.advance_time(3)
    core = cluster.routers[0].processes[0].core
    [segment_id] = core.journal.list_open_segments()
    core.force_close_segment(segment_id)
    cluster.checker.required_copy_count = 1

    finish_run(cluster, client)

    assert client.end.reason == "journal_lost"
    assert cluster.ledger.get_record(client.receipt).charged == len(client.token_ids)
    cluster.run_until(lambda: core.journal.get_phase(segment_id) == "closed")


@pytest.mark.parametrize("token_count", [10**4, 10**8], ids=["within the context", "beyond the context"])
def test_worker_that_overstates_the_prompt_gets_no_epoch(monkeypatch, token_count):
    cluster = create_cluster(worker_count=0)
    liar = cluster.add_worker()
    monkeypatch.setattr(
        liar.agent,
        "handle_job_accepted",
        lambda job: liar.agent._link.send(Accepted(job.receipt, job.handle, token_count)),
    )
    cluster.advance_time(2)
    client = cluster.open_stream(answer_length=50)
    cluster.advance_time(2)
    honest_worker = cluster.add_worker()

    assert [assignment.worker_id for assignment in finish_run(cluster, client)] == [honest_worker.worker_id]
    assert cluster.query_stream(client.receipt).end.prompt_token_count == 20


def test_stream_leaves_a_worker_whose_prefill_chunk_would_block_it_for_a_minute():
    cluster = SimulatedCluster(config=UNLIMITED_CHUNKS).start()
    cluster.add_worker(prefill_tokens_per_second=50, chunk_tokens=4096)
    cluster.advance_time(2)
    client, _ = start_stream(cluster)
    cluster.open_stream(answer_length=5, prompt_length=3000)
    cluster.advance_time(0.5)
    cluster.add_worker()

    assert [assignment.cause for assignment in finish_run(cluster, client)] == ["first", "slow"]
    assert client.get_longest_stall() < 10


def test_reader_moves_to_another_member_when_the_local_archive_is_damaged():
    cluster = create_cluster()
    client, _ = start_stream(cluster)
    finish_run(cluster, client)
    cluster.advance_time(40)
    core = cluster.routers[0].processes[0].core
    reader = Client(cluster, client.request, client.receipt)
    reader.connect(cluster.routers[0])
    reader.response.set_paused(True)
    cluster.advance_time(0.1)
    assert reader.accepted_at and not reader.token_ids
    core._dispatcher._ended_streams._cached_copies.clear()
    core.journal.read_archive_item = lambda segment_id, item_index, callback: callback(None)
    reader.response.set_paused(False)

    cluster.run_until(lambda: reader.is_finished, timeout_seconds=1)

    assert reader.token_ids == client.token_ids


def test_long_handoff_borrows_a_quicker_worker_from_another_pool():
    cluster = create_cluster(worker_count=0)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=4000)
    cluster.advance_time(0.5)
    client, worker = start_stream(cluster, prompt_length=2000)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=400)
    quick_worker = cluster.add_worker(router=cluster.routers[1], prefill_tokens_per_second=4000)
    cluster.advance_time(1)
    worker.drop()

    assert [assignment.worker_id for assignment in finish_run(cluster, client)[1:]] == [quick_worker.worker_id]
    assert client.get_longest_stall() < 1


def test_router_that_was_cut_off_briefly_does_not_blame_its_worker():
    cluster = create_cluster(worker_count=0)
    worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(0.5)
    client, _ = start_stream(cluster)
    cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(2)
    for other_id in ("router1", "router2"):
        cluster.network.blocked_links += [("router0", other_id), (other_id, "router0")]
    worker.outage_until = cluster.events.now + 1.4
    cluster.advance_time(0.45)
    cluster.network.blocked_links.clear()

    finish_run(cluster, client)

    assert cluster.ledger.state.earnings == {worker.worker_id: 200}


def test_router_that_wakes_does_not_report_a_closed_connection_as_a_loss():
    cluster = create_cluster(worker_count=0)
    worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)
    client, _ = start_stream(cluster)
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(2)
    [link] = cluster.routers[1].processes[0].connections
    cluster.routers[1].pause()
    link.process.machine.run_event(link._close_at_router)
    worker.outage_until = cluster.events.now + 2
    cluster.advance_time(1)
    cluster.checker.resumed_at["router1"] = cluster.events.now
    cluster.routers[1].resume()

    finish_run(cluster, client)

    assert cluster.ledger.state.earnings == {worker.worker_id: 200}


def test_tokens_that_a_local_leader_missed_are_requested_again():
    cluster = create_cluster(worker_count=0)
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(0.5)
    client, _ = start_stream(cluster, answer_length=60)
    table = cluster.routers[0].processes[0].core._table
    receive_runs = table.receive_runs
    missed_offsets = {30, 59}

    def drop_runs_once(batch, now):
        if offsets := missed_offsets.intersection(batch.view_arrays()[0]["offset"].tolist()):
            missed_offsets.difference_update(offsets)
        else:
            receive_runs(batch, now)

    table.receive_runs = drop_runs_once

    assert len(finish_run(cluster, client)) == 1
    assert len(client.token_ids) == 60 and not missed_offsets


def refuse_one_token_jobs(generator, job, prepare_job=SimulatedGenerator.prepare_job):
    if job.max_tokens > 1:
        prepare_job(generator, job)
    else:
        generator._jobs[job] = SimulatedJob(job, 0, 0.0)
        generator._listener.handle_job_failed(job, "invalid_request")


def test_job_that_every_worker_refuses_does_not_take_their_slots_from_other_streams(monkeypatch):
    cluster = create_cluster(worker_count=6)
    monkeypatch.setattr(SimulatedGenerator, "prepare_job", refuse_one_token_jobs)
    invalid_clients = [cluster.open_stream(answer_length=5, max_tokens=1) for _ in range(10)]
    cluster.advance_time(2)
    clients = []
    for _ in range(20):
        clients.append(cluster.open_stream(answer_length=2))
        cluster.advance_time(0.3)
    cluster.advance_time(5)

    assert {client.end.reason for client in invalid_clients} == {"invalid_prompt"}
    assert [client.error for client in clients] == [None] * 20
