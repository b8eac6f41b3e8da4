"""A conversation returns to the worker that has its context, and no wallet can use or time another's."""

import pytest

from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.protocol.worker import CachedContext, CacheReport
from tests.simulation.cluster.cluster import WALLET_BALANCE, SimulatedCluster
from tests.simulation.stored_streams import query_stream

OTHER_WALLET_ID = "other"
PROMPT_LENGTH = 1000


def start_cluster(workers_per_router, *, process_count=1, cluster_version=None, **worker_fields):
    cluster = SimulatedCluster(router_count=len(workers_per_router), process_count=process_count)
    cluster.cluster_version = cluster_version or cluster.cluster_version
    cluster.start().ledger.create_wallet(OTHER_WALLET_ID, WALLET_BALANCE)
    for router, worker_count in zip(cluster.routers, workers_per_router, strict=True):
        for _ in range(worker_count):
            cluster.add_worker(router=router, **{"cache_tokens": 50_000, **worker_fields})
    cluster.advance_time(2)
    return cluster


def open_turn(cluster, previous=None, *, topic=1, router_index=0, answer_length=5, **fields):
    prompt = (*previous.request.prompt_token_ids, *previous.token_ids, 7, 8) if previous else (topic,) * PROMPT_LENGTH
    router = cluster.routers[router_index]
    return cluster.open_stream(router=router, prompt_token_ids=prompt, answer_length=answer_length, **fields)


def run_turn(cluster, previous=None, **fields):
    client = open_turn(cluster, previous, **fields)
    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(0.6)
    return client


def list_jobs(cluster, client):
    states = [(worker, state) for worker in cluster.workers for state in worker.simulated_jobs]
    return [(worker, state) for worker, state in states if state.job.receipt == client.receipt and state.job.epoch]


def count_cached_tokens(cluster, client):
    return max(list_jobs(cluster, client), key=lambda item: item[1].job.epoch)[1].cache_hit.token_count


def list_holders(cluster, client):
    return [worker for worker in cluster.workers if client.receipt in worker.generator.cache.entries]


@pytest.mark.parametrize("process_count", [1, 3])
def test_later_turns_hit_while_other_conversations_take_their_slots(process_count):
    cluster = start_cluster([6, 6, 6], process_count=process_count, slot_count=1)
    clients = [run_turn(cluster, topic=topic) for topic in range(1, 11)]
    for _ in range(2):
        clients = [run_turn(cluster, client) for client in clients]
        for client in clients:
            assert count_cached_tokens(cluster, client) == len(client.request.prompt_token_ids) - 3
    assert any(state.cache_hit.restore_seconds for client in clients for _, state in list_jobs(cluster, client))


@pytest.mark.parametrize(("cluster_version", "is_shared"), [(1, False), (2, True)])
def test_router_learns_of_its_conversations_on_other_routers_workers(cluster_version, is_shared):
    cluster = start_cluster([1, 1, 1], cluster_version=ClusterVersion(cluster_version), slot_count=1)
    blocker = open_turn(cluster, topic=9, answer_length=60)
    cluster.run_until(lambda: blocker.token_ids)
    first = run_turn(cluster)
    cluster.run_until(lambda: blocker.is_finished)
    assert (count_cached_tokens(cluster, run_turn(cluster, first)) > 0) == is_shared


@pytest.mark.parametrize(("utilization", "is_hit"), [(0.2, True), (0.5, False)])
def test_turn_on_another_router_hits_only_while_relays_are_cheap(utilization, is_hit):
    cluster = start_cluster([12, 12, 12], process_count=1, slot_count=4)
    for _ in range(32):
        cluster.routers[0].select_process().core.report_cpu_utilization(utilization)
        cluster.open_stream(router=cluster.routers[0], answer_length=200, wallet_id=OTHER_WALLET_ID)
    cluster.advance_time(2)
    first = run_turn(cluster)
    cluster.advance_time(2)
    assert (count_cached_tokens(cluster, run_turn(cluster, first, router_index=1)) > 0) == is_hit


