"""Audits on a running cluster: liars, an auditor and real clients, through crashes."""

import asyncio

import msgspec
from msgspec.structs import replace

from nobleflow.protocol.audits import AuditLimits, ModelAudit
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.generation import AUDITABLE, SIMULATED_MODEL
from nobleflow.protocol.ledger import GetWorkerAudits
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.worker import Rejected
from tests.support.certificates import create_certificates
from tests.support.integration.audits import wait_for_verdicts
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import build_done
from tests.support.waiting import wait_until

MODEL = replace(SIMULATED_MODEL, audit=ModelAudit(1.0, AuditLimits(0.016, 2.0, window_tokens=50)))
ROUTER_OPTIONS = {"models": msgspec.json.encode([MODEL]).decode()}
FAST_WORKER = {"decode_tokens_per_second": 500}


async def has_handoff(probe, stream):
    return len(await probe.list_assignments(stream)) > 1


async def get_account(probe, worker_id):
    return (await probe.cluster.ledger_client.get_worker_accounts([worker_id]))[0]


async def test_liars_lose_their_pay_and_their_successor_does_not_through_worker_router_and_auditor_crashes(start_probe):
    probe = await start_probe(router_options=ROUTER_OPTIONS, tls=True)
    cluster = probe.cluster
    quitter = await cluster.add_worker(options={"simulated_lie": "early_stop", **FAST_WORKER})
    cut_streams = [probe.create_stream(1000, ignore_eos=False) for _ in range(2)]
    for stream in cut_streams:
        assert (await stream.wait_for_end())["reason"] == "stop"
    await cluster.kill([quitter])
    liar = await cluster.add_worker(options={"simulated_lie": "garbage"})
    garbage = probe.create_stream(20)
    await garbage.wait_for_end()
    mixed = await probe.start_stream(100_000)
    honest = await cluster.add_worker()
    await cluster.kill([liar])
    await wait_until(lambda: has_handoff(probe, mixed))
    await mixed.wait_for_new_tokens(30)
    await cluster.kill([await probe.find_leader(mixed)])
    await mixed.wait_for_new_tokens(30)
    token_count = (await probe.cancel_stream(mixed))["token_count"]
    await probe.wait_for_settlement(mixed.receipt)
    status = await probe.get_document("/admin/status?ledger_nodes=true", token=cluster.admin_token)
    assert status["audits"]["sample_count"] == 5

    auditor = await cluster.add_auditor()
    await wait_until(lambda: "audit failed" in auditor.read_log(), interval_seconds=0.005)
    await cluster.restart(auditor)
    paid_stream = probe.create_stream(60)
    await wait_for_verdicts(probe, paid_stream)

    for worker in quitter, liar:
        account = await get_account(probe, worker.node_id)
        assert (account.audit_state, account.balance) == ("convicted", 0) and account.clawed_back > 0
    account = await get_account(probe, honest.node_id)
    assert (account.audit_state, account.clawed_back) == ("probation", 0)
    assignments = await probe.list_assignments(mixed)
    first_honest_offset = min(offset for _, worker_id, offset in assignments if worker_id == honest.node_id)
    assert account.balance == token_count - first_honest_offset + 60
    await probe.verify_balance(60)
    ca_file = cluster.directory.tls_directory / "ca.pem"
    assert await run_json_command(cluster, "volunteer", "balances", "--tls-ca-file", ca_file) == []
    first, *_ = await run_json_command(cluster, "volunteer", "list", "--sort", "withheld", "--tls-ca-file", ca_file)
    assert (first["worker_id"], first["withheld"]) == (honest.node_id, account.balance)


async def test_false_refusals_suspend_their_workers_until_a_pardon_and_the_retry_is_answered(start_probe, monkeypatch):
    probe = await start_probe(router_options=ROUTER_OPTIONS)
    cluster = probe.cluster
    await cluster.add_auditor()
    liars = [await probe.add_scripted_worker(capabilities=(AUDITABLE,)) for _ in range(2)]
    for liar in liars:
        liar.refusal = "invalid_prompt"
    refused = probe.create_stream(20)
    assert await refused.wait_for_end() == build_done(0, "invalid_prompt")

    for liar in liars:
        rejection = await liar.wait_for_frame(Rejected)
        assert "suspended" in rejection.message and not rejection.is_permanent

    await cluster.add_worker(options=FAST_WORKER)
    assert await probe.create_stream(20).wait_for_end() == build_done(20)
    record = await run_json_command(cluster, "audit", "show", liars[0].worker_id)
    assert (record["state"], record["failed_receipts"]) == ("suspended", [refused.receipt])
    monkeypatch.setenv("NOBLEFLOW_WORKER_CREDENTIAL", sign_worker_credential(cluster.secrets, liars[0].worker_id))
    assert "\nSuspended: " in (await run_command("standing", "--router", cluster.worker_urls[0])).stdout
    assert (await run_json_command(cluster, "audit", "pardon", liars[0].worker_id, "--force"))["state"] == "probation"
    await liars[0].connect(cluster.routers[0])


