"""OpenAI clients outlive their router: unmodified ones a planned restart, and those with our transport any fault."""

import asyncio
import json
import signal

import pytest

from nobleflow.protocol.ledger import ListReceipts
from tests.support.integration.applications import Applications
from tests.support.integration.openai_clients import read_journal_text
from tests.support.integration.probe import Probe, ProbeFactory

TOKEN_COUNT = 200
"""The simulated model writes no shorter answer."""
CLUSTER_FIELDS = {"worker_count": 3, "worker_options": {"slots": 12, "decode_tokens_per_second": 30}}


async def start_applications(probe: Probe, *, resumes: bool) -> Applications:
    cluster = probe.cluster
    ca_file = json.loads(cluster.cluster_file.read_text())["tls_ca_file"]
    applications = Applications(
        cluster.router_urls, probe.wallet.api_key, cluster.model, TOKEN_COUNT, resumes=resumes, ca_file=ca_file
    )
    await applications.wait_until_streaming()
    return applications


async def verify_texts_and_charges(probe: Probe, texts: list[str]) -> None:
    await probe.verify_balance(TOKEN_COUNT * len(texts))
    page = await probe.cluster.ledger_client.execute(ListReceipts(probe.wallet.wallet_id))
    journal_texts = await asyncio.gather(*(read_journal_text(probe, item.receipt) for item in page.receipts))
    assert sorted(texts) == sorted(journal_texts)


@pytest.mark.parametrize(
    ("fault", "tls"), [*((fault, False) for fault in ("kill", "pause", "peers", "all", "drain")), ("pause", True)]
)
async def test_answers_through_the_transport_are_unbroken_and_billed_once(
    start_probe: ProbeFactory, fault: str, tls: bool
) -> None:
    probe = await start_probe(network_faults=fault in ("peers", "all"), tls=tls, **CLUSTER_FIELDS)
    router = probe.cluster.routers[0]
    applications = await start_applications(probe, resumes=True)
    if fault == "kill":
        await probe.cluster.kill([router])
    elif fault == "pause":
        router.pause()
    elif fault == "drain":
        router.send_signal(signal.SIGTERM)
    else:
        partition = await probe.cluster.partition([router], fault)
    texts = await applications.wait_for_texts()
    if fault == "pause":
        router.resume()
    elif fault in ("peers", "all"):
        await partition.heal()
    await verify_texts_and_charges(probe, texts)


async def test_drain_outlasts_its_timeout_for_the_answers_of_unmodified_clients(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"drain_timeout_seconds": 5}, **CLUSTER_FIELDS)
    router = probe.cluster.routers[0]
    applications = await start_applications(probe, resumes=False)
    router.send_signal(signal.SIGTERM)
    await verify_texts_and_charges(probe, await applications.wait_for_texts())
    assert await router.wait_for_exit() == 0
