"""Open bugs that a loosened test had hidden. journal/bugs/ has the causes."""

import asyncio

import pytest

from tests.integration.conftest import start_probe  # noqa: F401
from tests.support.audit.scenarios import build_checker, build_replaced_stream, build_worker, run_scenario
from tests.support.integration.floods import FLOOD_GROUP, send_delayed_request, verify_service_during_flood
from tests.support.integration.probe import IDLE_TIMEOUT_SECONDS


@pytest.mark.xfail(
    strict=True,
    raises=(ConnectionError, asyncio.IncompleteReadError),
    reason="test-7: a full port evicts the oldest connections of the flood's source address",
)
async def test_7_delayed_request_from_the_address_of_a_flood_is_served(start_probe):  # noqa: F811
    assert (await send_delayed_request(start_probe, "127.0.0.1")).startswith(b"HTTP/1.1 200")


@pytest.mark.real_time
@FLOOD_GROUP
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="test-7: a new connection waits behind a flood's")
@pytest.mark.parametrize("name", ["pipelined-requests", "prompts", "short-queries", "unknown-receipts"])
async def test_7_request_is_answered_within_the_idle_timeout_during_a_flood(start_probe, name):  # noqa: F811
    await verify_service_during_flood(start_probe, name, IDLE_TIMEOUT_SECONDS)


@pytest.mark.real_time
@FLOOD_GROUP
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="test-4: read batches take 60 ms during the startup")
def test_4_flood_stalls_streams_by_at_most_half_a_second(tmp_path):
    result = run_scenario("floods.many_headers", tmp_path)

    assert result.returncode == 0, result.stdout


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="test-10: the audit does not know which link a stream uses"
)
def test_10_audit_decides_a_preemption_while_a_link_is_cut():
    checker = build_checker(build_worker(token_times=[105]), [("partition_link", "other")])

    checker.check_preemptions(*build_replaced_stream("preempted"))

    assert not checker.verdict.inconclusive
