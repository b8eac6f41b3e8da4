"""The operator's commands and routes, on running clusters."""

import signal
import zlib

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from nobleflow.localcluster import RouterNode
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import sign_api_key, sign_worker_credential
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import RevokeSegment
from nobleflow.protocol.worker import SPARE_FRAME
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream, build_done
from tests.support.waiting import wait_until


async def get_router_states(probe: Probe) -> dict[str, str]:
    status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
    return {router["router_id"]: router["state"] for router in status["routers"]}


async def wait_for_router_states(probe: Probe, expected_states: dict[str, str]) -> None:
    async def has_expected_states() -> bool:
        return await get_router_states(probe) == expected_states

    await wait_until(has_expected_states)


async def wait_for_status_code(probe: Probe, router: RouterNode, path: str, token: str, expected_code: int) -> None:
    async def has_expected_code() -> bool:
        return (await probe.send_request("GET", path, token=token, router=router)).status == expected_code

    await wait_until(has_expected_code)


async def test_any_process_reports_for_its_whole_router_and_cluster(start_probe: ProbeFactory) -> None:
    probe = await start_probe(processes_per_router=3, worker_count=2)
    streams = [probe.create_stream(5) for _ in range(6)]
    await probe.verify_streams(*streams)

    metrics_token = (await run_command("secrets", "metrics-token", probe.cluster.secrets_file)).stdout.strip()
    assert (await probe.send_request("GET", "/metrics")).status == 401
    assert (await probe.send_request("GET", "/admin/status", token=metrics_token)).status == 401
    headers = {"Authorization": f"Bearer {metrics_token}"}
    token_count = 0.0
    for router in probe.cluster.routers:
        async with probe.session.get(f"{router.url}/metrics", headers=headers) as response:
            samples = [
                item for family in text_string_to_metric_families(await response.text()) for item in family.samples
            ]
        up_values = {item.labels["process"]: item.value for item in samples if item.name == "nobleflow_process_up"}
        assert up_values == {"0": 1, "1": 1, "2": 1}
        token_count += sum(item.value for item in samples if item.name == "nobleflow_stream_tokens_total")
    assert token_count == 30

    status = await run_json_command(probe.cluster, "status")
    assert [(router["state"], router["alive_process_count"]) for router in status["routers"]] == [("serving", 3)] * 3
    assert (status["totals"]["delivered_token_count"], status["stall_seconds"]["count"]) == (30, 6)


async def test_spare_connection_is_not_counted_as_a_worker(probe: Probe) -> None:
    worker = await probe.add_scripted_worker(probe.cluster.routers[0])
    headers = {"Authorization": f"Bearer {sign_worker_credential(probe.cluster.secrets, worker.worker_id)}"}

    async with probe.session.ws_connect(probe.cluster.routers[1].worker_url, headers=headers) as spare:

        async def has_one_worker() -> bool:
            await spare.send_bytes(SPARE_FRAME)
            status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
            return [router["worker_count"] for router in status["routers"]] == [1, 0, 0]

        await wait_until(has_one_worker)


async def test_status_exit_code_and_readiness_follow_the_quorum_but_health_does_not(probe: Probe) -> None:
    cluster = probe.cluster
    options = ["--data-dir", cluster.config.directory]
    assert "router-2" in (await run_command("status", *options)).stdout
    await run_command("status", *options, "--admin-token", "wrong", expected_code=2)

    await cluster.kill(cluster.routers[1:])
    await wait_for_router_states(probe, {"router-0": "unready", "router-1": "down", "router-2": "down"})
    await run_command("status", *options, expected_code=4)
    async with probe.session.get(f"{cluster.routers[0].url}/readyz") as response:
        assert response.status == 503 and "quorum" in (await response.json())["failed_checks"]
    async with probe.session.get(f"{cluster.routers[0].url}/healthz") as response:
        assert response.status == 200

    await cluster.kill(cluster.routers[:1])
    await run_command("status", *options, expected_code=3)


async def test_admin_routes_refuse_an_api_key(probe: Probe) -> None:
    segment_path = f"/admin/segments/{'0' * 54}"
    for method, path in [
        ("GET", "/admin/status"),
        ("POST", "/admin/routers/router-0/drain"),
        ("GET", segment_path),
        ("POST", f"{segment_path}/force-close"),
    ]:
        assert (await probe.send_request(method, path)).get_error() == (401, "unauthorized")
    for segment in ("z" * 54, "nf_short"):
        response = await probe.send_request("GET", f"/admin/segments/{segment}", token=probe.cluster.admin_token)
        assert response.get_error() == (400, "invalid")


