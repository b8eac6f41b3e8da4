"""An operator's service runs the whole life of a wallet and a volunteer over HTTP, with only the management token."""

import asyncio
import time
from functools import partial

import pytest

from nobleflow.network.secrets_file import read_secrets, write_secrets
from nobleflow.protocol.credentials import verify_worker_credential
from nobleflow.protocol.ledger import Audit
from tests.support.integration.commands import run_command
from tests.support.integration.operations import call_api, send_request
from tests.support.integration.probe import Document, Probe, build_done
from tests.support.waiting import wait_until

SHARED_CLUSTER_FIELDS = {"worker_count": 0}


async def test_credits_go_from_a_payment_through_an_answer_to_a_payout(probe: Probe) -> None:
    cluster, call = probe.cluster, partial(call_api, probe)
    worker_id = (await probe.add_scripted_worker()).worker_id

    async def repeat_call(*arguments: object) -> Document:
        """A webhook is delivered more than once, at the same time and to any router."""
        first, *others = await asyncio.gather(*(call(*arguments, router=router) for router in cluster.routers))
        assert others == [first, first]
        return first

    assert (await repeat_call("POST", "/wallets", {"wallet_id": "alice", "balance": 10}))["balance"] == 10
    assert (await repeat_call("POST", "/wallets/alice/deposits", {"deposit_id": "pi_1", "amount": 90}))[
        "balance"
    ] == 100
    assert (await call("PUT", "/wallets/alice/concurrency-limit", {"concurrency_limit": 2}))["concurrency_limit"] == 2
    key = await repeat_call("POST", "/wallets/alice/keys", {"key_id": "phone"})
    probe.wallet = probe.wallet._replace(api_key=key["api_key"])
    stream = probe.create_stream(30)
    assert await stream.wait_for_end() == build_done(30)
    await probe.wait_for_settlement(stream.receipt)

    receipt = await call("GET", f"/receipts/{stream.receipt}")
    assert await call("GET", f"/receipts?worker_id={worker_id}&since=1") == {"receipts": [receipt]}
    assert await call("GET", "/receipts?only_open=true") == {"receipts": []}
    assert (receipt["key_id"], receipt["charged"], receipt["paid_worker_id"]) == ("phone", 30, worker_id)
    assert receipt["created_at"] == pytest.approx(time.time(), abs=300)

    await repeat_call("POST", f"/volunteers/{worker_id}/payouts", {"payout_id": "wire-1", "amount": 20})
    account = await repeat_call("POST", f"/volunteers/{worker_id}/clawbacks", {"clawback_id": "case-1", "amount": 4})
    assert (account["earnings"], account["paid_out"], account["clawed_back"], account["balance"]) == (30, 20, 4, 6)
    assert await call("GET", f"/volunteers/{worker_id}") == account
    assert await call("GET", "/volunteers") == {"volunteers": [account]}
    assert (await repeat_call("POST", f"/receipts/{stream.receipt}/refund"))["balance"] == 100
    wallet = await repeat_call("POST", "/wallets/alice/refunds", {"refund_id": "re_1", "amount": 90})
    assert wallet["balance"] == 10 and wallet == await call("GET", "/wallets/alice")
    transfers = (await call("GET", "/transfers?account_id=alice&limit=3"))["transfers"]
    assert [(row["kind"], row["amount"]) for row in transfers] == [
        ("refund", 90),
        ("receipt_refund", 30),
        ("deposit", 90),
    ]
    assert (await cluster.ledger_client.execute(Audit(), 30)).violations == []

    await repeat_call("DELETE", "/wallets/alice/keys/phone")

    async def is_key_refused() -> bool:
        return (await probe.send_request("GET", "/v1/wallet")).status == 401

    await wait_until(is_key_refused)
    assert (await send_request(probe, "POST", "/wallets/alice/keys", {"key_id": "phone"})).get_error() == (
        409,
        "conflict",
    )


