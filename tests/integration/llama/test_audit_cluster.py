"""`nobleflow auditor` with a real model, on answers that a liar began and a llama worker finished."""

import msgspec
from msgspec.structs import replace

from nobleflow.protocol.audits import AuditLimits, ModelAudit
from nobleflow.protocol.generation import AUDITABLE
from nobleflow.protocol.ledger import GetWorkerAudits
from tests.integration.llama.gguf_files import get_token_id
from tests.support.integration import scripted_worker
from tests.support.integration.audits import wait_for_verdicts
from tests.support.integration.probe import build_done
from tests.support.waiting import wait_until

FALSE_TOKEN_COUNT = 40
AUDIT = ModelAudit(1.0, AuditLimits(max_mean_margin=0.016, max_token_margin=2, window_tokens=100))


async def test_auditor_convicts_the_replaced_liar_and_passes_its_successor_after_a_routers_crash(
    start_server, start_probe, model_file, llama_server_program, tmp_path, monkeypatch
):
    server = await start_server("--ctx-size", 2048)
    entry = replace(await server.export_entry(tmp_path), audit=AUDIT)
    probe = await start_probe(router_options={"models": msgspec.json.encode([entry]).decode()})
    cluster = probe.cluster
    monkeypatch.setattr(scripted_worker, "SIMULATED_MODEL", entry)
    liar = await probe.add_scripted_worker(capabilities=(AUDITABLE,))
    liar.build_token_ids = lambda start, end: [get_token_id("a")] * (end - start)
    streams = [probe.create_stream(900, model=entry.name, prompt_token_ids=[100, 101, 102]) for _ in range(2)]
    for stream in streams:
        await wait_until(lambda stream=stream: len(stream.token_ids) >= FALSE_TOKEN_COUNT)
        await stream.disconnect()  # The stream pauses, however long the next worker takes to start.
    worker = await cluster.add_worker([1], {"llama_server": server.url, "model": entry.name})
    await liar.close_connection()
    streams = [probe.resume_stream(stream.receipt) for stream in streams]
    await streams[0].wait_for_new_tokens(200)
    await cluster.kill([await probe.find_leader(streams[0])])
    for stream in streams:
        assert await stream.wait_for_end() == build_done(900)

    options = {"model_file": f"{entry.name}={model_file}", "llama_server_program": llama_server_program, "threads": 1}
    await cluster.add_auditor(options)
    await wait_for_verdicts(probe, *streams)

    audits = (await cluster.ledger_client.execute(GetWorkerAudits([liar.worker_id, worker.node_id]))).audits
    assert [(audit.state, audit.pass_count) for audit in audits] == [("convicted", 0), ("probation", 2)]
    await probe.verify_balance(0)
