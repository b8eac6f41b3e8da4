"""Work that is done before a worker fails: warm standbys, early tokens and short prefill chunks."""

from math import inf

import msgspec
import pytest

from nobleflow.protocol.worker import Assign, Move, Prepare
from nobleflow.router.core.config import CoreConfig
from nobleflow.scheduling.slots.directory import PoolDirectory
from nobleflow.scheduling.trust import history
from tests.simulation.cluster.behaviors import FakePrefill
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.warm_standbys import (
    ANSWER_LENGTH,
    PROMPT_LENGTH,
    create_cluster,
    finish_stream,
    open_stream,
    start_stream,
)


@pytest.fixture
def single_pool(monkeypatch):
    """Workers stay at the router to which they connect."""
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def list_standbys(cluster):
    return [job for worker in cluster.workers for job in worker.agent.jobs.values() if not job.epoch]


@pytest.mark.parametrize(
    ("inject_fault", "max_stall_seconds"),
    [
        (lambda worker: worker.drop(), 0.35),
        (lambda worker: worker.drop(is_silent=True), 0.7),
        (lambda worker: worker.generator.suspend(), 0.7),
        (lambda worker: worker.agent.give_notice(), 0.35),
    ],
    ids=["close", "silence", "hang", "notice"],
)
def test_warm_standby_hides_the_prefill(inject_fault, max_stall_seconds):
    cluster = create_cluster()
    client, worker = start_stream(cluster, token_count=350)
    inject_fault(worker)

    _, second = finish_stream(cluster, client)

    assert client.get_longest_stall() < max_stall_seconds
    assert cluster.ledger.state.earnings == {second.worker_id: ANSWER_LENGTH - second.start_offset}


def test_early_tokens_save_the_round_trip_after_the_fence():
    stalls = []
    for early_decode in (False, True):
        cluster = create_cluster(2, "never", {"early_decode": early_decode}, round_trip_seconds=0.15)
        cluster.advance_time(1)
        client, worker = start_stream(cluster, prompt_length=20)
        worker.drop(is_silent=True)
        finish_stream(cluster, client)
        stalls.append(client.get_longest_stall())

    assert stalls[0] - stalls[1] > 0.1


def test_false_alarm_discards_the_early_tokens_and_keeps_the_standby():
    cluster = create_cluster()
    client, worker = start_stream(cluster)
    [standby] = list_standbys(cluster)
    worker.outage_until = cluster.events.now + 0.5
    cluster.advance_time(0.5)
    early_token_ids = list(standby.token_ids)
    cluster.advance_time(1)

    assert early_token_ids and list_standbys(cluster) == [standby] and not standby.decodes
    assert len(finish_stream(cluster, client)) == 1
    assert set(early_token_ids).isdisjoint(client.token_ids)
    assert cluster.ledger.state.earnings == {worker.worker_id: ANSWER_LENGTH}


def test_short_context_gets_no_standby():
    cluster = create_cluster()
    start_stream(cluster, prompt_length=100)
    assert not list_standbys(cluster)


@pytest.mark.parametrize(("standby_slot_count", "expected_standby_count"), [(0, 0), (1, 1)])
def test_standby_is_shed_before_a_request_is_refused(standby_slot_count, expected_standby_count):
    cluster = create_cluster(slot_count=1, standby_slot_count=standby_slot_count)
    start_stream(cluster)
    assert len(list_standbys(cluster)) == 1

    client, _ = start_stream(cluster, prompt_length=20)

    assert len(list_standbys(cluster)) == expected_standby_count
    assert len(finish_stream(cluster, client)) == 1


@pytest.mark.parametrize(("is_silent", "max_delay_seconds"), [(False, 1.5), (True, 3.5)])
def test_standbys_start_while_the_fleet_loses_workers_and_then_stop(is_silent, max_delay_seconds):
    cluster = create_cluster(warm_standbys="during_losses")
    remote_workers = [cluster.add_worker(router=router) for router in 2 * cluster.routers[1:]]
    cluster.advance_time(history.MIN_IDLE_CONNECTION_SECONDS)
    start_stream(cluster)
    assert not list_standbys(cluster)

    for worker in remote_workers[1:]:
        worker.drop(is_silent=is_silent)
    cluster.advance_time(max_delay_seconds)
    assert len(list_standbys(cluster)) == 1

    cluster.advance_time(45)
    start_stream(cluster)
    assert not list_standbys(cluster)


