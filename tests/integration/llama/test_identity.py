"""A worker has the reference's fingerprint exactly if its llama-server has the reference's weights and options."""

import asyncio
import os
import shutil
import subprocess
from contextlib import aclosing

import psutil
import pytest

from nobleflow.worker.interface import BackEndUnavailableError, WorkerError
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError
from nobleflow.worker.llama_process import find_server_process
from tests.integration.llama.gguf_files import write_control_vector, write_lora_adapter, write_model
from tests.integration.llama.servers import describe_entry, generate_answer, wait_until_start_is_past
from tests.support.integration.commands import run_command
from tests.support.waiting import wait_until
from tests.unit.worker.llama_support import create_back_end, get_fingerprint


@pytest.fixture
def read_fingerprint(tmp_path):
    return lambda server, model_file=None: get_fingerprint(
        server.client, tmp_path / "state", model_file, is_trusted=False
    )


def replace_by_rename(model_file, seed=1):
    download = write_model(model_file.with_name("download"), seed=seed)
    os.utime(download, (1, 1))
    download.replace(model_file)


def replace_in_place(model_file):
    download = write_model(model_file.with_name("download"), seed=1)
    os.utime(download, (1, 1))
    shutil.copy2(download, model_file)


@pytest.mark.parametrize(
    ("options", "environment", "named_option"),
    [
        ("--lora adapter.gguf", {}, "--lora-scaled"),
        ("--control-vector vector.gguf", {}, "--control-vector-scaled"),
        ("--control-vector-scaled vector.gguf:0.5", {}, "--control-vector-scaled"),
        ("--rope_freq_base 100", {}, "--rope-freq-base 100"),
        ("--rope-scaling yarn --rope-scale 4", {}, "--rope-scaling yarn"),
        ("", {"LLAMA_ARG_ROPE_FREQ_SCALE": "0.1"}, "--rope-freq-scale 0.1"),
        ("--override-kv llama.attention.layer_norm_rms_epsilon=float:99", {}, "--override-kv"),
        ("-ctk q4_0", {}, "--cache-type-k q4_0"),
    ],
)
async def test_option_that_changes_the_model_is_refused_by_name(
    start_server, tmp_path, options, environment, named_option
):
    write_lora_adapter(tmp_path / "adapter.gguf")
    write_control_vector(tmp_path / "vector.gguf")
    reference, server = await start_server(), await start_server(*options.split(), environment=environment)
    parameters = {"temperature": 0, "ignore_eos": True, "frequency_penalty": 0.2}
    assert await server.fetch_answer(100, **parameters) != await reference.fetch_answer(100, **parameters)
    back_end = create_back_end(server.client, tmp_path)
    await back_end.create_generator()
    with pytest.raises(WorkerError, match=f"options that change the model differ.*{named_option}"):
        await back_end.adapt_generator(describe_entry(await reference.export_entry(tmp_path)))


async def test_equivalent_options_and_paths_give_one_fingerprint(start_server, read_fingerprint, tmp_path):
    shutil.copy(write_lora_adapter(tmp_path / "adapter.gguf"), tmp_path / "copy.gguf")
    write_lora_adapter(tmp_path / "other.gguf", seed=1)
    groups = [
        ["", "--lora-scaled adapter.gguf:0 -ctk q8_0 --temp 2 --model ./model.gguf --override-kv general.name=str:a"],
        ["--lora adapter.gguf --rope-scale 2", "--rope-scale 9 --rope-scale 2.0 --lora-scaled copy.gguf:1"],
        ["--lora other.gguf --rope-scale 2"],
    ]
    fingerprints = [{await read_fingerprint(await start_server(*text.split())) for text in group} for group in groups]
    assert [len(group) for group in fingerprints] == [1, 1, 1] and len(set().union(*fingerprints)) == 3


async def test_trusted_server_is_assumed_to_have_the_options_of_the_entry(start_server, tmp_path, hide_processes):
    server = await start_server("--rope-scale", 2)
    entry = await server.export_entry(tmp_path)
    hide_processes()
    back_end = create_back_end(server.client, tmp_path, is_trusted=True)
    generator = await back_end.create_generator()
    assert await back_end.adapt_generator(describe_entry(entry))
    assert generator.profile.model_fingerprint == entry.fingerprint


async def test_fingerprint_covers_every_file_of_a_split_model(
    start_server, read_fingerprint, llama_server_program, tmp_path
):
    fingerprints = set()
    for seed in range(2):
        model_file = write_model(tmp_path / "whole.gguf", seed=seed)
        command = [llama_server_program.with_name("llama-gguf-split"), "--no-tensor-first-split"]
        subprocess.run([*command, model_file, tmp_path / f"split{seed}"], check=True)
        fingerprints.add(await read_fingerprint(await start_server(model=f"split{seed}-00001-of-00002.gguf")))
    assert len({path.read_bytes() for path in tmp_path.glob("split*-00001-of-*")}) == 1
    assert len(fingerprints) == 2


async def test_model_file_option_does_not_hide_the_servers_own_file(
    start_server, read_fingerprint, model_file, tmp_path
):
    server = await start_server(model=write_model(tmp_path / "other.gguf", seed=1))
    assert await read_fingerprint(server, model_file) != await read_fingerprint(await start_server())


@pytest.mark.parametrize("replace_file", [replace_by_rename, replace_in_place])
@pytest.mark.parametrize("options", [[], ["--no-mmap"]])
async def test_file_that_was_replaced_before_the_first_worker_is_refused_until_a_restart(
    start_server, read_fingerprint, model_file, replace_file, options
):
    old_fingerprint, server = await read_fingerprint(await start_server()), await start_server(*options)
    await wait_until_start_is_past(server)
    replace_file(model_file)
    with pytest.raises(LlamaServerError, match="restart llama-server"):
        await read_fingerprint(server)
    server.kill()
    assert await read_fingerprint(await start_server(*options, port=server.port)) != old_fingerprint