def test_another_wallets_equal_prompt_is_placed_and_timed_as_if_nothing_were_cached():
    def probe(cached_topic):
        cluster = start_cluster([4, 4, 4])
        run_turn(cluster, topic=cached_topic)
        probes = [run_turn(cluster, topic=1, wallet_id=OTHER_WALLET_ID)]
        probes += [open_turn(cluster, topic=1, wallet_id=OTHER_WALLET_ID) for _ in range(7)]
        cluster.run_until(lambda: all(client.is_finished for client in probes))
        cluster.advance_time(0.6)
        jobs = [job for client in probes for job in list_jobs(cluster, client)]
        assert cluster.get_assigned_worker(cluster.clients[0]) in [worker for worker, _ in jobs]
        return [(worker.worker_id, state.emit_times[0]) for worker, state in jobs]

    assert probe(cached_topic=1) == probe(cached_topic=2)


def test_scope_differs_between_wallets_and_between_workers_and_names_no_wallet():
    cluster = start_cluster([1, 0, 0])
    clients = [run_turn(cluster), run_turn(cluster, wallet_id=OTHER_WALLET_ID), run_turn(cluster, topic=2)]
    cluster.workers[0].drop()
    cluster.add_worker(router=cluster.routers[0], cache_tokens=0)
    cluster.advance_time(2)
    clients.append(run_turn(cluster))
    scopes = [state.job.cache_scope for client in clients for _, state in list_jobs(cluster, client)]
    assert list(map(scopes.index, scopes)) == [0, 1, 0, 3]
    assert not any(client.request.wallet_id.encode() in scope for client in clients for scope in scopes)


@pytest.mark.parametrize("fault", ["worker", "router", "pause"])
def test_lost_holder_costs_only_a_miss(fault):
    cluster = start_cluster([1, 1, 1], slot_count=1)
    blocker = open_turn(cluster, topic=9, answer_length=60)
    cluster.run_until(lambda: blocker.token_ids)
    first = run_turn(cluster)
    cluster.run_until(lambda: blocker.is_finished)
    [holder] = list_holders(cluster, first)
    router = holder.link.process.router
    {"worker": holder.drop, "router": router.kill, "pause": router.pause}[fault]()
    second = open_turn(cluster, first)
    cluster.run_until(lambda: second.token_ids, timeout_seconds=1.5)
    assert cluster.get_assigned_worker(second) is not holder


@pytest.mark.parametrize(("shared_context_tokens", "is_accepted"), [(4000, True), (2000, False)])
def test_hit_takes_an_extra_sequence_of_a_full_fleet_if_it_fits(shared_context_tokens, is_accepted):
    cluster = start_cluster(
        [1, 0, 0], slot_count=1, extra_sequence_count=2, shared_context_tokens=shared_context_tokens
    )
    first = run_turn(cluster)
    blocker = open_turn(cluster, topic=9, answer_length=200, wallet_id=OTHER_WALLET_ID)
    cluster.run_until(lambda: blocker.token_ids)
    miss = open_turn(cluster, topic=2)
    cluster.advance_time(1.5)
    hit = open_turn(cluster, first)
    cluster.advance_time(2)
    assert (blocker.is_finished, bool(miss.token_ids), bool(hit.token_ids)) == (False, False, is_accepted)


@pytest.mark.parametrize(("max_tokens", "gets_fast_worker"), [(300, True), (2500, False)])
def test_new_stream_leaves_a_workers_last_slot_if_no_hit_would_fit_beside_it(max_tokens, gets_fast_worker):
    fields = {"slot_count": 1, "extra_sequence_count": 2}
    cluster = start_cluster([1, 0, 0], shared_context_tokens=3000, decode_tokens_per_second=60, **fields)
    cluster.add_worker(router=cluster.routers[0], shared_context_tokens=8000, decode_tokens_per_second=40, **fields)
    cluster.advance_time(2)
    cluster.routers[0].select_process().core._sessions.cache_index.later_turn_share = 0.5
    cluster.advance_time(5)

    client = run_turn(cluster, max_tokens=max_tokens)

    assert (list_jobs(cluster, client)[0][0] is cluster.workers[0]) == gets_fast_worker