@pytest.mark.parametrize(
    ("warm_standbys", "standby_slot_count", "expected_standby_count"),
    [("during_losses", 1, 1), ("during_losses", 0, 0), ("never", 1, 0)],
)
def test_calm_fleet_uses_only_standby_slots(warm_standbys, standby_slot_count, expected_standby_count):
    cluster = create_cluster(warm_standbys=warm_standbys, standby_slot_count=standby_slot_count)
    start_stream(cluster)
    assert len(list_standbys(cluster)) == expected_standby_count


@pytest.mark.parametrize(("warm_standbys", "expects_remote_streams"), [("always", True), ("during_losses", False)])
def test_fuller_pool_shares_its_new_streams_only_while_standbys_need_slots(warm_standbys, expects_remote_streams):
    # Each request goes to another pool at random, about three in a run.
    remote_count = sum(count_shared_streams(warm_standbys, seed) for seed in range(3))

    assert remote_count >= 3 if expects_remote_streams else remote_count == 0


def count_shared_streams(warm_standbys, seed):
    cluster = SimulatedCluster(seed=seed, config=CoreConfig(warm_standbys=warm_standbys)).start()
    cluster.advance_time(0.5)
    for router in cluster.routers:
        cluster.add_worker(router=router, slot_count=60, decode_tokens_per_second=200)
    cluster.advance_time(2)
    local_worker, *remote_workers = cluster.workers

    for _ in range(55):
        open_stream(cluster, prompt_length=20)
        cluster.advance_time(0.2)

    assert local_worker.agent.used_slot_count >= 39
    return sum(len(worker.agent.jobs) for worker in remote_workers)


def test_new_streams_prefer_the_worker_that_was_measured_to_decode_faster():
    cluster = create_cluster(worker_count=1, warm_standbys="never")
    fast_worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=80)
    for router in 2 * cluster.routers[1:]:
        cluster.add_worker(router=router)
    cluster.advance_time(2)
    for _ in range(2):
        open_stream(cluster, prompt_length=20)
    cluster.run_until(lambda: all(client.is_finished for client in cluster.clients))

    assert start_stream(cluster, prompt_length=20)[1] is fast_worker


@pytest.mark.usefixtures("single_pool")
def test_new_streams_spread_over_equal_workers():
    cluster = create_cluster(4, slot_count=3, decode_tokens_per_second=400)
    for _ in range(4):
        start_stream(cluster, token_count=1, prompt_length=20)

    assert len({cluster.get_assigned_worker(client) for client in cluster.clients}) == 4


@pytest.mark.parametrize(("warm_standbys", "expected_standby_count"), [("during_losses", 1), ("never", 0)])
def test_long_context_has_a_standby_before_its_first_token_on_a_calm_day(warm_standbys, expected_standby_count):
    cluster = create_cluster(warm_standbys=warm_standbys)
    open_stream(cluster, prompt_length=5000)
    cluster.advance_time(0.24)

    assert len(list_standbys(cluster)) == expected_standby_count


@pytest.mark.usefixtures("single_pool")
@pytest.mark.parametrize(("is_losing_workers", "expected_standby_count"), [(True, 0), (False, 1)])
def test_large_takeover_in_a_storm_postpones_its_standbys(monkeypatch, is_losing_workers, expected_standby_count):
    monkeypatch.setattr("nobleflow.streams.segments.table._TAKEOVER_SECONDS_PER_STREAM", 1.5)
    monkeypatch.setattr(PoolDirectory, "is_losing_workers", lambda *_: is_losing_workers)
    cluster = create_cluster(4)
    client, _ = start_stream(cluster)
    token_count = len(client.token_ids)
    cluster.lose_router(cluster.routers[0])
    cluster.run_until(lambda: len(client.token_ids) > token_count + 20)
    assert len(list_standbys(cluster)) == expected_standby_count

    cluster.advance_time(2.5)

    assert len(list_standbys(cluster)) == 1


