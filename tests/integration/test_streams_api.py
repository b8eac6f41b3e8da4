"""Resumption, cancellation, idempotency and authentication on a running cluster."""

from unittest.mock import Mock

import aiohttp
import pytest

from nobleflow.cluster.peer_network import PEER_SERVICE
from nobleflow.ledger.client import LEDGER_SERVICE
from nobleflow.localcluster import RouterNode
from nobleflow.network.link import LinkOptions, connect_link
from nobleflow.protocol.credentials import generate_secrets, sign_api_key, sign_worker_credential
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, build_done, build_refusal
from tests.support.waiting import wait_until


async def test_any_router_resumes_at_any_offset_during_and_after_the_answer(start_probe: ProbeFactory) -> None:
    # With four routers, one holds no replica of the stream.
    probe = await start_probe(router_count=4, worker_count=1)
    routers = probe.cluster.routers
    stream = await probe.start_stream(ENDLESS)
    readers = {
        (router, offset): probe.resume_stream(stream.receipt, router=router, first_offset=offset)
        for router in routers
        for offset in range(10)
    }
    await stream.wait_for_new_tokens()
    end = await probe.cancel_stream(stream)

    for (_, offset), reader in readers.items():
        assert await reader.wait_for_end() == end
        assert (reader.token_ids, reader.failures) == (stream.token_ids[offset:], [])
    for offset in range(end["token_count"] + 1):
        await probe.verify_replay(stream, routers, offset)
    await probe.verify_streams(stream)


async def test_closed_segment_is_readable_after_every_router_restarted(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_count=4, worker_count=1, router_options={"segment_duration_seconds": 1})
    cluster = probe.cluster
    stream = probe.create_stream(30)
    await probe.verify_streams(stream)
    await probe.wait_for_segment_phase(stream, "closed")

    await cluster.kill(cluster.routers)
    for router in cluster.routers:
        await cluster.restart(router)
    await cluster.wait_until_ready()

    for offset in (0, 1, 29, 30):
        await probe.verify_replay(stream, cluster.routers, offset)
    await probe.verify_streams(stream)


async def test_stream_expires_after_the_retention_period_and_its_receipt_stays(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1, "retention_seconds": 2})
    stream = probe.create_stream(5)
    await stream.wait_for_end()

    for router in probe.cluster.routers:

        async def has_expired(router: RouterNode = router) -> bool:
            end = await probe.resume_stream(stream.receipt, router=router).wait_for_end()
            assert end in (build_done(5), build_refusal(410, "expired"))
            return end != build_done(5)

        await wait_until(has_expired, 60, interval_seconds=0.25)
    assert (await probe.wait_for_settlement(stream.receipt))["charged"] == 5


async def test_cancel_is_idempotent_on_every_router(probe: Probe) -> None:
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    finished_stream = probe.create_stream(5)
    await finished_stream.wait_for_end()

    for router in reversed(probe.cluster.routers):
        assert await probe.cancel_stream(stream, router=router) == build_done(len(stream.token_ids), "cancelled")
        assert await probe.cancel_stream(finished_stream, router=router) == build_done(5)

    await probe.verify_streams(stream, finished_stream)


