"""A server serves only if it computes what the reference server computed."""

import asyncio
import dataclasses
import math
import os

import msgspec
import numpy as np
import psutil
import pytest

from nobleflow.worker.interface import UNVERIFIED_FINGERPRINT, BackEndUnavailableError, WorkerError
from nobleflow.worker.llama_client import LlamaServerError
from nobleflow.worker.llama_process import find_server_process
from nobleflow.worker.status import Probing
from tests.integration.llama.gguf_files import write_control_vector, write_model
from tests.integration.llama.servers import describe_entry, replace_probe, wait_until_start_is_past
from tests.support.integration.commands import run_command
from tests.unit.worker.llama_support import create_back_end


@pytest.fixture
async def entry(start_server, tmp_path):
    reference = await start_server()
    entry = await reference.export_entry(tmp_path)
    reference.kill()
    return entry


@pytest.fixture
def restart_hidden_server(start_server, hide_processes, tmp_path):
    """Return a back end that has seen its server restart, which proves the weights but not the options."""

    async def restart(*options):
        hide_processes()
        server = await start_server()
        back_end = create_back_end(server.client, tmp_path, is_trusted=False)
        with pytest.raises(LlamaServerError, match="restart llama-server"):
            await back_end.create_generator()
        server.kill()
        await start_server(*options, port=server.port)
        return back_end

    return restart


async def assert_refused(back_end, models, message):
    generator = await back_end.create_generator()
    with pytest.raises(WorkerError, match=message):
        await back_end.adapt_generator(models)
    assert generator.profile.model_fingerprint == UNVERIFIED_FINGERPRINT


async def assert_accepted(back_end, models):
    generator = await back_end.create_generator()
    assert generator.profile.model_fingerprint == UNVERIFIED_FINGERPRINT
    assert await back_end.adapt_generator(models)
    return generator.profile.model_fingerprint


def remove_probe(entry):
    return msgspec.structs.replace(
        entry, fingerprint_parts=msgspec.structs.replace(entry.fingerprint_parts, probe=None)
    )


def overwrite_like_rsync(model_file, content):
    """`rsync --inplace --times` neither truncates the file nor leaves a later modification time."""
    status = model_file.stat()
    with model_file.open("r+b") as file:
        file.write(content)
    os.utime(model_file, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--rope-freq-base 100", "log probabilities differ"),
        ("--rope-freq-scale 0.95", "log probabilities differ"),
        ("--rope-scaling yarn --rope-scale 4", "log probabilities differ"),
        ("--control-vector vector.gguf", "log probabilities differ"),
        ("--override-kv llama.attention.layer_norm_rms_epsilon=float:99", "log probabilities differ"),
        ("--override-kv tokenizer.ggml.eos_token_id=int:100", "ends answers at stop_token_ids"),
    ],
)
async def test_hidden_server_with_other_options_is_refused(entry, restart_hidden_server, tmp_path, options, message):
    write_control_vector(tmp_path / "vector.gguf")
    await assert_refused(await restart_hidden_server(*options.split()), describe_entry(entry), message)


@pytest.mark.parametrize(
    "options",
    [
        "--threads 2 --ubatch-size 16 --parallel 1 --ctx-size 2048",
        "--flash-attn on -ctk q8_0 -ctv q8_0",
        "--temp 5 --repeat-penalty 2 --ignore-eos --backend-sampling --grammar root::=[x]",
    ],
)
async def test_hidden_server_with_harmless_options_is_accepted(entry, restart_hidden_server, options):
    back_end = await restart_hidden_server(*options.split())
    assert await assert_accepted(back_end, describe_entry(entry)) == entry.fingerprint


async def test_server_is_probed_again_after_each_restart(entry, start_server, hide_processes, tmp_path):
    hide_processes()
    server = await start_server()
    back_end = create_back_end(server.client, tmp_path)
    await assert_accepted(back_end, describe_entry(entry))
    for options, expected_fingerprint in (([], entry.fingerprint), (["--rope-scale", 4], UNVERIFIED_FINGERPRINT)):
        server.kill()
        server = await start_server(*options, port=server.port)
        assert (await back_end.create_generator()).profile.model_fingerprint == expected_fingerprint


async def test_inspected_server_is_probed_again_only_if_it_has_changed(entry, start_server, tmp_path):
    server, events = await start_server(), []
    back_end = create_back_end(server.client, tmp_path, is_trusted=False, print_event=events.append, cache_byte_count=0)
    await assert_accepted(back_end, describe_entry(entry))
    for options, environment, expected_probe_count in (
        ([], {}, 1),
        ([], {"INVOCATION_ID": "2"}, 1),
        (["--ubatch-size", 16], {}, 2),
        ([], {"GGML_UNKNOWN_SETTING": "1"}, 3),
    ):
        server.kill()
        server = await start_server(*options, port=server.port, environment=environment)
        assert (await back_end.create_generator()).profile.model_fingerprint == entry.fingerprint
        assert list(map(type, events)) == [Probing] * expected_probe_count


async def test_configuration_covers_the_libraries(start_server, tmp_path):
    process = find_server_process((await start_server()).url, "")
    assert any("libc" in file for file in process.program_files)
    (library := tmp_path / "library.so").write_text("first")
    later_process = dataclasses.replace(
        process, program_files={*process.program_files, str(library)}, latest_start_time=math.inf
    )
    first_run, later_run = process.describe_configuration(), later_process.describe_configuration()
    assert later_run.covers_run(first_run) and not first_run.covers_run(later_run)
    library.write_text("second")
    assert not later_run.covers_run(first_run)
    assert dataclasses.replace(process, latest_start_time=0).describe_configuration() is None