def test_context_that_grows_long_gets_a_standby_on_a_calm_day():
    cluster = create_cluster(warm_standbys="during_losses", decode_tokens_per_second=400)
    client = cluster.open_stream(router=cluster.routers[0], prompt_length=20, answer_length=9000, max_tokens=9000)
    cluster.run_until(lambda: len(client.token_ids) > 2000)
    assert not list_standbys(cluster)

    cluster.run_until(lambda: len(client.token_ids) > 4500, timeout_seconds=20)

    assert len(list_standbys(cluster)) == 1


@pytest.mark.usefixtures("single_pool")
def test_huge_context_gets_no_standby_that_would_slow_another_stream_for_long():
    cluster = create_cluster(warm_standbys="during_losses")
    start_stream(cluster, prompt_length=20)
    open_stream(cluster, prompt_length=30_000)
    cluster.advance_time(3)

    assert not list_standbys(cluster)


@pytest.mark.usefixtures("single_pool")
def test_new_stream_evicts_a_standby_that_would_slow_it_for_long():
    cluster = create_cluster(warm_standbys="during_losses")
    open_stream(cluster, prompt_length=30_000)
    cluster.advance_time(1)
    assert len(list_standbys(cluster)) == 1

    start_stream(cluster, prompt_length=20)

    assert not list_standbys(cluster)


@pytest.mark.usefixtures("single_pool")
def test_standbys_that_delay_other_streams_prefill_one_after_another():
    cluster = create_cluster(worker_count=3, warm_standbys="during_losses", decode_tokens_per_second=20, slot_count=4)
    remote_workers = [cluster.add_worker(router=router) for router in 2 * cluster.routers[1:]]
    cluster.advance_time(history.MIN_IDLE_CONNECTION_SECONDS)
    assert len({start_stream(cluster, token_count=1)[1] for _ in range(3)}) == 3
    for worker in remote_workers:
        worker.drop()

    for expected_standby_count in (1, 2, 3):
        cluster.run_until(lambda count=expected_standby_count: len(list_standbys(cluster)) >= count)
        ready_count = sum(job.prefill_position > 0.8 * PROMPT_LENGTH for job in list_standbys(cluster))
        assert (len(list_standbys(cluster)), ready_count) == (expected_standby_count, expected_standby_count - 1)


@pytest.mark.parametrize(("lost_worker_count", "expects_replacement"), [(0, False), (4, True)])
def test_silent_worker_is_suspected_sooner_while_the_fleet_loses_workers(lost_worker_count, expects_replacement):
    cluster = create_cluster(warm_standbys="never", round_trip_seconds=0.01)
    remote_workers = [cluster.add_worker(router=router) for router in 2 * cluster.routers[1:]]
    cluster.advance_time(history.MIN_IDLE_CONNECTION_SECONDS + 1)
    for remote_worker in remote_workers[:lost_worker_count]:
        remote_worker.drop()
    client, worker = start_stream(cluster, token_count=200, prompt_length=20)
    cluster.run_until(lambda: len(client.token_ids) > 202, step_seconds=0.001)  # Deadlines count from the last report.
    assert not list_standbys(cluster)

    worker.drop(is_silent=True)
    cluster.advance_time(0.17)

    assert bool(list_standbys(cluster)) == expects_replacement


def test_long_prefill_at_a_usual_speed_keeps_its_worker_and_its_standby():
    cluster = create_cluster(worker_count=1)
    client = open_stream(cluster, prompt_length=12_000)
    cluster.advance_time(1)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=4000)

    cluster.run_until(lambda: client.token_ids, timeout_seconds=30)

    assert cluster.get_assigned_worker(client) is cluster.workers[0]
    assert len(list_standbys(cluster)) == 1


