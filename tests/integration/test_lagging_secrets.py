"""A router whose secrets file lags in a rotation is reported, and neither admits nor stops the wrong callers."""

import shutil
from pathlib import Path

import aiohttp
import pytest

from nobleflow.localcluster import RouterNode
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.ledger import ListRevocations, ReceiptInfo
from tests.support.integration.commands import run_command
from tests.support.integration.operations import rotate_signing_secret, wait_for_totals
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory
from tests.support.waiting import wait_until


async def restart_with_secrets(probe: Probe, router: RouterNode, path: Path) -> None:
    router.command[router.command.index("--secrets-file") + 1] = str(path)
    await probe.cluster.restart(router)
    await wait_until(lambda: "router process started" in router.read_log())


async def wait_for_failed_checks(probe: Probe, *expected_checks: list[str]) -> None:
    async def has_failed_checks() -> bool:
        status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
        return tuple(router["failed_checks"] for router in status["routers"]) == expected_checks

    await wait_until(has_failed_checks, interval_seconds=0.2)


async def fetch_wallet_status(probe: Probe, router: RouterNode, api_key: str) -> int:
    async with probe.session.get(f"{router.url}/v1/wallet", headers={"Authorization": f"Bearer {api_key}"}) as response:
        return response.status


async def find_settled_receipt(probe: Probe, receipt: str) -> ReceiptInfo | None:
    (info,) = await probe.cluster.ledger_client.get_receipts([receipt])
    return info if info.state == "settled" else None


async def test_router_that_missed_a_rotation_takes_no_retired_key_and_stops_no_worker(
    probe: Probe, tmp_path: Path
) -> None:
    cluster, router, retired_key = probe.cluster, probe.cluster.routers[2], probe.wallet.api_key
    stale_file = Path(shutil.copy(cluster.secrets_file, tmp_path / "stale.json"))
    for step in ("add", "promote", "retire"):
        await rotate_signing_secret(probe, step)
    await restart_with_secrets(probe, router, stale_file)

    await wait_for_failed_checks(probe, [], [], ["signing_secret", "secrets_file"])
    for api_key in (retired_key, probe.wallet.api_key):
        assert await fetch_wallet_status(probe, router, api_key) == 503
    credential = sign_worker_credential(read_secrets(cluster.secrets_file), "worker")
    with pytest.raises(aiohttp.WSServerHandshakeError, match="503"):
        await probe.session.ws_connect(router.worker_url, headers={"Authorization": f"Bearer {credential}"})

    shutil.copy(cluster.secrets_file, stale_file)
    await wait_for_failed_checks(probe, [], [], [])
    assert await fetch_wallet_status(probe, router, probe.wallet.api_key) == 200


async def test_two_routers_that_missed_a_rotation_refuse_the_retired_secret(probe: Probe, tmp_path: Path) -> None:
    cluster, retired_key = probe.cluster, probe.wallet.api_key
    current, *stale_routers = cluster.routers
    stale_file = Path(shutil.copy(cluster.secrets_file, tmp_path / "stale.json"))
    for router in stale_routers:
        await restart_with_secrets(probe, router, stale_file)
    for step_count, step in enumerate(("add", "promote"), 1):
        await rotate_signing_secret(probe, step)
        await wait_until(lambda count=step_count: cluster.ledger_nodes[0].read_log().count("secrets reloaded") == count)
    await rotate_signing_secret(probe, "retire", "--permanent", "--data-dir", str(cluster.config.directory))

    await wait_for_failed_checks(probe, [], *[["signing_secret", "secrets_file"]] * 2)
    for router in stale_routers:
        assert await fetch_wallet_status(probe, router, retired_key) == 503
    assert await fetch_wallet_status(probe, current, probe.wallet.api_key) == 200

    shutil.copy(cluster.secrets_file, stale_file)
    await wait_for_failed_checks(probe, [], [], [])
    for router in cluster.routers:
        statuses = [await fetch_wallet_status(probe, router, key) for key in (retired_key, probe.wallet.api_key)]
        assert statuses == [401, 200]


