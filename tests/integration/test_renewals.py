"""Secrets and certificates change while the cluster runs, as docs/runbook.md describes, and the fleet stays."""

import os
import re
import shutil
import signal
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.ledger_load import TIMEOUT_SECONDS, wait_until_fully_replicated
from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.network.certificates import fetch_expiry_time, read_expiry_time
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.credentials import sign_worker_credential, verify_worker_credential
from tests.support.integration.commands import run_json_command
from tests.support.integration.ledger_scenarios import start_ledger
from tests.support.integration.operations import list_events, rotate_signing_secret, wait_for_totals
from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until


def get_path_option(node, name: str) -> Path:
    arguments = [part for argument in node.command for part in argument.split("=", 1)]
    return Path(arguments[arguments.index(name) + 1])


async def test_workers_renew_their_credentials_during_an_answer_and_keep_them(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    await rotate_signing_secret(probe, "add")
    await wait_until(lambda: all("secrets reloaded" in router.read_log() for router in cluster.routers))
    await rotate_signing_secret(probe, "promote")
    await wait_until(lambda: all(list_events(worker, "credential_changed") for worker in cluster.workers))
    await wait_for_totals(probe, worker_count=3, old_credential_worker_count=0)
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    assert "lost" not in [entry["cause"] for entry in (await probe.inspect_stream(stream.receipt))["assignments"]]

    await rotate_signing_secret(probe, "retire")
    await wait_until(lambda: all(router.read_log().count("secrets reloaded") == 3 for router in cluster.routers))
    await cluster.restart(cluster.routers[0])
    await cluster.wait_until_ready()
    await wait_for_totals(probe, worker_count=3)
    await probe.verify_streams(stream, probe.create_stream(5))
    for worker in cluster.workers:
        credential = get_path_option(worker, "--credential-file").read_text().strip()
        assert verify_worker_credential(read_secrets(cluster.secrets_file), credential).worker_id == worker.node_id


async def test_leaked_secret_renews_nothing_and_only_a_replaced_file_stays(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    cluster = probe.cluster
    volunteer, stranger = cluster.workers
    await rotate_signing_secret(probe, "add", "--leaked")
    await rotate_signing_secret(probe, "promote")
    await wait_for_totals(probe, old_credential_worker_count=2)

    credential = sign_worker_credential(read_secrets(cluster.secrets_file), volunteer.node_id)
    get_path_option(volunteer, "--credential-file").write_text(credential[:-1])
    await wait_until(lambda: list_events(volunteer, "credential_refused"))
    await wait_for_totals(probe, old_credential_worker_count=2)
    get_path_option(volunteer, "--credential-file").write_text(credential + "\r\n", encoding="utf-16")
    await wait_for_totals(probe, worker_count=2, old_credential_worker_count=1)
    workers = await run_json_command(cluster, "volunteer", "list", "--old-credentials")
    assert [worker["worker_id"] for worker in workers] == [stranger.node_id]

    await rotate_signing_secret(probe, "retire")
    assert await stranger.wait_for_exit() == 1
    await probe.verify_streams(probe.create_stream(5))
    assert (await run_json_command(cluster, "status"))["totals"]["worker_count"] == 1
    volunteer.send_signal(signal.SIGTERM)
    await wait_for_totals(probe, has_lost_all_workers=True)
    await run_json_command(cluster, "status", expected_code=4)


async def set_ledger_ca_file(cluster) -> None:
    """Restart the ledger with the variable that the shipped unit sets."""
    [ledger] = cluster.ledger_nodes
    unit = (Path(__file__).parents[2] / "deploy/nobleflow-ledger.service").read_text()
    [variable] = re.findall(r"^Environment=(\w+)=/etc/nobleflow/ca.pem$", unit, re.MULTILINE)
    ledger.command = ["env", f"{variable}={get_path_option(cluster.routers[0], '--tls-ca-file')}", *ledger.command]
    await cluster.restart(ledger)
    await cluster.wait_until_ready()


async def test_certificates_of_a_new_authority_need_no_restart(start_probe: ProbeFactory, tmp_path: Path) -> None:
    probe = await start_probe(tls=True, worker_count=1)
    cluster = probe.cluster
    await set_ledger_ca_file(cluster)
    stream = await probe.start_stream(ENDLESS)
    authority = CertificateAuthority(tmp_path / "new")
    with get_path_option(cluster.routers[0], "--tls-ca-file").open("a") as ca_file:
        ca_file.write(authority.ca_file.read_text())
    cluster.tls_context.load_verify_locations(authority.ca_file)
    certificates = authority.issue_certificate("node", "IP:127.0.0.1")
    nodes = [*cluster.routers, *cluster.ledger_nodes]
    for node in nodes:
        shutil.copy(certificates.cert_file, get_path_option(node, "--tls-cert-file"))
    await wait_until(lambda: all("certificates not reloaded" in node.read_log() for node in nodes))
    await probe.get_document("/v1/wallet")
    for node in nodes:
        shutil.copy(certificates.key_file, get_path_option(node, "--tls-key-file"))

    expiry_time, context = (
        read_expiry_time(certificates.cert_file),
        ssl.create_default_context(cafile=authority.ca_file),
    )
    addresses = [node.address for node in nodes] + [
        urlsplit(url).netloc for url in cluster.router_urls + cluster.worker_urls
    ]

    async def is_renewed() -> bool:
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        async with probe.session.get(f"{cluster.router_urls[0]}/metrics", headers=headers) as response:
            lines = [line for line in (await response.text()).splitlines() if line.startswith("nobleflow_certificate")]
        served_times = {await fetch_expiry_time(address, context) for address in addresses}
        return served_times == {expiry_time} and [float(line.split()[-1]) for line in lines] == [expiry_time] * 2

    await wait_until(is_renewed, interval_seconds=0.5)
    # The routers' next links to the ledger need the new authority.
    await cluster.restart(cluster.ledger_nodes[0])
    await probe.cancel_stream(stream)
    assert stream.failures == []
    await probe.verify_streams(stream)


async def test_ledger_service_refuses_a_renewal_of_an_unknown_authority(
    start_probe: ProbeFactory, tmp_path: Path
) -> None:
    cluster = (await start_probe(tls=True, worker_count=1)).cluster
    [ledger] = cluster.ledger_nodes
    await set_ledger_ca_file(cluster)
    await cluster.wait_until_ready()
    cert_file = get_path_option(ledger, "--tls-cert-file")
    expiry_time = read_expiry_time(cert_file)

    certificates = CertificateAuthority(tmp_path / "unknown").issue_certificate("node", "IP:127.0.0.1")
    shutil.copy(certificates.cert_file, cert_file)
    shutil.copy(certificates.key_file, get_path_option(ledger, "--tls-key-file"))

    await wait_until(lambda: "is not trusted" in ledger.read_log())
    assert await fetch_expiry_time(ledger.address, cluster.tls_context) == expiry_time


async def test_ledger_node_keeps_its_certificate_when_it_restarts_its_servers(start_cluster, tmp_path: Path) -> None:
    cluster, (*_, node) = await start_ledger(start_cluster, tls=True)
    cert_file = get_path_option(node, "--tls-cert-file")
    expiry_time = read_expiry_time(cert_file)
    certificates = CertificateAuthority(tmp_path / "unknown").issue_certificate("node", "IP:127.0.0.1")
    shutil.copy(certificates.cert_file, cert_file)
    shutil.copy(certificates.key_file, get_path_option(node, "--tls-key-file"))
    await wait_until(lambda: "certificates not reloaded" in node.read_log())
    start_count = node.read_log().count("ledger service listening")

    os.kill(int((node.data_directory / "servers/postgres/postmaster.pid").read_text().split()[0]), signal.SIGKILL)

    await wait_until(lambda: node.read_log().count("ledger service listening") > start_count, TIMEOUT_SECONDS)
    await wait_until_fully_replicated(cluster)
    assert await fetch_expiry_time(node.address, cluster.tls_context) == expiry_time
    assert [item.process for item in node.pop_unplanned_exits()] == ["postgres"]