def test_new_stream_leaves_the_last_slot_of_the_fastest_worker_to_a_handoff():
    cluster = create_cluster(worker_count=0, warm_standbys="never")
    fast_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=6000, slot_count=2)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=2500)
    for router in 2 * cluster.routers[1:]:
        cluster.add_worker(router=router)
    cluster.advance_time(2)

    assert start_stream(cluster, prompt_length=4400)[1] is fast_worker
    assert start_stream(cluster, prompt_length=4400)[1] is not fast_worker


@pytest.mark.parametrize(("lost_worker_count", "expects_fast_worker"), [(0, True), (4, False)])
def test_short_handoff_in_a_burst_leaves_the_fast_worker_free(monkeypatch, lost_worker_count, expects_fast_worker):
    monkeypatch.setattr(history, "MIN_IDLE_CONNECTION_SECONDS", 0)
    cluster = create_cluster(worker_count=1, warm_standbys="never")
    client, worker = start_stream(cluster, prompt_length=600)
    fast_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=6000)
    _, *idle_workers = [cluster.add_worker(router=cluster.routers[0]) for _ in range(1 + lost_worker_count)]
    for router in 8 * cluster.routers[1:]:
        cluster.add_worker(router=router, prefill_tokens_per_second=400)
    cluster.advance_time(1)
    for idle_worker in idle_workers:
        idle_worker.drop()
    cluster.advance_time(0.1)
    worker.drop()

    _, second = finish_stream(cluster, client)

    assert (second.worker_id == fast_worker.worker_id) == expects_fast_worker


def test_hang_during_a_short_prefill_chunk_is_noticed_soon_after_its_predicted_end():
    cluster = create_cluster(worker_count=1, warm_standbys="never")
    cluster.advance_time(10)
    _, worker = start_stream(cluster, prompt_length=20)
    open_stream(cluster)
    cluster.advance_time(0.3)
    other_worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(0.5)
    step_count = worker.generator.step_count
    cluster.run_until(lambda: worker.generator.step_count > step_count, step_seconds=0.005)
    assert not other_worker.agent.jobs
    worker.generator.suspend()

    cluster.advance_time(0.42)

    assert other_worker.agent.jobs


def fail_router_of_worker(router_index, token_count, *, is_power_loss):
    """Router 0 leads the stream. Return the cluster, the client and the worker."""
    cluster = create_cluster(worker_count=0, warm_standbys="never")
    worker = cluster.add_worker(router=cluster.routers[router_index])
    cluster.advance_time(1)
    client, _ = start_stream(cluster, prompt_length=2000)
    cluster.add_worker(router=cluster.routers[2])
    client.disconnect()
    client.connect(cluster.routers[2])
    cluster.run_until(lambda: len(client.token_ids) >= token_count, step_seconds=0.01)
    cluster.lose_router(cluster.routers[router_index], is_power_loss=is_power_loss)
    return cluster, client, worker


@pytest.mark.parametrize("token_count", range(100, 110, 2))
@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("router_index", [0, 1], ids=["leader", "registry"])
def test_replacement_prefills_while_a_detached_worker_may_return(router_index, is_power_loss, token_count):
    cluster, client, worker = fail_router_of_worker(router_index, token_count, is_power_loss=is_power_loss)
    worker.drop(is_silent=True)
    cluster.advance_time(2.99)
    assert not any(job.epoch for job in cluster.workers[1].agent.jobs.values())

    cluster.run_until(lambda: client.is_finished)

    assert 3 < client.get_longest_stall() < 3.2


def test_prefill_of_a_new_stream_barely_stalls_the_others():
    cluster = create_cluster(worker_count=1, prefill_tokens_per_second=400)
    client, _ = start_stream(cluster, prompt_length=20)
    open_stream(cluster)

    finish_stream(cluster, client)

    assert client.get_longest_stall() < 0.3


def test_huge_prompt_takes_an_idle_worker_although_a_busy_one_is_faster():
    cluster = create_cluster(worker_count=1, warm_standbys="never", prefill_tokens_per_second=2500)
    start_stream(cluster, prompt_length=20)
    idle_worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(0.3)

    open_stream(cluster, prompt_length=30_000)
    cluster.advance_time(0.5)

    assert idle_worker.agent.jobs


