"""A correct worker keeps its stream and its pay, or gets the stream back, whatever happens to the routers."""

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import Hello
from nobleflow.scheduling.trust.history import WorkerHistory
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.behaviors import Trait
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import create_cluster_with_one_old_router, settle_stream, start_stream


def test_workers_keep_their_pay_when_their_router_receives_nothing_from_any_worker():
    cluster = SimulatedCluster().start()
    workers = [cluster.add_worker(router=cluster.routers[0]) for _ in range(2)]
    client = start_stream(cluster)
    writer = cluster.get_assigned_worker(client)
    cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(0.5)
    for worker in workers:
        link = worker.link
        link._send_upstream = lambda *_: None
        cluster.events.schedule(1.5, link.cut)

    assert settle_stream(cluster, client) == {writer.worker_id: 200}


def test_cut_off_router_moves_its_worker_in_time_although_earlier_delays_raised_its_timeouts():
    cluster = SimulatedCluster().start()
    leader, _, worker_router = cluster.routers
    worker = cluster.add_worker(router=worker_router)
    client = start_stream(cluster)
    cluster.add_worker(router=leader)
    cluster.advance_time(0.5)
    congestion = worker_router.processes[0].core._congestion
    congestion.timeout_factor, congestion._late_review_count = 10.0, 8
    cluster.isolate_router(worker_router)

    assert settle_stream(cluster, client) == {worker.worker_id: 200}


def test_busy_worker_offers_its_slots_again_when_a_router_with_its_model_returns():
    cluster = create_cluster_with_one_old_router()
    old_router, new_router, _ = cluster.routers
    worker = cluster.add_worker(router=old_router)
    client = start_stream(cluster, 600)
    drain_router(cluster, old_router)
    old_router.kill()
    client.disconnect()
    client.connect(new_router)
    cluster.config = replace(cluster.config, models=(SIMULATED_MODEL,))
    old_router.start()
    cluster.run_until(cluster.is_ready)
    cluster.advance_time(4)
    assert not client.is_finished

    new_client = cluster.open_stream(router=old_router, answer_length=5)
    cluster.advance_time(2)

    assert new_client.end == ("stop", 5)
    assert settle_stream(cluster, client) == {worker.worker_id: 605}


@pytest.mark.parametrize("fault", ["drain", "kill", "partition"])
def test_answer_continues_on_routers_that_do_not_serve_its_model(fault):
    cluster = create_cluster_with_one_old_router()
    old_router, *new_routers = cluster.routers
    worker = cluster.add_worker(router=old_router)
    worker.drop()
    worker.router_urls = [router.url for router in cluster.routers]
    worker.start()
    client = start_stream(cluster)
    if fault == "drain":
        drain_router(cluster, old_router)
    if fault == "partition":
        cluster.isolate_router(old_router)
    else:
        old_router.kill()
    client.disconnect()
    client.connect(new_routers[0])

    assert settle_stream(cluster, client) == {worker.worker_id: 200}
    cluster.advance_time(5)
    assert not any(router.processes[0].core.get_worker_sessions() for router in new_routers)


class DelayHello(Trait):
    def filter_sent(self, worker, frame):
        if isinstance(frame, Hello):
            worker.machine.call_later(0.6, worker.link.send_frame, frame)
            return []
        return [frame]


def test_replacement_whose_tokens_overtake_its_hello_keeps_the_stream():
    cluster = SimulatedCluster().start()
    first_worker = cluster.add_worker(router=cluster.routers[0])
    client = start_stream(cluster, prompt_length=1000)
    replacement = cluster.add_worker(router=cluster.routers[1], prefill_tokens_per_second=600)
    cluster.advance_time(0.5)
    first_worker.agent.give_notice()
    cluster.run_until(lambda: replacement.agent.jobs, step_seconds=0.01)
    cluster.advance_time(1.4)
    assert not replacement.agent.jobs[client.receipt].epoch
    replacement.behavior = [DelayHello()]
    replacement.agent._link.move(cluster.routers[2].url)

    assert list(settle_stream(cluster, client)) == [replacement.worker_id]
    assert client.end == ("stop", 200) and len(replacement.list_jobs()) == 1


def test_stream_in_a_long_prefill_queue_survives_the_crash_of_its_router():
    cluster = SimulatedCluster().start()
    leader = cluster.routers[0]
    cluster.add_worker(router=leader, prefill_tokens_per_second=60, chunk_tokens=32)
    cluster.advance_time(1.5)
    clients = []
    for prompt_length in (3500, 5):
        clients.append(cluster.open_stream(router=leader, answer_length=5, prompt_length=prompt_length))
        cluster.advance_time(1)
    leader.kill()

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=120)

    assert [client.end for client in clients] == [("stop", 5)] * 2


def test_only_worker_continues_a_stream_that_had_no_reader_during_its_restart():
    cluster = SimulatedCluster().start(1)
    [worker] = cluster.workers
    client = start_stream(cluster)
    client.disconnect()
    cluster.advance_time(2)
    worker.restart()
    cluster.advance_time(2)
    client.connect()

    assert settle_stream(cluster, client) == {worker.worker_id: 200}