async def test_rolling_restart_by_drain_keeps_every_stream_and_epoch(start_probe: ProbeFactory) -> None:
    probe = await start_probe(processes_per_router=2, worker_count=3)
    cluster = probe.cluster
    streams = [await probe.start_stream(ENDLESS, router=router) for router in cluster.routers]
    for router in cluster.routers:
        if router is cluster.routers[0]:
            result = await run_json_command(cluster, "drain", router.node_id, "--force")
            assert result == {"router_id": router.node_id, "state": "down"}
        else:
            router.send_signal(signal.SIGTERM)
        assert await router.wait_for_exit() == 0
        for stream in streams:
            await stream.wait_for_new_tokens()
        await cluster.restart(router)
        await cluster.wait_until_ready(cluster.routers)
    for stream in streams:
        assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
        assert len(await probe.list_assignments(stream)) == 1
    await probe.verify_streams(*streams)


async def test_drain_asks_for_confirmation(probe: Probe) -> None:
    options = ["--data-dir", probe.cluster.config.directory]
    await run_command("drain", "router-1", *options, stdin="n\n", expected_code=1)
    await run_command("drain", "--force", *options, expected_code=2)
    assert "not a live router" in (await run_command("drain", "router-9", "--force", *options, expected_code=1)).stderr
    assert set((await get_router_states(probe)).values()) == {"serving"}


async def test_router_is_added_and_another_removed_without_restarting_the_rest(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2, router_options={"member_retention_seconds": 5})
    cluster = probe.cluster
    early_stream = await probe.start_stream(ENDLESS)
    new_router = await cluster.add_router()
    await run_json_command(cluster, "drain", "router-0", "--force")
    await wait_for_router_states(probe, dict.fromkeys(["router-1", "router-2", "router-3"], "serving"))

    late_stream = await probe.start_stream(30, router=new_router)
    replica_ids = (await probe.inspect_stream(late_stream.receipt))["replica_router_ids"]
    assert sorted(replica_ids) == ["router-1", "router-2", "router-3"]
    await probe.cancel_stream(early_stream)
    await probe.verify_streams(early_stream, late_stream)


async def test_two_restarted_routers_serve_while_the_third_stays_down(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    cluster = probe.cluster
    members_file = cluster.routers[0].data_directory / "process-0/members.json"
    await wait_until(lambda: members_file.exists() and "router-2" in members_file.read_text())
    await cluster.kill(cluster.routers)
    await cluster.restart(cluster.routers[0])
    await cluster.restart(cluster.routers[1], disk="empty")
    await cluster.wait_until_ready()
    await probe.add_scripted_worker()
    await probe.verify_streams(probe.create_stream(10))


async def test_receipt_show_tells_the_history_and_survives_without_routers(probe: Probe) -> None:
    first_worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    second_worker = await probe.add_scripted_worker()
    await first_worker.close()
    await wait_until(lambda: stream.token_ids[-1] == second_worker.build_token_ids(0, len(stream.token_ids))[-1])
    await probe.cancel_stream(stream)
    await probe.wait_for_settlement(stream.receipt)

    record = await run_json_command(probe.cluster, "receipt", "show", stream.receipt)
    assert (record["charged"], record["paid_worker_id"]) == (len(stream.token_ids), second_worker.worker_id)
    worker_ids = [assignment["worker_id"] for assignment in record["stream"]["assignments"]]
    assert worker_ids == [first_worker.worker_id, second_worker.worker_id]
    text = (await run_command("receipt", "show", stream.receipt, "--data-dir", probe.cluster.config.directory)).stdout
    assert "done (cancelled)" in text and first_worker.worker_id in text

    await probe.cluster.kill(probe.cluster.routers)
    record = await run_json_command(probe.cluster, "receipt", "show", stream.receipt)
    assert (record["charged"], record["stream"]) == (len(stream.token_ids), None)


@pytest.mark.parametrize("is_survivor_restarted", [False, True])
async def test_force_close_settles_what_the_last_copy_holds(probe: Probe, is_survivor_restarted: bool) -> None:
    cluster = probe.cluster
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 20
    stream = probe.create_stream(ENDLESS)
    await wait_until(lambda: len(stream.token_ids) == 20)
    options = ["--force", "--data-dir", cluster.config.directory]
    await cluster.kill(cluster.routers[1:])
    if is_survivor_restarted:
        await cluster.restart(cluster.routers[0])
    await wait_for_router_states(probe, {"router-0": "unready", "router-1": "down", "router-2": "down"})

    report = await run_json_command(cluster, "segment", "show", stream.receipt)
    assert [member["has_log"] for member in report["members"]] == [True, False, False]
    assert "closing" in (await run_command("segment", "force-close", report["segment_id"], *options)).stdout
    assert await stream.wait_for_end() == {"event": "interrupted", "reason": "journal_lost", "token_count": 20}
    await probe.verify_streams(stream)


async def test_force_close_succeeds_before_the_leader_notices_that_its_followers_are_dead(probe: Probe) -> None:
    cluster = probe.cluster
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    leader = await probe.find_leader(stream)

    await cluster.kill([router for router in cluster.routers if router is not leader])
    follower_ids = ",".join(router.node_id for router in cluster.routers if router is not leader)
    path = f"/admin/segments/{stream.receipt}/force-close?powered_off={follower_ids}"
    timeout = aiohttp.ClientTimeout(total=30)
    response = await probe.send_request("POST", path, token=cluster.admin_token, router=leader, timeout=timeout)

    assert response.document.get("outcome") == "closing", response


async def revoke_segment(probe: Probe, stream: Stream) -> None:
    """Return once the first router has the revocation."""
    cluster = probe.cluster
    segment_id = parse_receipt(stream.receipt).segment_id
    await cluster.ledger_client.execute(RevokeSegment(segment_id))
    path = cluster.routers[0].data_directory / "process-0" / "revocations"
    await wait_until(lambda: path.exists() and segment_id.hex().encode() in zlib.decompress(path.read_bytes()))


async def test_repeated_force_close_succeeds_in_every_later_state(probe: Probe) -> None:
    cluster = probe.cluster
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)

    async def force_close() -> str:
        return (await run_json_command(cluster, "segment", "force-close", stream.receipt, "--force"))["outcome"]

    async def has_member(field: str, value: object) -> bool:
        report = await probe.get_document(f"/admin/segments/{stream.receipt}", token=cluster.admin_token)
        return any(member[field] == value for member in report["members"])

    # The ledger fails after the command's first step. The forced leader cannot settle, so the segment stays open.
    await cluster.kill(cluster.routers[1:])
    await revoke_segment(probe, stream)
    await cluster.kill(cluster.ledger_nodes)
    await wait_for_router_states(probe, {"router-0": "unready", "router-1": "down", "router-2": "down"})
    assert await force_close() == "closing"
    await wait_until(lambda: has_member("is_leader", True))
    assert await force_close() == "closing"
    await cluster.restart(cluster.routers[0])
    await wait_for_router_states(probe, {"router-0": "unready", "router-1": "down", "router-2": "down"})
    assert await force_close() == "closing"
    await cluster.restart(cluster.ledger_nodes[0])
    await wait_until(lambda: has_member("phase", "closed"))
    assert await force_close() == "already_closed"
    assert (await stream.wait_for_end())["reason"] == "journal_lost"
    await probe.verify_streams(stream)