def test_holder_with_a_long_prefill_queue_is_passed_over():
    cluster = start_cluster([2, 2, 2], slot_count=4)
    first = run_turn(cluster)
    [holder] = list_holders(cluster, first)
    long_prompt = (*first.request.prompt_token_ids[:-1], *[3] * 3500)
    cluster.open_stream(router=cluster.routers[0], prompt_token_ids=long_prompt, answer_length=5)
    cluster.run_until(lambda: holder.agent.jobs)
    second = run_turn(cluster, run_turn(cluster, topic=1, answer_length=1))
    assert list_jobs(cluster, cluster.clients[-2])[0][0] is not holder
    assert count_cached_tokens(cluster, second) >= PROMPT_LENGTH


@pytest.mark.parametrize("service_tier", [None, "priority"], ids=["handoff", "standby"])
def test_replacement_prefers_a_worker_with_an_earlier_turn(service_tier):
    cluster = start_cluster([6, 6, 6], slot_count=1)
    first = run_turn(cluster)
    [holder] = list_holders(cluster, first)
    holder.pause()
    cluster.advance_time(0.9)
    second = open_turn(cluster, first, answer_length=150, service_tier=service_tier)
    cluster.advance_time(0.05)
    holder.wake()
    cluster.run_until(lambda: len(second.token_ids) > 40)
    cluster.get_assigned_worker(second).drop()
    cluster.run_until(lambda: second.is_finished)
    cluster.advance_time(0.6)
    assert cluster.get_assigned_worker(second) is holder
    assert count_cached_tokens(cluster, second) > PROMPT_LENGTH
    assert cluster.query_stream(second.receipt).end.cached_token_count == 0


def test_cached_count_of_the_first_worker_outlasts_it_and_the_leader():
    cluster = start_cluster([2, 2, 2])
    second = open_turn(cluster, run_turn(cluster), answer_length=150)
    cluster.run_until(lambda: len(second.token_ids) > 20)
    cluster.get_assigned_worker(second).drop()
    cluster.run_until(lambda: len(second.token_ids) > 60)
    cluster.routers[0].kill()
    cluster.run_until(lambda: second.is_finished)
    summary = cluster.query_stream(second.receipt)
    assert (len(summary.assignments), summary.end.cached_token_count) == (2, PROMPT_LENGTH + 4)


@pytest.mark.parametrize("is_in_slot", [False, True])
def test_deleted_response_leaves_the_cache(is_in_slot):
    cluster = start_cluster([0, 0, 0, 0, 1], slot_count=1)
    [worker] = cluster.workers
    clients = run_turn(cluster), run_turn(cluster, topic=2)
    deleted, kept = clients[::-1] if is_in_slot else clients
    assert list_holders(cluster, deleted) == [worker]
    assert query_stream(cluster, cluster.routers[1], deleted, deletes=True) == "not_found"
    cluster.run_until(lambda: not list_holders(cluster, deleted), timeout_seconds=3)
    assert list_holders(cluster, kept) == [worker]


@pytest.mark.parametrize("restarts_routers", [False, True])
def test_response_that_is_deleted_while_its_worker_sleeps_leaves_the_cache(restarts_routers):
    cluster = start_cluster([1, 0, 0])
    [worker], deleted = cluster.workers, run_turn(cluster)
    worker.pause()
    cluster.advance_time(15)
    assert query_stream(cluster, cluster.routers[1], deleted, deletes=True) == "not_found"
    for router in cluster.routers if restarts_routers else ():
        router.kill()
        router.start()
        cluster.run_until(cluster.is_ready)
    assert list_holders(cluster, deleted) == [worker]
    worker.wake()
    cluster.run_until(lambda: not list_holders(cluster, deleted), timeout_seconds=5)


