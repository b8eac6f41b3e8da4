"""A stream keeps the vocabulary that it was accepted with, whatever the routers' settings become."""

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import get_simulated_vocabulary
from nobleflow.protocol.vocabulary import pack_vocabulary
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.vocabularies import get_token_bytes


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
    assert client.texts == [get_token_bytes(vocabulary, token_id).decode() for token_id in client.token_ids]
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
