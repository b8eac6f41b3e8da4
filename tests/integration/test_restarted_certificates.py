"""A process that its supervisor restarts serves the certificate that was in use, and not one that was refused."""

from urllib.parse import urlsplit

import psutil
import pytest

from nobleflow.network.certificates import fetch_expiry_time, read_expiry_time
from nobleflow.network.tls import create_client_context
from tests.support.certificates import create_certificates
from tests.support.unit.routers import renew_certificate
from tests.support.waiting import wait_until


@pytest.mark.parametrize("listener", ["public", "peer", "ledger"])
async def test_restarted_process_keeps_the_last_accepted_certificate(start_cluster, tmp_path, listener):
    files = create_certificates(tmp_path / "current", "DNS:localhost")
    context = create_client_context(files.ca_file)
    context.check_hostname = False
    cluster = await start_cluster(ledger="postgres" if listener == "ledger" else "sqlite")
    node = cluster.ledger_nodes[0] if listener == "ledger" else cluster.routers[0]
    address = urlsplit(node.url).netloc if listener == "public" else getattr(node, "peer_address", node.address)
    prefix = "--public-tls" if listener == "public" else "--tls"
    node.command += [f"{prefix}-cert-file={files.cert_file}", f"{prefix}-key-file={files.key_file}"]
    if listener == "peer":
        node.command += [f"--tls-ca-file={files.ca_file}", "--advertise-host=localhost"]
    await cluster.restart(node)
    await wait_until(lambda: fetch_expiry_time(address, context), 60, 0.2)

    async def is_file_served():
        return await fetch_expiry_time(address, context) == read_expiry_time(files.cert_file)

    async def is_listening():
        return await fetch_expiry_time(address, context) is not None

    renew_certificate(files, days=(-1, 60), name="localhost")
    await wait_until(is_file_served, interval_seconds=0.2)
    accepted_expiry_time = read_expiry_time(files.cert_file)
    renew_certificate(files, days=(-30, -1), name="localhost")
    await wait_until(lambda: "is valid only from" in node.read_log())
    children = psutil.Process(node.pid).children(recursive=True)
    next(child for child in children if listener != "ledger" or "serve" in child.cmdline()).kill()
    await wait_until(node.pop_unplanned_exits)
    await wait_until(is_listening, interval_seconds=0.2)

    assert await fetch_expiry_time(address, context) == accepted_expiry_time
    renew_certificate(files, days=(-1, 90), name="localhost")
    await wait_until(is_file_served, interval_seconds=0.2)
