"""A worker that ignores `is_auditable` would fail its audits, so it never gets a stream of an audited model."""

from msgspec.structs import replace

from nobleflow.protocol.audits import ModelAudit
from nobleflow.protocol.generation import AUDITABLE, SIMULATED_MODEL
from nobleflow.protocol.worker import PROTOCOL_VERSION, Hello, check_model
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import ATTRACTIVE_PROFILE

MODEL = replace(SIMULATED_MODEL, audit=ModelAudit())


def test_audited_model_refuses_a_worker_without_the_capability():
    hello = Hello(PROTOCOL_VERSION, MODEL.name, MODEL.fingerprint, 1, 1000.0, 50.0, 512, 1, [])

    rejection = check_model(hello, [MODEL])

    assert rejection.is_permanent and "upgrade the worker" in rejection.message
    assert check_model(hello, [SIMULATED_MODEL]) is None
    assert check_model(replace(hello, capabilities=(AUDITABLE,)), [MODEL]) is None


def test_worker_that_connected_before_its_model_had_audits_gets_no_auditable_job():
    cluster = SimulatedCluster(config=CoreConfig(models=(MODEL,))).start()
    for process in cluster.list_processes():  # As on a router that has not reloaded its entries.
        process.core._registry._models = [SIMULATED_MODEL]
    old_worker = cluster.add_worker(router=cluster.routers[0], **ATTRACTIVE_PROFILE)
    cluster.worker_capabilities = (AUDITABLE,)
    new_worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)

    client = cluster.open_stream(router=cluster.routers[0], answer_length=20)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 20)
    assert not old_worker.list_jobs() and len(new_worker.list_jobs()) == 1