async def test_enrollment_is_bulk_and_follows_reissues_and_revocations(shared_probe: Probe) -> None:
    probe = shared_probe
    worker_ids = [f"volunteer-{index}" for index in range(1000)]
    rows = (await call_api(probe, "POST", "/volunteers", {"worker_ids": worker_ids}))["credentials"]
    assert [verify_worker_credential(probe.cluster.secrets, row["credential"]).worker_id for row in rows] == worker_ids

    reissued = await call_api(probe, "POST", "/volunteers/volunteer-0/credentials", {})
    await call_api(probe, "DELETE", "/volunteers/volunteer-1")

    async def is_revoked_id_refused() -> bool:
        return (await send_request(probe, "POST", "/volunteers", {"worker_ids": worker_ids})).status == 409

    await wait_until(is_revoked_id_refused)
    assert reissued != rows[0]
    assert await call_api(probe, "POST", "/volunteers", {"worker_ids": ["volunteer-0"]}) == {"credentials": [reissued]}


async def test_bad_requests_get_their_error_and_change_nothing(shared_probe: Probe) -> None:
    probe = shared_probe
    await call_api(probe, "POST", "/wallets", {"wallet_id": "alice"})
    await call_api(probe, "POST", "/wallets/alice/deposits", {"deposit_id": "paid", "amount": 5})
    invalid = (400, "invalid")
    cases = [
        ("POST", "/wallets/alice/deposits", {"deposit_id": "paid", "amount": 6}, (409, "conflict")),
        ("POST", "/wallets/bob/deposits", {"deposit_id": "new", "amount": 5}, (404, "not_found")),
        ("POST", "/wallets/bob/keys", {}, (404, "not_found")),
        ("POST", "/wallets/alice/refunds", {"refund_id": "new", "amount": 6}, (402, "insufficient_balance")),
        ("POST", "/volunteers/nobody/payouts", {"payout_id": "new", "amount": 1}, (402, "insufficient_balance")),
        *(
            ("POST", "/wallets/alice/deposits", {"deposit_id": "new", "amount": amount}, invalid)
            for amount in (0, -5, 1.5, "5", True, 10**18, 2**64)
        ),
        ("POST", "/wallets/alice/deposits", {"amount": 5}, invalid),
        ("POST", "/wallets/alice/deposits", {"deposit_id": "new\n", "amount": 5}, invalid),
        ("POST", "/wallets", {"wallet_id": "carol", "balanse": 5}, invalid),
        ("POST", "/volunteers", {"worker_ids": ["a.b"]}, invalid),
        ("POST", "/volunteers", {"worker_ids": ["a"] * 1001}, invalid),
        ("GET", "/wallets/a'%00", None, invalid),
        ("GET", "/receipts/nf_short", None, invalid),
        ("GET", "/receipts?walet_id=alice", None, invalid),
        ("GET", "/transfers?kind=gift", None, invalid),
        ("GET", "/transfers?limit=1001", None, invalid),
    ]
    for method, path, body, expected in cases:
        assert (await send_request(probe, method, path, body)).get_error() == expected, (path, body)
    assert (await call_api(probe, "GET", "/wallets/alice"))["balance"] == 5


async def test_token_is_added_to_an_older_file_without_a_restart_and_allows_nothing_else(probe: Probe) -> None:
    cluster = probe.cluster
    secrets = read_secrets(cluster.secrets_file)
    secrets.management_tokens = []
    write_secrets(cluster.secrets_file, secrets)
    assert "management" not in cluster.secrets_file.read_text()
    token = (await run_command("secrets", "management-token", cluster.secrets_file)).stdout.strip()

    async def is_accepted() -> bool:
        return (await probe.send_request("GET", "/management/v1/transfers", token=token)).status == 200

    await wait_until(is_accepted)
    assert (await send_request(probe, "GET", "/transfers")).status == 401
    for path in ("/admin/status", "/metrics", "/v1/wallet"):
        assert (await probe.send_request("GET", path, token=token)).status == 401


async def test_router_never_issues_what_it_has_just_revoked(shared_probe: Probe) -> None:
    probe = shared_probe
    router, keys_path = probe.cluster.routers[0], f"/wallets/{probe.wallet.wallet_id}/keys"
    for id_ in ("a", "b", "c", "d", "e"):
        reissue = await call_api(probe, "POST", f"/volunteers/{id_}/credentials", {}, router=router)
        enrollment = await call_api(probe, "POST", "/volunteers", {"worker_ids": [id_]}, router=router)
        assert enrollment["credentials"] == [reissue]
        await call_api(probe, "POST", keys_path, {"key_id": id_}, router=router)
        await call_api(probe, "DELETE", f"{keys_path}/{id_}", router=router)
        assert (await send_request(probe, "POST", keys_path, {"key_id": id_}, router=router)).status == 409
