"""What an operator learns about a stall: from the metrics, from `receipt show` and from the log."""

import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from nobleflow.localcluster.incidents import list_loop_stalls
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory
from tests.support.waiting import wait_until


async def sum_metric(probe: Probe, name: str, **labels: str) -> float:
    total, headers = 0.0, {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    for router in probe.cluster.routers:
        async with probe.session.get(f"{router.url}/metrics", headers=headers) as response:
            families = text_string_to_metric_families(await response.text())
        samples = [sample for family in families for sample in family.samples if sample.name == name]
        total += sum(sample.value for sample in samples if labels.items() <= sample.labels.items())
    return total


async def test_wait_for_a_paused_router_is_reported_in_full(
    start_probe: ProbeFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tests.support.integration.probe.IDLE_TIMEOUT_SECONDS", 60)
    probe = await start_probe(worker_count=2)
    cluster, stream = probe.cluster, await probe.start_stream(ENDLESS)
    leader = await probe.find_leader(stream)

    leader.pause()
    paused_at = time.time()
    await wait_until(lambda: time.time() > paused_at + 6.1)
    leader.resume()
    await stream.wait_for_new_tokens()
    wait_seconds = time.time() - paused_at
    await probe.cancel_stream(stream)

    timing = (await run_json_command(cluster, "receipt", "show", stream.receipt))["stream"]
    stall = timing["longest_stall"]
    assert 6 < stall["seconds"] < wait_seconds + 1
    assert (stall["cause"], stall["started_at"]) == ("leader_change", pytest.approx(paused_at, abs=1))
    assert timing["time_to_first_token_seconds"] > 0
    assert await sum_metric(probe, "nobleflow_stream_stall_seconds_sum") == stall["seconds"]
    loop_stall = max(list_loop_stalls(leader.node_id, leader.log_file), key=lambda item: item.seconds)
    assert loop_stall.cause == "stop_signal" and loop_stall.seconds > 6
    assert await sum_metric(probe, "nobleflow_process_loop_stall_seconds_total", cause="stop_signal") > 6

    await cluster.kill([cluster.routers[1]])
    text = (await run_command("receipt", "show", stream.receipt, "--data-dir", cluster.config.directory)).stdout
    assert f"{stall['seconds']:.2f} s before token {stall['offset']}" in text and "leader_change" in text