async def test_retirement_that_the_ledger_lacks_is_repeated_on_a_promoted_copy(probe: Probe, tmp_path: Path) -> None:
    cluster, retired_key = probe.cluster, probe.wallet.api_key
    stale_file = Path(shutil.copy(cluster.secrets_file, tmp_path / "stale.json"))
    for router in cluster.routers[1:]:
        await restart_with_secrets(probe, router, stale_file)
    for step_count, step in enumerate(("add", "promote", "retire"), 1):
        promoted_file = shutil.copy(cluster.secrets_file, tmp_path / "promoted.json")
        await rotate_signing_secret(probe, step)
        await wait_until(lambda count=step_count: cluster.ledger_nodes[0].read_log().count("secrets reloaded") == count)
    assert (await cluster.ledger_client.execute(ListRevocations())).retired_secrets == []

    command = "secrets", "rotate", promoted_file, "--kind", "signing", "--step", "retire", "--permanent", "--force"
    await run_command(*command, "--data-dir", cluster.config.directory)

    await wait_for_failed_checks(probe, [], *[["signing_secret", "secrets_file"]] * 2)
    for router in cluster.routers[1:]:
        assert await fetch_wallet_status(probe, router, retired_key) == 503


async def test_rotation_of_a_copy_of_the_file_retires_nothing_in_the_ledger(probe: Probe, tmp_path: Path) -> None:
    cluster = probe.cluster
    path = Path(shutil.copy(cluster.secrets_file, tmp_path / "rehearsal.json"))
    command = "secrets", "rotate", path, "--kind", "signing", "--force", "--data-dir", cluster.config.directory
    for step in ("add", "promote"):
        await run_command(*command, "--step", step)

    result = await run_command(*command, "--step", "retire", "--permanent", expected_code=1)

    assert "copy the promoted file" in result.stderr and len(read_secrets(path).signing_secrets) == 2
    assert (await cluster.ledger_client.execute(ListRevocations())).last_sequence == 0


async def test_router_that_missed_promote_and_retire_is_reported_and_follows_both(probe: Probe, tmp_path: Path) -> None:
    cluster, router, old_key = probe.cluster, probe.cluster.routers[2], probe.wallet.api_key
    await rotate_signing_secret(probe, "add")
    await restart_with_secrets(probe, router, Path(shutil.copy(cluster.secrets_file, tmp_path / "stale.json")))
    await probe.add_scripted_worker(router)

    await rotate_signing_secret(probe, "promote")
    await wait_for_totals(probe, old_credential_worker_count=1)
    await wait_for_failed_checks(probe, [], [], ["secrets_file"])
    await run_command("status", "--data-dir", cluster.config.directory, expected_code=4)

    async def is_old_key_refused() -> bool:
        return await fetch_wallet_status(probe, router, old_key) == 401

    await rotate_signing_secret(probe, "retire")
    await wait_until(is_old_key_refused)
    assert await fetch_wallet_status(probe, router, probe.wallet.api_key) == 200


async def test_worker_of_a_router_that_missed_add_counts_as_old(probe: Probe, tmp_path: Path) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[2]
    await restart_with_secrets(probe, router, Path(shutil.copy(cluster.secrets_file, tmp_path / "stale.json")))
    await probe.add_scripted_worker(router)
    for step in ("add", "promote"):
        await rotate_signing_secret(probe, step)
    await wait_for_totals(probe, old_credential_worker_count=1)