async def test_hidden_server_must_have_the_references_options_even_if_trusted(start_server, hide_processes, tmp_path):
    entry = await (await start_server("--rope-scale", 4)).export_entry(tmp_path)
    hide_processes()
    back_end = create_back_end((await start_server()).client, tmp_path, is_trusted=True)
    models = describe_entry(remove_probe(entry)) + describe_entry(entry)
    await assert_refused(back_end, models, r"log probabilities differ.*--rope-scale 4")


async def test_entry_without_a_probe_needs_the_volunteers_word(entry, restart_hidden_server, start_server, tmp_path):
    models = describe_entry(remove_probe(entry))
    await assert_refused(await restart_hidden_server(), models, "has no probe.*nobleflow fingerprint")
    trusted_back_end = create_back_end((await start_server()).client, tmp_path, is_trusted=True)
    assert await assert_accepted(trusted_back_end, models) == entry.fingerprint


async def test_option_in_a_hidden_environment_is_refused(entry, start_server, tmp_path, monkeypatch):
    def deny_access(_):
        raise psutil.AccessDenied

    monkeypatch.setattr(psutil.Process, "environ", deny_access)
    server = await start_server(environment={"LLAMA_ARG_ROPE_FREQ_BASE": "100"})
    back_end = create_back_end(server.client, tmp_path, is_trusted=False)
    await assert_refused(back_end, describe_entry(entry), "log probabilities differ")


async def test_file_that_was_overwritten_in_place_before_the_first_worker_is_refused(start_server, tmp_path):
    """The server maps the new tensors, but keeps the metadata of the old file."""
    old_file, new_file = (
        write_model(tmp_path / name, metadata={"llama.rope.freq_base": base})
        for name, base in (("old.gguf", 100.0), ("new.gguf", 10_000.0))
    )
    entry = await (await start_server(model=new_file)).export_entry(tmp_path)
    server = await start_server(model=old_file)
    await wait_until_start_is_past(server)
    overwrite_like_rsync(old_file, new_file.read_bytes())
    for _ in range(2):  # The first worker's record of the server must not vouch for it.
        back_end = create_back_end(server.client, tmp_path, is_trusted=False)
        await assert_refused(back_end, describe_entry(entry), "log probabilities differ")
    result = await run_command("fingerprint", "--llama-server", server.url, "--model", "model", expected_code=1)
    assert "may have been overwritten" in result.stderr


async def test_inspected_server_is_probed_too(entry, start_server, tmp_path):
    server, events = await start_server(), []
    back_end = create_back_end(server.client, tmp_path, is_trusted=False, print_event=events.append, cache_byte_count=0)
    scores = tuple(
        (position, token_id, score - 0.2) for position, token_id, score in entry.fingerprint_parts.probe.scores
    )
    await assert_refused(back_end, describe_entry(replace_probe(entry, scores=scores)), "log probabilities differ")
    await assert_refused(back_end, describe_entry(replace_probe(entry, stop_token_ids=(1,))), "ends answers at")
    assert await assert_accepted(back_end, describe_entry(entry)) == entry.fingerprint
    assert list(map(type, events)) == [Probing] * 3


async def test_only_an_uncertain_server_needs_a_probe(entry, start_server, model_file, tmp_path):
    server, models = await start_server(), describe_entry(remove_probe(entry))
    back_end = create_back_end(server.client, tmp_path / "first", is_trusted=False)
    assert await assert_accepted(back_end, models) == entry.fingerprint
    await wait_until_start_is_past(server)
    model_file.chmod(0o640)
    assert (await back_end.create_generator()).profile.model_fingerprint == entry.fingerprint
    back_end = create_back_end(server.client, tmp_path / "second", is_trusted=False)
    await assert_refused(back_end, models, "has no probe")
    assert await assert_accepted(back_end, describe_entry(entry)) == entry.fingerprint


async def test_context_that_selects_other_rope_factors_is_refused(start_server, tmp_path):
    """The factors are so close that the probe would miss them."""
    metadata = {"llama.rope.scaling.type": "longrope", "llama.rope.scaling.original_context_length": 512}
    factors = {"rope_factors_short": np.ones(16), "rope_factors_long": np.full(16, 1.001)}
    model_file = write_model(tmp_path / "long.gguf", metadata=metadata, extra_tensors=factors)
    servers = {size: await start_server("--ctx-size", 2 * size, model=model_file) for size in (256, 512, 768, 1024)}
    for reference_size, size in ((256, 512), (768, 1024)):
        entry = await servers[reference_size].export_entry(tmp_path)
        assert await assert_accepted(create_back_end(servers[size].client, tmp_path), describe_entry(entry))
    models = describe_entry(await servers[512].export_entry(tmp_path))
    await assert_refused(create_back_end(servers[768].client, tmp_path), models, "above 512 .* other RoPE factors")


async def test_running_worker_notices_an_overwrite_that_keeps_the_size_and_the_time(
    start_server, start_worker, model_file, tmp_path
):
    server = await start_server()
    router = await start_worker(server)
    overwrite_like_rsync(model_file, write_model(tmp_path / "other.gguf", seed=1).read_bytes())
    with pytest.raises(ExceptionGroup) as error:
        await asyncio.wait_for(router.generator_task, 60)
    assert error.group_contains(BackEndUnavailableError, match="has changed")
    with pytest.raises(LlamaServerError, match="restart llama-server"):
        await router.back_end.create_generator()
