"""The web page in Chromium, on a real cluster with the control endpoint of `nobleflow dev`."""

import asyncio
import itertools
import json
from typing import Any
from urllib.parse import urlencode

import pytest

from nobleflow.client import AsyncClient
from nobleflow.localcluster import LocalCluster, Wallet
from nobleflow.localcluster.control import serve_control
from nobleflow.protocol.credentials import sign_api_key
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import SetKeyLimits
from tests.conftest import ClusterFactory
from tests.support.javascript import run_script

pytestmark = pytest.mark.usefixtures("isolated_network")

BALANCE = 100_000


async def run_page(cluster: LocalCluster, scenario: str, *, api_key: str | None = None, **parameters: Any) -> Any:
    """Open the link that `nobleflow dev` prints, unless `parameters` has a `url`."""
    async with serve_control(cluster) as control_url:
        settings = {
            "api_key": api_key or cluster.api_key,
            "admin_token": cluster.admin_token,
            "control_url": control_url,
        }
        parameters.setdefault("url", f"{cluster.router_urls[0]}/#{urlencode(settings)}")
        router_ids, ledger_id = [router.node_id for router in cluster.routers], cluster.ledger_nodes[0].node_id
        [result] = await run_script(
            "browser.js", scenario=scenario, router_ids=router_ids, ledger_id=ledger_id, **settings, **parameters
        )
    return result


async def assert_turns_match_cluster(cluster: LocalCluster, turns: list[dict[str, str]], wallet: Wallet) -> None:
    """The page shows the journal's text and the ledger's charges, and the wallet has paid for nothing else."""
    async with AsyncClient(cluster.router_urls[1:], wallet.api_key) as client:
        charged_total = 0
        for turn in turns:
            assert turn["text"] == await client.resume_stream(turn["receipt"]).read_text()
            charged = (await client.get_receipt(turn["receipt"])).charged
            assert turn["charge"].startswith(f"Charged {charged} credits")
            charged_total += charged
        async with asyncio.timeout(30):  # A withdrawn request is settled and refunded after its confirmation.
            while (account := await client.get_wallet()).reserved or account.balance < BALANCE - charged_total:
                await asyncio.sleep(0.1)
    assert (account.balance, account.reserved) == (BALANCE - charged_total, 0)


@pytest.fixture
async def wallet(cluster: LocalCluster) -> Wallet:
    return await cluster.create_wallet(BALANCE)


async def test_page_attributes_each_part_to_its_worker_through_faults(cluster: LocalCluster) -> None:
    page = await run_page(cluster, "faults", buttons=["Pause worker", "Kill router"], tokens_between_faults=10)
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        texts = [text async for tokens in client.resume_stream(page["receipt"]) for text in tokens.texts]
        assignments = await client.get_assignments(page["receipt"])
    boundaries = [assignment.start_offset for assignment in assignments] + [len(texts)]
    assert page["parts"] == ["".join(texts[start:end]) for start, end in itertools.pairwise(boundaries)]
    assert page["worker_ids"] == [assignment.worker_id for assignment in assignments]
    assert len(assignments) >= 2
    assert page["router_change_count"] >= 1
    assert page["charge"] == "Charged 400 credits of 400 reserved"


async def test_conversation_and_answer_survive_reload_and_navigation(start_cluster: ClusterFactory) -> None:
    """One answer must still be open after four page loads."""
    cluster = await start_cluster(worker_count=3, worker_options={"decode_tokens_per_second": 8})
    wallet = await cluster.create_wallet(BALANCE)
    turns = await run_page(cluster, "reload", api_key=wallet.api_key)
    assert [turn["question"] for turn in turns] == ["one", "two", "three", "four"]
    await assert_turns_match_cluster(cluster, turns, wallet)


async def test_clicks_before_the_acceptance_lose_no_answer(cluster: LocalCluster, wallet: Wallet) -> None:
    turns = await run_page(cluster, "slowAcceptance", api_key=wallet.api_key)
    assert ["cancelled" in turn["status"] for turn in turns] == [False]
    await assert_turns_match_cluster(cluster, turns, wallet)


@pytest.mark.parametrize("reloads", [False, True])
async def test_turn_continues_after_an_outage_before_its_receipt(cluster, wallet, reloads):
    page = await run_page(cluster, "outageAfterSend", api_key=wallet.api_key, has_unreliable_link=True, reloads=reloads)
    [turn] = page["turns"]
    assert (turn["receipt"], turn["charge"]) == (page["receipt"], "Charged 400 credits of 400 reserved")
    await assert_turns_match_cluster(cluster, [turn], wallet)


@pytest.mark.parametrize(("is_long", "reloads"), [(False, False), (True, True)])
async def test_cancel_during_an_outage_before_the_receipt_costs_nothing(cluster, wallet, is_long, reloads):
    options = {"has_unreliable_link": True, "is_long": is_long, "reloads": reloads}
    receipt = await run_page(cluster, "cancelDuringOutage", api_key=wallet.api_key, **options)
    async with AsyncClient(cluster.router_urls, wallet.api_key) as client:
        await client.wait_for_settlement(receipt)
    await assert_turns_match_cluster(cluster, [], wallet)


async def test_long_prompt_is_accepted_over_a_slow_uplink(cluster, wallet):
    await assert_turns_match_cluster(cluster, await run_page(cluster, "slowUpload", api_key=wallet.api_key), wallet)


async def test_controls_keep_the_focus_and_are_large_enough_to_touch(cluster):
    heights = await run_page(cluster, "controls", page={"viewport": {"width": 320, "height": 640}})
    assert len(heights) == 3 and min(heights) >= 44