async def test_refusal_that_an_auditor_cannot_check_is_not_held_against_a_worker(start_probe):
    """An honest worker's context can exceed the entry's, and a request can fail for another reason than its prompt."""
    probe = await start_probe(router_options=ROUTER_OPTIONS)
    accepting, refusing = workers = [await probe.add_scripted_worker(capabilities=(AUDITABLE,)) for _ in range(2)]
    accepting.prompt_token_count, refusing.refusal = MODEL.context_tokens, "invalid_request"
    stream = probe.create_stream(20)

    assert await stream.wait_for_end() == build_done(0, "invalid_prompt")

    await probe.wait_for_settlement(stream.receipt)
    audits = await probe.cluster.ledger_client.execute(GetWorkerAudits([worker.worker_id for worker in workers]))
    assert audits.audits == []


async def test_sampled_prompt_is_only_for_the_auditor_and_is_deleted_with_its_response(start_probe):
    probe = await start_probe(router_options=ROUTER_OPTIONS, worker_count=1, worker_options=FAST_WORKER)
    cluster, body = probe.cluster, {"model": MODEL.name, "input": "A secret.", "max_output_tokens": 60}
    deleted_id, unstored_id = [
        (await probe.send_request("POST", "/v1/responses", json=body | {"store": is_stored})).document["id"]
        for is_stored in (True, False)
    ]

    await wait_until(lambda: has_evidence(probe, deleted_id))
    await wait_until(lambda: has_evidence(probe, unstored_id))
    path = f"/admin/audits/streams/{deleted_id}"
    assert (await probe.send_request("GET", path)).status == 401
    continuation = await probe.send_request("POST", "/v1/responses", json=body | {"previous_response_id": unstored_id})
    assert continuation.status in (400, 404)

    assert (await probe.send_request("DELETE", f"/v1/responses/{deleted_id}")).status == 200

    for router in cluster.routers:
        assert (await probe.send_request("GET", path, token=cluster.admin_token, router=router)).status == 404
    await cluster.add_auditor()
    await wait_for_verdicts(probe)
    (audit,) = (await cluster.ledger_client.execute(GetWorkerAudits([cluster.workers[0].node_id]))).audits
    assert (audit.pass_count, audit.suspension_count) == (1, 0)


async def test_parameter_that_an_auditor_cannot_score_is_refused(start_probe):
    probe = await start_probe(router_options=ROUTER_OPTIONS, worker_count=1, worker_options=FAST_WORKER)
    body = {"model": MODEL.name, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 5}

    for penalty, expected_status in (0.09, 400), (0.1, 200):
        response = await probe.send_request("POST", "/v1/chat/completions", json=body | {"repetition_penalty": penalty})
        assert response.status == expected_status


async def test_ledger_without_the_log_refuses_an_audited_model_and_status_says_so(start_probe):
    probe = await start_probe(router_options=ROUTER_OPTIONS, ledger_options={"no_switch_to_log": True})
    await probe.add_scripted_worker(capabilities=(AUDITABLE,))

    response = await probe.send_request("POST", "/v1/responses", json={"model": MODEL.name, "input": "Hello"})

    assert response.status == 400 and "audits need the ledger's log" in response.document["error"]["message"]
    assert "need the ledger's log" in (await run_json_command(probe.cluster, "status", expected_code=4))["audit_error"]


async def has_evidence(probe, receipt):
    document = await probe.get_document(f"/admin/audits/streams/{receipt}", token=probe.cluster.admin_token)
    return msgspec.json.decode(msgspec.json.encode(document), type=StreamSummary).evidence


async def test_auditor_refuses_invalid_options(tmp_path):
    for arguments, message in [
        ([], "give --model-file"),
        (["--model-file", tmp_path], "must be NAME=PATH"),
        (["--simulate", "--shard-index", 1], "must be less than"),
    ]:
        assert message in (await run_command("auditor", *arguments, expected_code=2)).stderr


async def test_auditor_trusts_a_new_authority_for_routers_and_the_ledger(start_probe, tmp_path):
    probe = await start_probe(router_options=ROUTER_OPTIONS, tls=True, worker_count=1)
    (authority_directory := tmp_path / "old-authority").mkdir()
    cluster, ca_file = probe.cluster, create_certificates(authority_directory).ca_file
    auditor_start = asyncio.create_task(cluster.add_auditor({"tls_ca_file": str(ca_file)}))
    await wait_until(lambda: cluster.auditors and "audits wait" in cluster.auditors[0].read_log(), 30)

    with ca_file.open("a") as file:
        file.write((cluster.directory.tls_directory / "ca.pem").read_text())

    await auditor_start
    await wait_for_verdicts(probe, probe.create_stream(60))
