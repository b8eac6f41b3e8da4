"""What happens to connected workers and to requests when a running router's `models` change."""

import pytest
from msgspec.structs import replace

from nobleflow.protocol.audits import ModelAudit
from nobleflow.protocol.generation import AUDITABLE, GRAMMAR, SIMULATED_MODEL, FingerprintParts
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import NEW_MODEL, settle_stream, start_stream


def apply_models(cluster, routers, *models):
    """The simulated API keeps its models, like one that has validated a request just before the change."""
    for router in routers:
        router.processes[0].core.apply_config(replace(cluster.config, models=models))


def add_audits(cluster, routers):
    models = (replace(SIMULATED_MODEL, audit=ModelAudit()),)
    apply_models(cluster, routers, *models)
    for router in routers:
        router.processes[0].api_context.models = models


def count_sessions(cluster):
    return [len(router.processes[0].core.get_worker_sessions()) for router in cluster.routers]


def read_short_answer(cluster, router):
    client = cluster.open_stream(router=router, answer_length=5)
    cluster.advance_time(1)
    return client.end


def start_busy_worker():
    cluster = SimulatedCluster().start(0)
    worker = cluster.add_worker(router=cluster.routers[0])
    return cluster, worker, start_stream(cluster, 600)


def test_worker_of_a_removed_model_finishes_its_answer_and_gets_no_other():
    cluster, worker, client = start_busy_worker()
    apply_models(cluster, cluster.routers, NEW_MODEL)

    assert read_short_answer(cluster, cluster.routers[0]) != ("stop", 5)
    assert settle_stream(cluster, client) == {worker.worker_id: 600}
    cluster.advance_time(5)
    assert count_sessions(cluster) == [0, 0, 0]


def test_busy_worker_moves_to_the_router_that_still_serves_its_model():
    cluster, worker, client = start_busy_worker()
    apply_models(cluster, cluster.routers[:2], NEW_MODEL)
    cluster.advance_time(4)

    assert count_sessions(cluster) == [0, 0, 1] and not client.is_finished
    assert read_short_answer(cluster, cluster.routers[2]) == ("stop", 5)
    assert settle_stream(cluster, client) == {worker.worker_id: 605}


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_busy_worker_offers_its_slots_when_its_model_returns(has_reconnected):
    cluster, worker, client = start_busy_worker()
    apply_models(cluster, cluster.routers, NEW_MODEL)
    if has_reconnected:
        worker.agent.reconnect()
    cluster.advance_time(2)
    apply_models(cluster, cluster.routers[:1], SIMULATED_MODEL)
    cluster.advance_time(0.5)

    assert read_short_answer(cluster, cluster.routers[0]) == ("stop", 5) and not client.is_finished
    assert settle_stream(cluster, client) == {worker.worker_id: 605}
    cluster.advance_time(5)
    assert count_sessions(cluster) == [1, 0, 0]


def test_change_of_a_models_limits_keeps_its_workers_sessions():
    cluster, worker, client = start_busy_worker()
    sessions = list(cluster.routers[0].processes[0].core.get_worker_sessions())
    apply_models(cluster, cluster.routers, replace(SIMULATED_MODEL, default_max_tokens=7))

    assert read_short_answer(cluster, cluster.routers[0]) == ("stop", 5)
    assert settle_stream(cluster, client) == {worker.worker_id: 605}
    cluster.advance_time(5)
    assert list(cluster.routers[0].processes[0].core.get_worker_sessions()) == sessions


def test_requests_that_were_validated_before_their_model_was_removed_are_refused():
    cluster = SimulatedCluster().start(0)
    cluster.advance_time(1.5)
    router = cluster.routers[0]
    router.vocabularies.by_model["other"] = router.vocabularies.by_model[NEW_MODEL.name]
    apply_models(cluster, [router], replace(NEW_MODEL, name="other"))

    for _ in range(2):  # The second finds the denial of the first.
        cluster.open_stream(router=router, answer_length=5)
        cluster.advance_time(0.02)

    assert router.processes[0].core.metrics.refusal_counts == {"overloaded": 2}


@pytest.mark.parametrize("has_registry_reloaded", [True, False])
def test_worker_that_is_not_auditable_finishes_its_answer_when_its_model_gains_audits(has_registry_reloaded):
    cluster, worker, client = start_busy_worker()
    cluster.worker_capabilities = (AUDITABLE,)
    new_worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)
    add_audits(cluster, cluster.routers)
    if not has_registry_reloaded:
        apply_models(cluster, cluster.routers[:1], SIMULATED_MODEL)
    new_client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    settle_stream(cluster, new_client)

    assert settle_stream(cluster, client) == {worker.worker_id: 600, new_worker.worker_id: 5}
    assert new_client.end == ("stop", 5) and len(worker.list_jobs()) == 1


def test_audited_request_is_refused_beside_the_free_slot_of_a_worker_that_is_not_auditable():
    cluster, worker, client = start_busy_worker()
    add_audits(cluster, cluster.routers)
    new_client = cluster.open_stream(router=cluster.routers[0], answer_length=5)

    assert settle_stream(cluster, client) == {worker.worker_id: 600}
    assert (new_client.receipt, new_client.error.code) == (None, "overloaded")
    cluster.advance_time(5)
    assert count_sessions(cluster) == [0, 0, 0]


def test_changed_tool_prompts_apply_to_a_connected_worker():
    def is_format_accepted(tool_prompts):
        parts = FingerprintParts("", "", "", SIMULATED_MODEL.context_tokens, tool_prompts=tool_prompts)
        apply_models(cluster, cluster.routers, replace(SIMULATED_MODEL, fingerprint_parts=parts))
        cluster.advance_time(1)
        client = cluster.open_stream(router=cluster.routers[1], api="chat", constraint="words", answer_length=5)
        cluster.run_until(lambda: client.is_finished)
        return client.error is None

    cluster = SimulatedCluster().start(0)
    cluster.worker_capabilities = (GRAMMAR,)
    worker = cluster.add_worker(router=cluster.routers[0])
    open_client = start_stream(cluster, 600)

    assert list(map(is_format_accepted, ["", "other", ""])) == [True, False, True]
    assert settle_stream(cluster, open_client) == {worker.worker_id: 610}