def test_long_prompt_gets_the_fast_worker_and_a_short_one_leaves_it_free():
    cluster = create_cluster(worker_count=4, warm_standbys="never")
    fast_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=6000)
    for router in 5 * cluster.routers[1:]:
        cluster.add_worker(router=router)
    cluster.advance_time(2)

    assert start_stream(cluster, prompt_length=100)[1] is not fast_worker
    assert start_stream(cluster, prompt_length=3400)[1] is fast_worker


def test_stream_whose_slot_a_handoff_takes_completes_if_the_slot_is_free_within_10_seconds():
    cluster = create_cluster(warm_standbys="never", slot_count=1)
    client, worker = start_stream(cluster, ANSWER_LENGTH - 150, prompt_length=20)
    new_client = open_stream(cluster)
    cluster.advance_time(0.5)
    worker.drop()

    cluster.run_until(lambda: client.is_finished)

    assert [assignment.cause for assignment in finish_stream(cluster, new_client)] == ["first", "preempted"]
    assert len(client.token_ids) == ANSWER_LENGTH and client.get_longest_stall() < 0.7


def test_early_tokens_of_a_stopped_job_do_not_count_for_its_successor_on_the_same_worker():
    cluster = create_cluster(1, "never", {"fence_delay_seconds": 0.8}, round_trip_seconds=0.01)
    client, worker = start_stream(cluster, prompt_length=20)
    cluster.add_worker(router=cluster.routers[0], round_trip_seconds=0.4, decode_tokens_per_second=100)
    cluster.advance_time(3)
    [process] = cluster.routers[0].processes
    candidates = process.core._streams[client.receipt]._handoff._candidates
    worker.drop(is_silent=True)
    cluster.run_until(lambda: candidates.jobs, step_seconds=0.01)
    cluster.advance_time(0.3)
    assert not candidates.jobs[0].is_accepted
    candidates.stop_all(cluster.events.now)

    assert len(finish_stream(cluster, client)) == 2


def test_stream_that_loses_the_last_slot_to_a_handoff_is_interrupted_after_10_seconds_at_no_charge():
    cluster = create_cluster(warm_standbys="never", slot_count=1)
    client, worker = start_stream(cluster, prompt_length=20)
    new_client = open_stream(cluster)
    cluster.advance_time(0.5)
    worker.drop()
    dropped_at = cluster.events.now

    finish_stream(cluster, client)

    assert client.get_longest_stall() < 0.7
    assert new_client.end == ("no_replacement", 0) and 10 <= new_client.ended_at - dropped_at <= 15
    record = cluster.ledger.get_record(new_client.receipt)
    assert (record.state, record.charged) == ("settled", 0)


def test_handoff_prefers_the_slot_of_a_stream_without_a_token_to_a_far_slower_worker():
    cluster = create_cluster(warm_standbys="never", slot_count=1)
    client, worker = start_stream(cluster, prompt_length=2000)
    new_client = open_stream(cluster)
    cluster.advance_time(0.1)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=400)
    cluster.advance_time(0.3)
    worker.drop()
    cluster.run_until(lambda: client.is_finished)

    assert [assignment.cause for assignment in finish_stream(cluster, new_client)] == ["first", "preempted"]
    assert len(client.token_ids) == ANSWER_LENGTH and client.get_longest_stall() < 2


@pytest.mark.usefixtures("single_pool")
def test_handoff_avoids_a_far_slower_worker_also_while_its_first_candidate_does_not_answer():
    cluster = create_cluster(warm_standbys="never", slot_count=1)
    client, worker = start_stream(cluster, prompt_length=2000)
    open_stream(cluster, prompt_length=6000)
    cluster.advance_time(0.1)
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=400)
    agent = cluster.add_worker(router=cluster.routers[0]).agent
    handle_frame = agent.handle_frame
    agent.handle_frame = lambda frame: isinstance(frame, Prepare) or handle_frame(frame)
    cluster.advance_time(0.3)
    worker.drop()

    cluster.run_until(lambda: client.is_finished)

    assert len(client.token_ids) == ANSWER_LENGTH and client.get_longest_stall() < 3