async def test_force_close_refuses_a_segment_with_a_quorum(probe: Probe) -> None:
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    options = ["--force", "--data-dir", probe.cluster.config.directory]
    result = await run_command("segment", "force-close", stream.receipt, *options, expected_code=2)
    assert "has a quorum" in result.stderr
    await stream.wait_for_new_tokens()


async def test_force_close_without_any_copy_releases_the_reservations(probe: Probe) -> None:
    cluster = probe.cluster
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await stream.disconnect()
    await cluster.kill(cluster.routers)
    for router in cluster.routers:
        await cluster.restart(router, disk="empty")
    await cluster.wait_until_ready()

    result = await run_json_command(cluster, "segment", "force-close", stream.receipt, "--force")
    assert (result["outcome"], result["released_reservation_count"]) == ("released", 1)
    await probe.verify_balance(charged_count=0)


async def test_secrets_rotate_under_a_running_stream(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1)
    cluster, old_admin_token = probe.cluster, probe.cluster.admin_token
    stream = await probe.start_stream(ENDLESS)
    rotate = ["secrets", "rotate", cluster.secrets_file, "--force"]
    await run_command(*rotate, "--kind", "cluster", "--step", "retire", expected_code=2)
    for step in ("add", "promote"):
        for kind in ("cluster", "signing", "admin"):
            await run_command(*rotate, "--kind", kind, "--step", step)
    await run_command(*rotate, "--kind", "signing", "--step", "promote", expected_code=2)
    for kind in ("cluster", "admin"):
        await run_command(*rotate, "--kind", kind, "--step", "retire")

    secrets = read_secrets(cluster.secrets_file)
    new_api_key = sign_api_key(secrets, probe.wallet.wallet_id, "default")
    assert new_api_key != probe.wallet.api_key
    for router in cluster.routers:
        await wait_for_status_code(probe, router, "/admin/status", old_admin_token, 401)
        await wait_for_status_code(probe, router, "/admin/status", secrets.admin_tokens[0], 200)
        await wait_for_status_code(probe, router, "/v1/wallet", new_api_key, 200)

    # The restarted router knows only the new cluster secret, and the request carries the old API key.
    await cluster.restart(cluster.routers[2])
    await cluster.wait_until_ready(cluster.routers)
    assert await probe.create_stream(5, router=cluster.routers[2]).wait_for_end() == build_done(5)
    await stream.wait_for_new_tokens()

    await run_command(*rotate, "--kind", "signing", "--step", "retire", "--data-dir", cluster.config.directory)
    await wait_for_status_code(probe, cluster.routers[0], "/v1/wallet", probe.wallet.api_key, 401)