async def test_requests_with_one_idempotency_key_share_one_stream(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    routers = probe.cluster.routers
    for router in routers:
        await probe.add_scripted_worker(router)

    streams = [probe.create_stream(30, router=router, idempotency_key="key") for router in routers * 3]
    await streams[0].wait_for_end()
    streams.append(probe.create_stream(30, idempotency_key="key"))

    for stream in streams:
        assert await stream.wait_for_end() == build_done(30)
        assert (stream.receipt, stream.token_ids) == (streams[0].receipt, streams[0].token_ids)
    conflict = probe.create_stream(31, idempotency_key="key")
    assert await conflict.wait_for_end() == build_refusal(409, "idempotency_conflict")
    await probe.verify_streams(streams[0])
    other_probe = await start_probe(probe.cluster)
    assert await other_probe.create_stream(31, idempotency_key="key").wait_for_end() == build_done(31)


async def test_invalid_requests_are_refused_and_reserve_nothing(probe: Probe) -> None:
    await probe.add_scripted_worker()
    for fields in [{"max_tokens": 0}, {"model": "other"}, {"prompt_token_ids": []}, {"max_token": 5}]:
        response = await probe.send_request("POST", "/v1/streams", json=probe.build_body(5) | fields)
        assert response.get_error() == (400, "invalid"), fields
    assert (await probe.send_request("POST", "/v1/streams", data=b"[" * 100_000)).get_error() == (400, "invalid")
    oversized_body = probe.build_body(5, prompt_token_ids=[1] * 200_000)
    assert (await probe.send_request("POST", "/v1/streams", json=oversized_body)).get_error() == (413, "too_large")
    await probe.verify_balance(charged_count=0)


async def test_receipt_is_private_to_its_wallet_and_resume_token_to_its_stream(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    await probe.add_scripted_worker()
    stream, other_stream = await probe.start_stream(ENDLESS), await probe.start_stream(ENDLESS)
    other_probe = await start_probe(probe.cluster)
    path = f"/v1/streams/{stream.receipt}"

    for method, request_path in [("GET", path), ("POST", f"{path}/cancel"), ("GET", f"/v1/receipts/{stream.receipt}")]:
        assert (await other_probe.send_request(method, request_path)).get_error() == (404, "not_found")
    response = await other_probe.send_request("POST", f"{path}/cancel?resume_token={other_stream.resume_token}")
    assert response.get_error() == (401, "unauthorized")
    await stream.wait_for_new_tokens()

    assert (await other_probe.send_request("POST", f"{path}/cancel?resume_token={stream.resume_token}")).status == 200
    assert (await stream.wait_for_end())["reason"] == "cancelled"


async def test_every_port_authenticates(probe: Probe) -> None:
    cluster, router = probe.cluster, probe.cluster.routers[0]
    await probe.add_scripted_worker()
    stream = await probe.start_stream(ENDLESS)
    other_secrets = generate_secrets()
    worker_credential = sign_worker_credential(cluster.secrets, "worker")
    foreign_tokens = [
        "invalid",
        sign_api_key(other_secrets, probe.wallet.wallet_id, "default"),
        sign_worker_credential(other_secrets, "worker"),
        other_secrets.admin_tokens[0],
    ]
    client_routes = [("POST", "/v1/streams"), ("GET", f"/v1/streams/{stream.receipt}"), ("GET", "/v1/wallet")]
    admin_routes = [
        ("GET", f"/admin/streams/{stream.receipt}"),
        ("GET", "/admin/status"),
        ("POST", "/admin/routers/router-0/drain"),
    ]

    for routes, other_kind_of_token in [(client_routes, cluster.admin_token), (admin_routes, probe.wallet.api_key)]:
        for method, path in routes:
            async with probe.session.request(method, router.url + path) as anonymous_response:
                assert anonymous_response.status == 401, path
            for token in [*foreign_tokens, worker_credential, other_kind_of_token]:
                response = await probe.send_request(method, path, token=token)
                assert response.get_error() == (401, "unauthorized"), (path, token)
    for token in [*foreign_tokens, cluster.admin_token, probe.wallet.api_key]:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await probe.session.ws_connect(router.worker_url, headers={"Authorization": f"Bearer {token}"})
    for address, service in [(router.peer_address, PEER_SERVICE), (cluster.ledger_addresses[0], LEDGER_SERVICE)]:
        link = await connect_link(address, LinkOptions(service, cluster.secrets), lambda _: Mock())
        link.close()
        with pytest.raises(OSError):
            await connect_link(address, LinkOptions(service, other_secrets), lambda _: Mock())

    await stream.wait_for_new_tokens()
    assert stream.failures == []
