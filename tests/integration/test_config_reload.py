"""Running routers apply a changed configuration file, and `status` reports those that differ."""

import asyncio
import signal
from pathlib import Path

import msgspec
import psutil

from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from nobleflow.protocol.vocabulary import VocabularyFile
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Stream, build_done
from tests.support.waiting import wait_until

MODEL = '[[models]]\nname = "{name}"\nfingerprint = "simulated-1"\ncontext_tokens = 131072\n'
INITIAL_CONFIG = MODEL.format(name="nobleflow-sim")
SECOND_MODEL = MODEL.format(name="second")


async def get_status(probe: Probe):
    return await probe.get_document("/admin/status", token=probe.cluster.admin_token)


async def wait_for_differences(probe: Probe, expected: set[tuple[str, ...]]) -> None:
    """Each entry of `expected` is a setting, followed by the routers that share one of its values."""

    async def has_differences() -> bool:
        values = (await get_status(probe))["differing_settings"]
        return {(value["setting"], *value["router_ids"]) for value in values} == expected

    await wait_until(has_differences, interval_seconds=0.1)


async def wait_for_routers(probe: Probe, is_expected) -> None:
    async def are_expected() -> bool:
        return all(map(is_expected, (await get_status(probe))["routers"]))

    await wait_until(are_expected, interval_seconds=0.1)


async def wait_for_models(probe: Probe, expected: list[str]) -> None:
    """Once one process has them and none differs, all have them."""

    async def has_models() -> bool:
        return [model["id"] for model in (await probe.get_document("/v1/models"))["data"]] == expected

    await wait_until(has_models, interval_seconds=0.1)
    await wait_for_routers(probe, lambda router: router["state"] == "serving")
    await wait_for_differences(probe, set())