@pytest.mark.parametrize("fault", ["partition", "crash"])
def test_response_that_is_deleted_while_routers_fail_leaves_the_cache(fault):
    cluster = start_cluster([0, 0, 0, 0, 1])
    [worker], deleted = cluster.workers, run_turn(cluster)
    segment_id = parse_receipt(deleted.receipt).segment_id
    holder_ids = cluster.routers[0].processes[0].core.journal.list_holders(segment_id)
    assert (worker_process := cluster.routers[4].processes[0]).info.process_id not in holder_ids
    if fault == "partition":
        cluster.isolate_router(cluster.routers[4])
    assert query_stream(cluster, cluster.routers[0], deleted, deletes=True) == "not_found"
    if fault == "crash":
        for router in cluster.routers:
            if router.processes[0].info.process_id in holder_ids:
                router.kill()
    else:
        cluster.advance_time(2.5)
        assert list_holders(cluster, deleted) == [worker] and worker_process.core.get_worker_sessions()
        cluster.network.blocked_links.clear()

    cluster.run_until(lambda: not list_holders(cluster, deleted), timeout_seconds=3)


def test_worker_that_reaches_no_router_erases_its_cache():
    cluster = start_cluster([1, 0, 0])
    client = run_turn(cluster)
    cluster.advance_time(12)
    assert list_holders(cluster, client)
    for router in cluster.routers:
        router.kill()

    cluster.run_until(lambda: not list_holders(cluster, client), timeout_seconds=12)


def test_workers_stop_saving_while_no_conversation_continues_and_start_again():
    cluster = start_cluster([1, 0, 0], slot_count=1, prefill_tokens_per_second=8000, decode_tokens_per_second=200)
    [worker] = cluster.workers
    for topic in range(1, 16):
        client = run_turn(cluster, topic=topic)
    saves = [state.copy_seconds > 0 for state in worker.simulated_jobs]
    assert (saves[1], saves[-1]) == (True, False)
    for topic in range(20, 30):
        client = run_turn(cluster, topic=topic)
        run_turn(cluster, topic=topic + 20)
        client = run_turn(cluster, client)
        run_turn(cluster, topic=topic + 20)
    assert count_cached_tokens(cluster, client) > 0


def test_cached_tokens_and_copies_do_not_change_the_measured_prefill_speed():
    cluster = start_cluster([1, 0, 0], slot_count=1)
    first = run_turn(cluster)
    [state] = [s.worker for process in cluster.list_processes() for s in process.core._registry.sessions.values()]
    seconds_per_work = state.estimates.seconds_per_work
    clients = [first, run_turn(cluster, topic=2)]
    for _ in range(6):
        clients = [run_turn(cluster, client) for client in clients]
    assert state.estimates.seconds_per_work == pytest.approx(seconds_per_work, rel=0.3)


@pytest.mark.parametrize("cache_tokens", [None, 0], ids=["undeclared", "excess"])
def test_invalid_cache_report_costs_the_connection(cache_tokens, monkeypatch):
    monkeypatch.setattr("nobleflow.scheduling.caches.worker_cache.MAX_CACHE_ENTRIES", 1)
    cluster = start_cluster([1, 0, 0], cache_tokens=cache_tokens)
    [worker], clients = cluster.workers, [open_turn(cluster, topic=topic, answer_length=99) for topic in (1, 2)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    dial_count = len(worker.dial_times)
    worker.agent._link.send(CacheReport([CachedContext(client.receipt, 1) for client in clients], []))
    cluster.run_until(lambda: len(worker.dial_times) > dial_count, timeout_seconds=0.5)