@pytest.mark.parametrize("is_link", [False, True])
async def test_replaced_directory_is_refused(start_server, read_fingerprint, tmp_path, is_link):
    for seed, name in enumerate(("old", "new")):
        (tmp_path / name).mkdir()
        write_model(tmp_path / name / "model.gguf", seed=seed)
    select_directory = (tmp_path / "current").symlink_to if is_link else lambda path: path.rename(tmp_path / "current")
    select_directory(tmp_path / "old")
    server = await start_server(*["--no-mmap"] * is_link, model=tmp_path / "current/model.gguf")
    await wait_until_start_is_past(server)
    (tmp_path / "current").rename(tmp_path / "previous")
    select_directory(tmp_path / "new")
    with pytest.raises(LlamaServerError, match="restart llama-server"):
        await read_fingerprint(server)


async def test_changes_that_keep_the_content_are_accepted(start_server, read_fingerprint, model_file, tmp_path):
    expected_fingerprint, server = await read_fingerprint(await start_server()), await start_server()
    await wait_until_start_is_past(server)
    model_file.chmod(0o640)
    (tmp_path / "link.gguf").hardlink_to(model_file)
    assert await read_fingerprint(server) == expected_fingerprint
    model_file.touch()
    assert await read_fingerprint(server) == expected_fingerprint
    replace_by_rename(model_file, seed=0)
    assert await read_fingerprint(server) == expected_fingerprint


async def test_other_users_server_is_found_by_its_command_line(start_server, read_fingerprint, model_file, monkeypatch):
    def deny_access(*_):
        raise psutil.AccessDenied

    server = await start_server("--no-mmap")
    await wait_until_start_is_past(server)
    replace_by_rename(model_file)
    later_server = await start_server()
    connections = [connection._replace(pid=None) for connection in psutil.net_connections("tcp")]
    monkeypatch.setattr(psutil, "net_connections", lambda _: connections)
    monkeypatch.setattr(psutil.Process, "net_connections", deny_access)
    await read_fingerprint(later_server)
    with pytest.raises(LlamaServerError, match="has changed since"):
        await read_fingerprint(server)


async def test_local_server_is_not_taken_for_another_address_with_its_port(start_server, model_file):
    server = await start_server()
    assert find_server_process(f"http://localhost:{server.port}", str(model_file)).pid == server.process.pid
    assert find_server_process(f"http://127.0.0.2:{server.port}", str(model_file)) is None


async def test_hidden_server_is_accepted_once_it_has_restarted(
    start_server, read_fingerprint, model_file, hide_processes
):
    hide_processes()
    server = await start_server()
    replace_by_rename(model_file)
    for _ in range(2):
        with pytest.raises(LlamaServerError, match="--trust-llama-server"):
            await read_fingerprint(server)
    for _ in range(2):
        server.kill()
        server = await start_server(port=server.port)
        assert await read_fingerprint(server) == await read_fingerprint(server)
    server.kill()
    server = await start_server(port=server.port)
    replace_by_rename(model_file, seed=2)
    with pytest.raises(LlamaServerError, match="--trust-llama-server"):
        await read_fingerprint(server)


@pytest.mark.parametrize(
    ("options", "replace_file"), [([], replace_in_place), (["--sleep-idle-seconds", 2], replace_by_rename)]
)
async def test_running_worker_stops_if_the_server_may_read_other_weights(
    start_server, start_worker, model_file, options, replace_file
):
    router = await start_worker(await start_server(*options))
    replace_file(model_file)
    with pytest.raises(ExceptionGroup) as error:
        await asyncio.wait_for(router.generator_task, 60)
    assert error.group_contains(BackEndUnavailableError, match="has changed")
    with pytest.raises(LlamaServerError, match="restart llama-server"):
        await router.back_end.create_generator()


async def test_running_worker_continues_while_the_server_keeps_a_replaced_file(start_server, start_worker, model_file):
    router = await start_worker(await start_server())
    expected_answer = await generate_answer(router, 20, temperature=0, ignore_eos=True)
    replace_by_rename(model_file)
    check_count = router.back_end._answered_check_count
    await wait_until(lambda: router.back_end._answered_check_count > check_count + 1 or router.generator_task.done())
    assert not router.generator_task.done()
    assert await generate_answer(router, 20, temperature=0, ignore_eos=True) == expected_answer


async def test_api_key_is_read_from_a_file_or_variable_and_a_wrong_one_is_explained(
    start_server, tmp_path, monkeypatch
):
    (tmp_path / "keys").write_text("first-key\nsecond-key\n")
    server = await start_server("--api-key-file", "keys")
    entry = await server.export_entry(tmp_path, "--llama-api-key-file", tmp_path / "keys")
    assert entry == await (await start_server()).export_entry(tmp_path)
    monkeypatch.setenv("NOBLEFLOW_LLAMA_API_KEY", "second-key")
    assert entry == await server.export_entry(tmp_path)
    async with aclosing(LlamaClient(server.url, "wrong-key")) as client:
        with pytest.raises(LlamaServerError, match=r"--api-key in \$NOBLEFLOW_LLAMA_API_KEY"):
            await client.get_properties()


async def test_router_mode_is_explained(start_server, tmp_path):
    server = await start_server("--models-dir", tmp_path, model=None, environment={"LLAMA_CACHE": str(tmp_path)})
    result = await run_command("fingerprint", "--llama-server", server.url, "--model", "model", expected_code=1)
    assert "without --models-dir" in result.stderr