async def read_metrics(probe: Probe) -> str:
    headers = {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    async with probe.session.get(f"{probe.cluster.routers[0].url}/metrics", headers=headers) as response:
        return await response.text()


def has_new_vocabulary(stream: Stream) -> bool:
    return stream.texts == [f"<{token_id}>" * (token_id != CONTROL_TOKEN_ID) for token_id in stream.token_ids]


def has_old_vocabulary(stream: Stream) -> bool:
    return "<" not in "".join(stream.texts)


async def test_rolling_model_change_survives_crashes_of_a_worker_and_a_router(
    start_probe: ProbeFactory, tmp_path: Path
):
    probe = await start_probe()
    cluster, routers = probe.cluster, probe.cluster.routers
    router_ids = [router.node_id for router in routers]
    config_files = [tmp_path / f"{router_id}.toml" for router_id in router_ids]
    for router, config_file in zip(routers, config_files, strict=True):
        config_file.write_text(INITIAL_CONFIG)
        router.command += ["--no-simulate", "--config", str(config_file)]
    await cluster.kill(routers)
    await asyncio.gather(*map(cluster.restart, routers))
    await cluster.wait_until_ready()
    await asyncio.gather(*(cluster.add_worker([index], {"slots": 16}) for index in (0, 1, 2, 2)))
    tokens = [f"<{token_id}>".encode() for token_id in range(CONTROL_TOKEN_ID + 1)]
    vocabulary_file = tmp_path / "vocabulary.json"
    vocabulary_file.write_bytes(msgspec.json.encode(VocabularyFile("simulated-1", tokens, [CONTROL_TOKEN_ID])))
    new_config = f'{INITIAL_CONFIG}vocabulary_file = "{vocabulary_file}"\n'
    old_streams = [await probe.start_stream(ENDLESS, router=router) for router in routers]
    short_streams, is_finished = [], asyncio.Event()

    async def send_requests(router) -> None:
        while not is_finished.is_set():
            short_streams.append(stream := probe.create_stream(30, router=router))
            await stream.wait_for_end()

    async def wait_for_old_streams() -> None:
        await asyncio.gather(*(stream.wait_for_new_tokens(30) for stream in old_streams))

    async with asyncio.TaskGroup() as tasks:
        for router in routers * 2:
            tasks.create_task(send_requests(router))
        for config_file in config_files[:2]:
            config_file.write_text(new_config)
        setting = "models.nobleflow-sim.vocabulary"
        await wait_for_differences(probe, {(setting, *router_ids[:2]), (setting, router_ids[2])})
        output = (await run_command("status", "--data-dir", cluster.config.directory, expected_code=4)).stdout
        assert [setting, ",".join(router_ids[:2])] in [line.split()[:2] for line in output.splitlines()]
        await wait_for_old_streams()
        assert not any(stream.failures for stream in old_streams + short_streams)

        await cluster.add_worker([0], {"slots": 16})
        await cluster.add_worker([2], {"slots": 16})
        worker_id = (await probe.list_assignments(old_streams[0]))[-1][1]
        await cluster.kill([cluster.get_node(worker_id)])
        await wait_for_old_streams()
        await cluster.kill(routers[:1])
        await wait_for_old_streams()
        assert (await probe.list_assignments(old_streams[0]))[-1][1] != worker_id
        await cluster.restart(routers[0])
        await cluster.wait_until_ready(routers)

        config_files[2].write_text(new_config)
        await wait_for_models(probe, ["nobleflow-sim"])
        await wait_for_old_streams()
        is_finished.set()

    new_streams = [probe.create_stream(30, router=router) for router in routers]
    for stream in old_streams:
        assert (await probe.cancel_stream(stream))["reason"] == "cancelled"
    await probe.verify_streams(*old_streams, *short_streams, *new_streams)
    assert all(stream.end == build_done(30) for stream in short_streams + new_streams)
    assert all(map(has_old_vocabulary, old_streams))
    assert all(map(has_new_vocabulary, new_streams))
    assert all(has_old_vocabulary(stream) or has_new_vocabulary(stream) for stream in short_streams)


async def test_all_processes_follow_valid_files_and_ignore_others(start_probe: ProbeFactory, tmp_path: Path):
    config_file = tmp_path / "router.toml"
    config_file.write_text(INITIAL_CONFIG)
    options = {"config": config_file, "simulate": []}
    probe = await start_probe(worker_count=1, processes_per_router=2, router_options=options)
    cluster, router = probe.cluster, probe.cluster.routers[0]
    stream = await probe.start_stream(ENDLESS)

    limits = "max_request_bytes = 4000\nmax_connections = 5000\n"
    config_file.write_text(limits + INITIAL_CONFIG + SECOND_MODEL)
    await wait_for_models(probe, ["nobleflow-sim", "second"])
    await wait_for_routers(probe, lambda router: router["restart_settings"] == ["max_connections"])
    response = await probe.send_request("POST", "/v1/streams", json=probe.build_body(5, stop="x" * 4000))
    assert response.status == 413
    assert 'setting="max_connections"} 1.0' in await read_metrics(probe)

    config_file.write_text(limits + INITIAL_CONFIG + SECOND_MODEL[:20])
    await wait_for_routers(probe, lambda router: "cannot read config" in router["config_error"])
    child = psutil.Process(router.pid).children()[0]
    child.kill()
    await wait_until(lambda: router.read_log().count("router process started") == 3)
    await wait_for_models(probe, ["nobleflow-sim", "second"])
    assert [item.exit_code for item in router.pop_unplanned_exits()] == [-signal.SIGKILL]

    async def do_both_processes_report_failure() -> bool:
        metrics = await read_metrics(probe)
        return all(f'nobleflow_config_reload_failed{{process="{index}"}} 1.0' in metrics for index in range(2))

    await wait_until(do_both_processes_report_failure, interval_seconds=0.1)
    await wait_until(lambda: "configuration not reloaded" in router.read_log())

    config_file.write_text(limits + INITIAL_CONFIG)
    await wait_for_routers(probe, lambda router: "may be truncated" in router["config_error"])
    await wait_for_models(probe, ["nobleflow-sim", "second"])
    await run_json_command(cluster, "status", expected_code=4)
    router.send_signal(signal.SIGHUP)
    other_ids = [other.node_id for other in cluster.routers[1:]]
    await wait_for_differences(probe, {("models", router.node_id), ("models", *other_ids)})
    for other in cluster.routers[1:]:
        other.send_signal(signal.SIGHUP)
    await wait_for_models(probe, ["nobleflow-sim"])
    await wait_for_routers(probe, lambda router: not router["config_error"])

    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
