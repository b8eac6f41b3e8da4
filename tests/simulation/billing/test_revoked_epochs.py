"""A worker that restarts with a valid credential does not regain the pay of an epoch under a retired secret."""

import pytest

from nobleflow.protocol.credentials import compute_secret_id, generate_secrets
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.versions import ClusterVersion
from tests.simulation.cluster import workers
from tests.simulation.cluster.cluster import SimulatedCluster


@pytest.mark.parametrize(
    ("cluster_version", "has_renewed", "is_leaked", "pays_first_epoch"),
    [(2, False, False, False), (2, True, True, False), (2, True, False, True), (1, False, False, True)],
)
def test_epoch_of_a_retired_secret_is_paid_only_after_a_timely_renewal(
    monkeypatch, cluster_version, has_renewed, is_leaked, pays_first_epoch
):
    class RouterEnd(workers.RouterEnd):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.secret_id = secret_id

    secrets, secret_id = generate_secrets(), "retired"
    new_secret_id, revocations = compute_secret_id(secrets.signing_secrets[0]), RevocationList(secrets)
    revocations.add_entries([("renewed", "worker0", new_secret_id)] * has_renewed)
    revocations.add_entries([("leaked", secret_id, "")] * is_leaked)
    monkeypatch.setattr(workers, "RouterEnd", RouterEnd)
    cluster = SimulatedCluster()
    cluster.cluster_version = ClusterVersion(cluster_version)
    [worker] = cluster.start(worker_count=1).workers
    for process in cluster.list_processes():
        process.core.set_payee_check(revocations.is_payee_revoked)
    client = cluster.open_stream(answer_length=100, max_tokens=100)
    cluster.run_until(lambda: len(client.token_ids) > 30)
    secret_id = new_secret_id
    worker.restart()
    cluster.run_until(lambda: cluster.ledger.get_record(client.receipt).charged == 100)

    _, second = cluster.query_stream(client.receipt).assignments
    expected_amount = 100 if pays_first_epoch else 100 - second.start_offset
    assert second.start_offset > 30 and cluster.ledger.get_record(client.receipt).paid == expected_amount
