"""`nobleflow dev` and `nobleflow demo`."""

import os
import re
import signal
import subprocess
from pathlib import Path

import aiohttp
import psutil
import pytest

from nobleflow.client import AsyncClient
from nobleflow.localcluster.process_tree import has_exited
from tests.support.integration.commands import NOBLEFLOW, run_command, run_program
from tests.support.integration.dev_process import run_dev
from tests.support.waiting import wait_until


async def test_cluster_file_and_sample_request_work_and_a_restart_keeps_all_data(tmp_path: Path) -> None:
    async with run_dev(NOBLEFLOW, tmp_path, "--workers", "2") as dev:
        description = dev.read_cluster_file()
        urls = [router["url"] for router in description["routers"]]
        assert dev.cluster_file.stat().st_mode & 0o777 == 0o600
        assert urls == [f"http://127.0.0.1:{dev.base_port + index}" for index in range(3)]
        nodes = description["routers"] + description["workers"] + description["ledger"]
        assert [os.getpgid(node["pid"]) == node["pid"] for node in nodes] == [True] * 6
        async with AsyncClient(urls, description["api_key"]) as client:
            stream = client.create_stream(model=description["model"], prompt_token_ids=[1], max_tokens=20)
            text = await stream.read_text()
            receipt = await client.wait_for_settlement(stream.receipt)
            wallet = await client.get_wallet()
        assert wallet.balance >= 10**9
        result = await run_command("dev", cwd=tmp_path, expected_code=1)
        assert "another cluster is running" in result.stderr

    async with run_dev(NOBLEFLOW, tmp_path, "--workers", "2") as dev:
        urls = [router["url"] for router in dev.read_cluster_file()["routers"]]
        async with AsyncClient(urls, description["api_key"]) as client:
            assert await client.resume_stream(stream.receipt).read_text() == text
            assert await client.get_receipt(stream.receipt) == receipt
            assert await client.get_wallet() == wallet
        sample_request = re.search(r"curl .*", dev.output_file.read_text(), re.DOTALL)
        assert "event: done" in (await run_program("sh", "-c", sample_request[0])).stdout

    result = await run_command("dev", "--ledger", "postgres", cwd=tmp_path, expected_code=2)
    assert "ledger=sqlite" in result.stderr


@pytest.mark.parametrize(
    ("ledger", "signal_number", "expected_exit_code"),
    [("sqlite", signal.SIGINT, 0), ("postgres", signal.SIGKILL, -9)],
    ids=["sqlite-SIGINT", "postgres-SIGKILL"],
)
async def test_no_process_outlives_dev(
    tmp_path: Path, ledger: str, signal_number: signal.Signals, expected_exit_code: int
) -> None:
    async with run_dev(NOBLEFLOW, tmp_path, "--workers", "1", "--ledger", ledger) as dev:
        processes = psutil.Process(dev.process.pid).children(recursive=True)
        os.killpg(dev.read_cluster_file()["routers"][0]["pid"], signal.SIGSTOP)

        dev.process.send_signal(signal_number)

        assert await dev.wait_for_exit() == expected_exit_code
        await wait_until(lambda: all(map(has_exited, processes)))


async def test_killed_node_stays_down_until_its_command_or_the_control_endpoint_starts_it(tmp_path: Path) -> None:
    async with run_dev(NOBLEFLOW, tmp_path, "--workers", "1") as dev, aiohttp.ClientSession() as session:
        description = dev.read_cluster_file()
        router = description["routers"][0]
        control_url = re.search(r"control_url=([^&\s]+)", dev.output_file.read_text())[1]

        async def send_control_request(method: str, path: str, token: str = description["admin_token"]) -> tuple:
            headers = {"Authorization": f"Bearer {token}"}
            async with session.request(method, control_url + path, headers=headers) as response:
                return response.status, await response.json()

        async def is_router_ready() -> bool:
            try:
                async with session.get(f"{router['url']}/readyz") as response:
                    return response.ok
            except aiohttp.ClientError:
                return False

        os.killpg(router["pid"], signal.SIGKILL)
        await wait_until(lambda: "router-0 exited with code -9" in dev.output_file.read_text())
        assert (await send_control_request("GET", "/nodes"))[1][0] == {
            "id": "router-0",
            "kind": "router",
            "state": "stopped",
        }
        with subprocess.Popen(router["command"], cwd="/", start_new_session=True) as process:
            try:
                await wait_until(is_router_ready)
            finally:
                os.killpg(process.pid, signal.SIGKILL)

        assert (await send_control_request("POST", "/nodes/router-1/kill", description["api_key"]))[0] == 401
        assert (await send_control_request("POST", "/nodes/router-9/kill"))[0] == 404
        assert (await send_control_request("POST", "/nodes/router-1/kill?restart_after_seconds=-1"))[0] == 400
        assert (await send_control_request("POST", "/nodes/worker-0/pause"))[1]["state"] == "paused"
        assert (await send_control_request("POST", "/nodes/router-0/kill?restart_after_seconds=0.5"))[0] == 200
        await wait_until(lambda: dev.read_cluster_file()["routers"][0]["pid"] != router["pid"])
        await wait_until(is_router_ready)


async def test_fewer_than_three_routers_is_an_error(tmp_path: Path) -> None:
    result = await run_command("dev", "--routers", "2", cwd=tmp_path, expected_code=2)

    assert "router_count=2 must be at least 3" in result.stderr
    assert list(tmp_path.iterdir()) == []


async def test_demo_passes_its_checks(tmp_path: Path) -> None:
    output = (await run_command("demo", cwd=tmp_path)).stdout

    assert len(re.findall(r"^  ok ", output, re.MULTILINE)) == 6
    assert "charged 200" in output
