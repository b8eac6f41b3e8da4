"""Set-up and checks that the tests of warm standbys share."""

from msgspec.structs import replace

from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER_LENGTH = 400
PROMPT_LENGTH = 3000
"""A worker needs 2 s to prefill it."""


def create_cluster(worker_count=2, warm_standbys="always", config_fields=(), standby_slot_count=0, **profile):
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys=warm_standbys, **dict(config_fields))).start()
    for _ in range(worker_count):
        worker = cluster.add_worker(router=cluster.routers[0], **profile)
        worker.generator.profile = replace(worker.profile, standby_slot_count=standby_slot_count)
    cluster.advance_time(0.5)
    return cluster


def open_stream(cluster, prompt_length=PROMPT_LENGTH):
    fields = {"answer_length": ANSWER_LENGTH, "max_tokens": ANSWER_LENGTH, "prompt_length": prompt_length}
    return cluster.open_stream(router=cluster.routers[0], **fields)


def start_stream(cluster, token_count=40, **fields):
    client = open_stream(cluster, **fields)
    cluster.run_until(lambda: len(client.token_ids) >= token_count)
    return client, cluster.get_assigned_worker(client)


def finish_stream(cluster, client):
    cluster.run_until(lambda: client.is_finished and cluster.ledger.get_record(client.receipt).state == "settled", 60)
    assert len(client.token_ids) == ANSWER_LENGTH
    cluster.checker.check_final_state()
    return cluster.query_stream(client.receipt).assignments