@pytest.mark.parametrize("down_seconds", [0.1, 3, 8])
@pytest.mark.parametrize("router_index", [0, 1, 2])
@pytest.mark.parametrize("fault", ["exit", "power_loss", "exit_with_its_router"])
def test_only_worker_continues_its_stream_after_a_restart(fault, router_index, down_seconds):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[2])
    client = start_stream(cluster)
    if fault == "exit_with_its_router":
        cluster.routers[2].kill()
    worker.drop(is_silent=fault == "power_loss")
    cluster.advance_time(down_seconds)
    if fault == "exit_with_its_router" and router_index == 2:
        cluster.routers[2].start()
    worker.router_urls = [cluster.routers[router_index].url]
    worker.start()

    assert settle_stream(cluster, client) == {worker.worker_id: 200}


def test_only_worker_continues_its_stream_after_each_of_many_restarts():
    cluster = SimulatedCluster().start(1)
    [worker] = cluster.workers
    client = start_stream(cluster)
    for _ in range(6):
        worker.restart()
        token_count = len(client.token_ids) + 10
        cluster.run_until(lambda token_count=token_count: len(client.token_ids) > token_count)

    assert settle_stream(cluster, client) == {worker.worker_id: 200}


def test_other_free_worker_is_preferred_to_the_restarted_one():
    cluster = SimulatedCluster().start()
    first_worker = cluster.add_worker(router=cluster.routers[0])
    client = start_stream(cluster)
    other_worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1)
    first_worker.restart()

    assert list(settle_stream(cluster, client)) == [other_worker.worker_id]


def test_only_worker_that_keeps_losing_a_stream_before_a_token_does_not_prevent_its_interruption():
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(prefill_tokens_per_second=1000)
    client = start_stream(cluster, prompt_length=2000)
    deadline = cluster.events.now + 60
    while not client.is_finished and cluster.events.now < deadline:
        if client.receipt in worker.agent.jobs and worker.agent.jobs[client.receipt].epoch:
            worker.restart()
        cluster.advance_time(0.2)

    assert client.end[0] == "no_replacement"


@pytest.mark.parametrize(("crash_count", "expected_reason"), [(1, "stop"), (2, "no_replacement")])
def test_stream_with_a_reader_returns_once_to_the_only_worker_whose_back_end_crashed(crash_count, expected_reason):
    cluster = SimulatedCluster().start(1)
    [worker] = cluster.workers
    client = start_stream(cluster)
    for _ in range(crash_count):
        worker.agent.handle_harmful_job(worker.agent.jobs[client.receipt])
        cluster.advance_time(0.2)
        worker.restart()
        token_count = len(client.token_ids)
        cluster.run_until(lambda token_count=token_count: len(client.token_ids) > token_count or client.is_finished)

    settle_stream(cluster, client)

    assert client.end[0] == expected_reason


@pytest.mark.parametrize(("crash_count", "expected_reason"), [(1, "stop"), (2, "no_replacement")])
def test_stream_without_a_reader_returns_once_to_a_worker_whose_back_end_crashed(crash_count, expected_reason):
    cluster = SimulatedCluster().start(1)
    [worker] = cluster.workers
    client = start_stream(cluster)
    for _ in range(crash_count):
        client.disconnect()
        cluster.advance_time(1)
        worker.agent.handle_harmful_job(worker.agent.jobs[client.receipt])
        cluster.advance_time(0.2)
        worker.restart()
        cluster.advance_time(2)
        client.connect()
        cluster.advance_time(0.7)

    settle_stream(cluster, client)

    assert client.end[0] == expected_reason


def test_prefill_that_is_predicted_to_take_minutes_gets_a_rival():
    cluster = SimulatedCluster().start()
    cluster.add_worker(prefill_tokens_per_second=400)
    cluster.advance_time(1.5)
    client = cluster.open_stream(answer_length=5, prompt_length=32_000)
    cluster.advance_time(1)
    cluster.add_worker(prefill_tokens_per_second=20_000)

    cluster.run_until(lambda: client.is_finished, timeout_seconds=25)

    assert client.end == ("stop", 5)


def test_idle_worker_leaves_a_router_without_a_quorum():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0])
    client = start_stream(cluster, 400)
    idle_worker = cluster.add_worker(router=cluster.routers[2])
    cluster.advance_time(1)
    cluster.isolate_router(cluster.routers[2])
    cluster.advance_time(5)
    cluster.workers[0].drop()

    assert list(settle_stream(cluster, client)) == [idle_worker.worker_id]


