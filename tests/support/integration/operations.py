"""Steps that the tests of operators' procedures and routers' faults share."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from nobleflow.localcluster import RouterNode
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import sign_api_key
from tests.support.integration.commands import run_command
from tests.support.integration.probe import Document, Probe, Response, Stream
from tests.support.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"


async def send_request(probe: Probe, method: str, path: str, body: Document | None = None, **options) -> Response:
    token = probe.cluster.secrets.management_tokens[0]
    return await probe.send_request(method, f"/management/v1{path}", token=token, json=body, **options)


async def call_api(probe: Probe, method: str, path: str, body: Document | None = None, **options) -> Document:
    response = await send_request(probe, method, path, body, **options)
    assert response.status == 200, response
    return response.document


async def rotate_signing_secret(probe: Probe, step: str, *options: str) -> None:
    """Without `options`, `retire` changes only the file, from which the routers must then learn of it."""
    secrets_file = probe.cluster.secrets_file
    options = options or (("--no-permanent",) if step == "retire" else ())
    await run_command("secrets", "rotate", secrets_file, "--kind", "signing", "--step", step, "--force", *options)
    probe.wallet = probe.wallet._replace(
        api_key=sign_api_key(read_secrets(secrets_file), probe.wallet.wallet_id, "key")
    )


async def wait_for_totals(probe: Probe, **expected_totals: object) -> None:
    async def has_totals() -> bool:
        totals = (await probe.get_document("/admin/status", token=probe.cluster.admin_token))["totals"]
        return expected_totals.items() <= totals.items()

    await wait_until(has_totals, interval_seconds=0.2)


async def list_replicas(probe: Probe, stream: Stream) -> list[RouterNode]:
    return [probe.cluster.get_node(key) for key in (await probe.inspect_stream(stream.receipt))["replica_router_ids"]]


async def wait_for_copies(probe: Probe, *streams: Stream) -> None:
    async def has_three_copies() -> bool:
        paths = [f"/admin/segments/{stream.receipt}" for stream in streams]
        reports = [await probe.get_document(path, token=probe.cluster.admin_token) for path in paths]
        return all(sum(item["phase"] in ("active", "closed") for item in report["members"]) == 3 for report in reports)

    await wait_until(has_three_copies, interval_seconds=0.2)


@contextlib.contextmanager
def break_disk(router: RouterNode, fault: str) -> Iterator[None]:
    """Shut down or freeze the router's own file system. Only a frozen one works again afterwards."""
    if fault == "failing":
        router.disk.cut_power()
        yield
        return
    assert router.disk.root_directory.is_mount()
    subprocess.run(["fsfreeze", "--freeze", router.disk.root_directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", router.disk.root_directory], check=True)


def list_events(worker, name):
    events = [json.loads(line) for line in worker.read_log().splitlines() if line.endswith("}")]
    return [event for event in events if event["event"] == name]