async def test_notices_end_with_their_cause(start_cluster):
    cluster = await start_cluster(worker_count=1)
    options = {"worker_id": cluster.workers[0].node_id, "router_urls": cluster.router_urls}
    assert await run_page_with_management(cluster, "resolvedNotices", await cluster.create_wallet(5), **options) == {}


async def test_page_on_localhost_without_the_link_survives_its_router(cluster: LocalCluster, wallet: Wallet) -> None:
    url = cluster.router_urls[0].replace("127.0.0.1", "localhost")
    turns = await run_page(cluster, "killOwnRouter", api_key=wallet.api_key, url=url)
    assert "done" in turns[0]["status"]
    await assert_turns_match_cluster(cluster, turns, wallet)


async def test_cancel_stops_the_charge_while_the_router_is_paused(cluster: LocalCluster, wallet: Wallet) -> None:
    page = await run_page(cluster, "cancelOnPausedRouter", api_key=wallet.api_key)
    # Only what the router had journaled and not yet sent may follow.
    assert int(page["turns"][0]["status"].split()[0]) <= page["shown_token_count"] + 10
    await assert_turns_match_cluster(cluster, page["turns"], wallet)


async def test_refusals_name_their_cause_and_keep_the_prompt(start_cluster: ClusterFactory) -> None:
    assert await run_page(await start_cluster(worker_count=0), "refusals") == {}


async def test_small_wallet_is_named_as_the_cause(start_cluster: ClusterFactory) -> None:
    price = {"output_credits_per_token": 4, "prompt_credits_per_thousand_tokens": 1000}
    model = {"name": "nobleflow-sim", "fingerprint": "simulated-1", "context_tokens": 1000, "price": price}
    cluster = await start_cluster(worker_count=2, router_options={"models": json.dumps([model])})
    [turn] = await run_page(cluster, "smallWallet", api_key=(await cluster.create_wallet(30)).api_key)
    assert turn["charge"] == "Charged 29 credits of 29 reserved"


async def test_operator_view_warns_of_a_lost_ledger_and_lost_routers(cluster: LocalCluster) -> None:
    assert await run_page(cluster, "operatorWarnings") == ["unknown"] * 4  # The model and the routers.


async def test_selection_and_conversation_stay_and_late_charge_appears(cluster: LocalCluster, wallet: Wallet) -> None:
    turns = await run_page(cluster, "undisturbedAnswer", api_key=wallet.api_key)
    await assert_turns_match_cluster(cluster, turns, wallet)


async def run_page_with_management(cluster: LocalCluster, scenario: str, wallet: Wallet, **options: Any) -> Any:
    wallet_url = f"{cluster.router_urls[0]}/management/v1/wallets/{wallet.wallet_id}"
    token = cluster.secrets.management_tokens[0]
    return await run_page(
        cluster, scenario, api_key=wallet.api_key, wallet_url=wallet_url, management_token=token, **options
    )


async def test_balance_follows_another_tab_an_outage_and_a_deposit(cluster: LocalCluster) -> None:
    assert await run_page_with_management(cluster, "sharedWallet", await cluster.create_wallet(400)) == {}


async def test_early_ends_name_their_cause_and_the_next_step(start_cluster: ClusterFactory) -> None:
    model = {"name": SIMULATED_MODEL.name, "fingerprint": SIMULATED_MODEL.fingerprint, "context_tokens": 1000}
    options = {"models": json.dumps([model]), "simulate": [], "resume_window_seconds": 3}
    cluster = await start_cluster(worker_count=2, router_options=options)
    assert await run_page_with_management(cluster, "earlyEnds", await cluster.create_wallet(BALANCE)) == {}


async def test_answer_without_workers_says_so(cluster: LocalCluster) -> None:
    [turn] = await run_page(cluster, "noWorkers", worker_ids=[worker.node_id for worker in cluster.workers])
    assert "no worker was found to continue. Send the prompt again." in turn["status"]


async def test_phone_that_opened_the_page_during_an_outage_fails_over_and_follows_the_answer(
    start_cluster: ClusterFactory,
) -> None:
    cluster = await start_cluster(worker_count=3, worker_options={"decode_tokens_per_second": 30})
    wallet = await cluster.create_wallet(BALANCE)
    await cluster.kill(cluster.routers[1:])
    urls, page = cluster.router_urls, {"viewport": {"width": 320, "height": 640}, "isMobile": True, "hasTouch": True}
    turns = await run_page(
        cluster, "phoneAfterOutage", api_key=wallet.api_key, url=urls[0], router_urls=urls, page=page
    )
    await assert_turns_match_cluster(cluster, turns, wallet)


async def test_limits_of_a_key_are_named_as_the_cause(start_cluster: ClusterFactory) -> None:
    models = [{"name": "second", "fingerprint": "simulated-1", "context_tokens": 1000}]
    cluster = await start_cluster(worker_count=2, router_options={"models": json.dumps(models)})
    wallet, api_keys = await cluster.create_wallet(BALANCE), {}
    for key_id, limits in [
        ("tokens", KeyLimits(tokens_per_minute=300)),
        ("models", KeyLimits(models=("second",))),
        ("budget", KeyLimits(budget=5)),
    ]:
        await cluster.ledger_client.execute(SetKeyLimits(wallet.wallet_id, key_id, limits))
        api_keys[key_id] = sign_api_key(cluster.secrets, wallet.wallet_id, key_id)
    assert await run_page(cluster, "limitedKeys", api_keys=api_keys) == {}


async def test_cancellation_is_shown_while_no_router_answers(cluster: LocalCluster) -> None:
    assert await run_page(cluster, "cancelOffline") == {}


async def test_operator_view_asks_another_router_while_its_own_is_silent(cluster: LocalCluster) -> None:
    assert await run_page(cluster, "pausedOwnRouter") is True