@pytest.mark.parametrize("kills_leader", [False, True])
def test_worker_that_moves_before_it_learns_of_its_committed_early_tokens_keeps_its_epoch_and_pay(kills_leader):
    cluster = create_cluster(worker_count=3, warm_standbys="never")
    client, worker = start_stream(cluster, prompt_length=20)
    worker.drop(is_silent=True)
    cluster.run_until(lambda: any(job.token_ids for job in list_standbys(cluster)), step_seconds=0.01)
    successor = next(other for other in cluster.workers if other.agent.jobs)
    handle_frame = successor.agent.handle_frame

    def move_instead_of_assigning(frame):
        if not isinstance(frame, Assign):
            handle_frame(frame)
            return
        del successor.agent.handle_frame
        if kills_leader:
            cluster.routers[0].kill()
        else:
            [process] = cluster.routers[0].processes
            process.core._registry.sessions[successor.worker_id].connection.send_frame(Move(None))

    successor.agent.handle_frame = move_instead_of_assigning

    _, second = finish_stream(cluster, client)
    assert cluster.ledger.state.earnings == {successor.worker_id: ANSWER_LENGTH - second.start_offset}
    assert client.get_longest_stall() < 1


def test_standby_competes_with_a_primary_that_only_pretends_to_prefill():
    cluster = create_cluster(worker_count=0)
    liar = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=100)
    liar.behavior = [fake_prefill := FakePrefill()]
    fake_prefill.start(liar)
    cluster.advance_time(0.5)
    client = open_stream(cluster)
    cluster.run_until(lambda: any(job.epoch for job in liar.agent.jobs.values()))
    correct_worker = cluster.add_worker(router=cluster.routers[0])
    cluster.run_until(lambda: list_standbys(cluster), timeout_seconds=5)

    cluster.run_until(lambda: client.token_ids, timeout_seconds=12)

    assert cluster.get_assigned_worker(client) is correct_worker


@pytest.mark.parametrize("is_silent", [False, True])
def test_standby_lives_in_a_neighboring_pool_if_the_local_one_has_no_slot(is_silent):
    cluster = create_cluster(worker_count=1)
    remote_worker = cluster.add_worker(router=cluster.routers[1])
    client, worker = start_stream(cluster, token_count=350)
    assert len(remote_worker.list_jobs()) == 1
    worker.drop(is_silent=is_silent)

    finish_stream(cluster, client)

    assert client.get_longest_stall() < (0.7 if is_silent else 0.35)


def test_standby_that_was_stopped_at_its_new_router_is_not_promoted():
    cluster = create_cluster(warm_standbys="always")
    client, _ = start_stream(cluster)
    cluster.advance_time(3)
    [core] = [process.core for process in cluster.list_processes() if client.receipt in process.core._streams]
    stream = core._streams[client.receipt]
    standby = stream._handoff.standby.job
    new_registry_id = next(key for key in cluster.network.processes if key != standby.registry_id)

    report = msgspec.structs.replace(standby.report, is_restored=True)
    stream.receive_report(new_registry_id, report, core._clock.monotonic())

    assert standby.condition == "detached"


@pytest.mark.usefixtures("single_pool")
@pytest.mark.parametrize("frees_slot", [True, False])
def test_handoff_in_a_busy_pool_waits_some_seconds_before_it_takes_a_far_slower_worker(monkeypatch, frees_slot):
    monkeypatch.setattr("nobleflow.scheduling.slots.allocator._BUSY_POOL_SLOT_COUNT", 1)
    cluster = create_cluster(worker_count=3, warm_standbys="never", slot_count=1)
    client, worker = start_stream(cluster, prompt_length=2000)
    other_workers = [start_stream(cluster, token_count=1, prompt_length=20)[1] for _ in range(2)]
    slow_worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=400)
    cluster.advance_time(0.3)

    worker.drop()
    cluster.advance_time(3)
    if frees_slot:
        other_workers[0].generator.slowdown_factor = 0.1
    _, second = finish_stream(cluster, client)[:2]

    assert second.worker_id == (other_workers[0] if frees_slot else slow_worker).worker_id