async def test_worker_of_a_leaked_secret_earns_nothing_for_a_stream_that_its_retirement_cancels(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await rotate_signing_secret(probe, "add", "--leaked")
    await wait_until(lambda: all("secrets reloaded" in router.read_log() for router in probe.cluster.routers))
    for step in ("promote", "retire"):
        await rotate_signing_secret(probe, step)

    assert (await wait_until(lambda: find_settled_receipt(probe, stream.receipt))).charged > 0
    assert await probe.get_earnings(worker.worker_id) == [0]


async def test_worker_that_replaces_a_leaked_credential_during_an_answer_is_paid(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    await rotate_signing_secret(probe, "add", "--leaked")
    await wait_until(lambda: all("secrets reloaded" in router.read_log() for router in probe.cluster.routers))
    old_key = probe.wallet.api_key
    await rotate_signing_secret(probe, "promote")
    stream = await probe.start_stream(ENDLESS)
    await wait_until(lambda: (job := worker.jobs.get(stream.receipt)) and job.next_offset > 5)
    worker._credential = sign_worker_credential(read_secrets(probe.cluster.secrets_file), worker.worker_id)
    await worker.connect(probe.cluster.routers[1])
    await wait_until(lambda: worker.jobs[stream.receipt].is_attached)
    await rotate_signing_secret(probe, "retire")

    async def is_secret_retired() -> bool:
        return {await fetch_wallet_status(probe, router, old_key) for router in probe.cluster.routers} == {401}

    await wait_until(is_secret_retired)
    await probe.cancel_stream(stream)

    assert (await wait_until(lambda: find_settled_receipt(probe, stream.receipt))).charged > 0
    assert await probe.get_earnings(worker.worker_id) > [0]
    for assignment in (await probe.inspect_stream(stream.receipt))["assignments"]:
        assert assignment.keys() == {"epoch", "worker_id", "start_offset", "cause", "assigned_at"}


@pytest.mark.parametrize("is_renewed", [False, True])
async def test_stream_that_a_retirement_cancels_pays_only_a_worker_that_renewed(
    start_probe: ProbeFactory, is_renewed: bool
) -> None:
    probe = await start_probe(worker_count=int(is_renewed))
    worker_id = probe.cluster.workers[0].node_id if is_renewed else (await probe.add_scripted_worker()).worker_id
    stream = await probe.start_stream(ENDLESS)
    await rotate_signing_secret(probe, "add")
    await wait_until(lambda: all("secrets reloaded" in router.read_log() for router in probe.cluster.routers))
    await rotate_signing_secret(probe, "promote")
    await wait_until(lambda: all(router.read_log().count("secrets reloaded") == 2 for router in probe.cluster.routers))
    await wait_for_totals(probe, worker_count=1, old_credential_worker_count=int(not is_renewed))
    await rotate_signing_secret(probe, "retire")

    charged = (await probe.wait_for_settlement(stream.receipt))["charged"]
    assert charged > 0
    assert await probe.get_earnings(worker_id) == [charged if is_renewed else 0]


async def test_leak_that_is_first_reported_at_retire_is_refused(tmp_path: Path) -> None:
    path = tmp_path / "secrets.json"
    await run_command("secrets", "generate", path)
    command = "secrets", "rotate", path, "--kind", "signing", "--force", "--no-permanent", "--step"
    for step in ("add", "promote"):
        await run_command(*command, step)
    await run_command(*command, "retire", "--leaked", expected_code=2)
    await run_command(*command, "retire")
    for step in ("add", "promote", "retire"):
        await run_command(*command, step, "--leaked")


async def test_unread_stream_pays_a_worker_that_renewed_after_its_job_was_stopped(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await stream.disconnect()
    await wait_until(lambda: stream.receipt not in worker.jobs, 60)
    await rotate_signing_secret(probe, "add")
    await wait_until(lambda: all("secrets reloaded" in router.read_log() for router in probe.cluster.routers))
    await rotate_signing_secret(probe, "promote")
    worker._credential = sign_worker_credential(read_secrets(probe.cluster.secrets_file), worker.worker_id)
    await worker.connect(probe.cluster.routers[1])
    await rotate_signing_secret(probe, "retire")

    charged = (await wait_until(lambda: find_settled_receipt(probe, stream.receipt))).charged
    assert await probe.get_earnings(worker.worker_id) == [charged] != [0]


async def test_unread_stream_does_not_pay_a_worker_that_kept_its_retired_credential(probe: Probe) -> None:
    worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    await stream.disconnect()
    await wait_until(lambda: stream.receipt not in worker.jobs, 60)
    for step in ("add", "promote", "retire"):
        await rotate_signing_secret(probe, step)

    assert (await wait_until(lambda: find_settled_receipt(probe, stream.receipt))).charged > 0
    assert await probe.get_earnings(worker.worker_id) == [0]
