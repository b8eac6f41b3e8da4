"""A stream keeps the vocabulary that it was accepted with, whatever the routers' settings become."""

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import get_simulated_vocabulary
from nobleflow.protocol.vocabulary import pack_vocabulary
from nobleflow.router.core_config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster


def test_members_that_lack_a_vocabulary_fetch_it_and_continue_the_stream_after_a_takeover():
    cluster = SimulatedCluster()
    leader, *followers = cluster.routers
    for router in followers:
        router.vocabularies.by_model[SIMULATED_MODEL.name] = pack_vocabulary([b" other"] * 200_000)
    cluster.start(0)
    cluster.add_worker(router=leader)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=leader, answer_length=100)
    cluster.run_until(lambda: len(client.token_ids) >= 20)

    leader.kill()
    cluster.run_until(lambda: client.is_finished)

    vocabulary = get_simulated_vocabulary()
    assert client.texts == [vocabulary.get_token_bytes(token_id).decode() for token_id in client.token_ids]
    assert len(client.texts) == 100


def test_stream_is_not_handed_to_a_worker_of_a_router_with_another_vocabulary():
    cluster = SimulatedCluster()
    leader, changed_router, unchanged_router = cluster.routers
    changed_router.vocabularies.by_model[SIMULATED_MODEL.name] = pack_vocabulary([b" other"] * 200_000)
    cluster.start(0)
    first_worker = cluster.add_worker(router=leader)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=leader, answer_length=200)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    cluster.add_worker(router=changed_router)
    cluster.advance_time(1)

    first_worker.drop()
    cluster.advance_time(1)
    token_count = len(client.token_ids)
    cluster.advance_time(3)
    assert len(client.token_ids) == token_count < 200

    successor = cluster.add_worker(router=unchanged_router)
    cluster.run_until(lambda: client.is_finished)
    assert len(client.token_ids) == 200
    assert cluster.get_assigned_worker(client) is successor


@pytest.mark.parametrize("changes_vocabulary", [True, False], ids=["vocabulary", "weights"])
def test_worker_of_a_new_model_is_neither_standby_nor_replacement_of_an_old_stream(changes_vocabulary):
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys="always", warm_standby_seconds=0.003)).start()
    leader, *followers = cluster.routers
    old_worker = cluster.add_worker(router=leader)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=leader, answer_length=2000, max_tokens=2000)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    cluster.add_router()
    new_model = replace(SIMULATED_MODEL, fingerprint="simulated-2")
    cluster.config = replace(cluster.config, models=(new_model,))
    for router in (*followers, leader):
        if changes_vocabulary:
            router.vocabularies.save_vocabulary(get_simulated_vocabulary())
            router.vocabularies.by_model[SIMULATED_MODEL.name] = pack_vocabulary([b" other"] * 200_000)
        router.kill()
        router.start()
        cluster.advance_time(3)
        new_worker = cluster.add_worker(router=router)
        new_worker.generator.profile = replace(new_worker.profile, model_fingerprint=new_model.fingerprint)
        cluster.advance_time(2)
    old_worker.drop()

    cluster.run_until(lambda: client.is_finished)

    assert client.end.reason == "no_replacement"
    assert [worker.worker_id for worker in cluster.workers if worker.list_jobs()] == [old_worker.worker_id]