@pytest.mark.parametrize("fault", ["crash", "drain", "low_space"])
def test_router_that_commits_a_stream_accepts_its_worker_although_no_segment_can_open(fault):
    cluster = SimulatedCluster().start()
    _, follower, worker_router = cluster.routers
    worker = cluster.add_worker(router=worker_router, decode_tokens_per_second=10)
    client = start_stream(cluster, 300)
    if fault == "low_space":
        for router in cluster.routers:
            router.disks[0].free_bytes = cluster.config.journal_min_free_bytes // 2
    else:
        follower.processes[0].core.start_drain()  # It keeps running, as for a long OpenAI answer.
    cluster.advance_time(3)
    if fault == "drain":
        worker_router.processes[0].core.start_drain()
        cluster.advance_time(3)
    worker_router.kill()

    assert settle_stream(cluster, client) == {worker.worker_id: 300}


def test_handoff_finds_an_idle_worker_although_no_segment_can_open():
    cluster = SimulatedCluster().start()
    lost_worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    client = start_stream(cluster, 300)
    idle_worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1)
    for router in cluster.routers:
        router.disks[0].free_bytes = cluster.config.journal_min_free_bytes // 2
    cluster.advance_time(9)
    lost_worker.drop()

    assert list(settle_stream(cluster, client)) == [idle_worker.worker_id]


def test_every_process_accepts_workers_for_a_running_stream_although_no_segment_can_open():
    cluster = SimulatedCluster(process_count=4).start()
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=10)
    start_stream(cluster, 300)
    for router in cluster.routers:
        for disk in router.disks:
            disk.free_bytes = cluster.config.journal_min_free_bytes // 2
    cluster.advance_time(9)

    cores = [process.core for process in cluster.list_processes()]
    assert all("quorum" in core.list_failed_checks() and core.get_load().is_serving for core in cores)


def test_rebalancing_does_not_send_a_job_back_behind_a_cut_link():
    cluster = SimulatedCluster(router_count=4).start()
    leader = cluster.routers[0]
    for router in cluster.routers * 2:
        cluster.add_worker(router=router, slot_count=1, decode_tokens_per_second=10)
    cluster.advance_time(3)
    clients = [cluster.open_stream(router=leader, answer_length=600, max_tokens=600) for _ in cluster.workers]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    member_ids = leader.processes[0].core.stream_service.find_members(clients[0].receipt)
    [non_member] = (router for router in cluster.routers if router.processes[0].info.process_id not in member_ids)
    cluster.isolate_router(non_member, [leader])

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=120)

    assert [client.end for client in clients] == [("length", 600)] * len(clients)


def test_job_without_a_quorum_does_not_keep_its_worker_moving():
    cluster = SimulatedCluster(router_count=5).start()
    worker = cluster.add_worker(router=cluster.routers[0])
    client = start_stream(cluster)
    member_ids = cluster.routers[0].processes[0].core._outbox.find_members(client.receipt)
    for member_id in member_ids[:2]:
        cluster.network.processes[member_id].router.kill()
    cluster.advance_time(20)
    dial_count, router = len(worker.dial_times), worker.link.process.router

    for _ in range(5):
        other_client = cluster.open_stream(router=router, answer_length=5)
        cluster.advance_time(1)
        assert other_client.end == ("stop", 5)
    assert len(worker.dial_times) == dial_count


def test_guest_is_not_sent_back_to_a_router_that_still_counts_its_last_search():
    host_history, target_history, search_durations = WorkerHistory(), WorkerHistory(), []
    for now in range(600):
        if host_history.allows_guest_move(now):
            host_history.record_guest_move(now)
            search_durations.append(target_history.record_search("receipt", -1, now + 1))
    assert len(search_durations) > 1 and not any(search_durations)


def test_no_process_repeats_the_move_of_a_guest():
    cluster = create_cluster_with_one_old_router()
    old_router, new_router, _ = cluster.routers
    worker = cluster.add_worker(router=old_router)
    client = start_stream(cluster, 600)
    drain_router(cluster, old_router)
    old_router.kill()
    client.disconnect()
    client.connect(new_router)
    cluster.config = replace(cluster.config, models=(SIMULATED_MODEL,))
    dial_router = worker.dial  # The move fails, because the worker cannot reach its target.
    worker.dial = lambda url, listener: dial_router(new_router.url if url.startswith(old_router.url) else url, listener)
    old_router.start()
    cluster.run_until(cluster.is_ready)
    cluster.advance_time(6)

    for core in (router.processes[0].core for router in cluster.routers[1:]):
        assert not core.histories.get_history(worker.worker_id).allows_guest_move(core._clock.monotonic())


def test_busy_worker_offers_its_slots_after_each_restart_of_the_router_with_its_model():
    cluster = create_cluster_with_one_old_router()
    old_router, new_router, _ = cluster.routers
    cluster.add_worker(router=old_router)
    client = start_stream(cluster, 1500)
    cluster.config = replace(cluster.config, models=(SIMULATED_MODEL,))

    for _ in range(2):
        drain_router(cluster, old_router)
        old_router.kill()
        client.disconnect()
        client.connect(new_router)
        old_router.start()
        cluster.run_until(cluster.is_ready)
        cluster.advance_time(6)
        new_client = cluster.open_stream(router=old_router, answer_length=5)
        cluster.advance_time(2)

        assert new_client.end == ("stop", 5) and not client.is_finished
