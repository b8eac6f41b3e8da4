"""The fingerprint, vocabulary and reasoning format that `nobleflow fingerprint` takes from llama-server."""

import hashlib
import tempfile
import time
import tomllib
from contextlib import aclosing, nullcontext
from pathlib import Path

import msgspec
import pytest

from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.router.runtime.vocabulary_files import read_model_vocabulary
from nobleflow.worker.interface import BackEndUnavailableError
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError
from nobleflow.worker.llama_probe import build_probe_text
from tests.support.integration.commands import run_command
from tests.support.vocabularies import get_token_bytes
from tests.support.waiting import wait_until
from tests.unit.worker.fake_llama_server import FakeLlamaServer
from tests.unit.worker.llama_support import create_back_end, get_fingerprint


@pytest.fixture
def read_fingerprint(client, tmp_path):
    """Each call has a new state directory."""
    return lambda model_file=None: get_fingerprint(client, Path(tempfile.mkdtemp(dir=tmp_path)), model_file)


async def test_fingerprint_is_that_of_release_0_2_0(read_fingerprint):
    assert await read_fingerprint() == "287d804b6d45a1c4ae906d73acd4d24a"


def test_probe_text_is_that_of_release_0_6_0():
    assert hashlib.sha256(build_probe_text().encode()).hexdigest()[:16] == "9c911bda5389ac16"


async def test_fingerprint_of_a_remote_server_is_that_of_its_loaded_weights(client, tmp_path):
    """Like a server on another machine, the fake has no local process that is named llama-server."""
    (tmp_path / "model.gguf").write_bytes(b"other weights")
    with pytest.raises(LlamaServerError, match=r"restart llama-server.*--trust-llama-server"):
        await get_fingerprint(client, tmp_path, is_trusted=False)


@pytest.mark.parametrize("outage", ["loading", "refused", "refused_and_restarted", "replaced_after_loading"])
async def test_remote_server_is_accepted_only_after_a_start_that_followed_the_last_change(
    tmp_path, allocate_port, outage
):
    def create_server():
        server = FakeLlamaServer(model_file)
        server.http_server.port = port
        return server

    model_file, port = tmp_path / "model.gguf", allocate_port()
    model_file.write_bytes(b"weights")
    server, next_server = create_server(), create_server()
    if outage != "refused_and_restarted":
        next_server.properties = server.properties
    async with aclosing(LlamaClient(f"http://127.0.0.1:{port}")) as client:
        back_end = create_back_end(client, tmp_path, is_trusted=False)
        async with server.http_server:
            with pytest.raises(LlamaServerError, match="--trust-llama-server"):
                await back_end.create_generator()
        await write_after_clock_tick(model_file, b"other weights")
        with pytest.raises(BackEndUnavailableError):
            await back_end.create_generator()
        async with next_server.http_server:
            if "loading" in outage:
                next_server.is_loading = True
                with pytest.raises(BackEndUnavailableError):
                    await back_end.create_generator()
                next_server.is_loading = False
            if outage == "replaced_after_loading":
                await write_after_clock_tick(model_file, b"third weights")
            is_refused = outage in ("refused", "replaced_after_loading")
            with pytest.raises(LlamaServerError, match="--trust-llama-server") if is_refused else nullcontext():
                await back_end.create_generator()


async def write_after_clock_tick(path, content):
    """A file's timestamps come from a coarse clock."""
    start_time = time.time()
    await wait_until(lambda: path.write_bytes(content) and path.stat().st_ctime > start_time)


async def test_model_file_with_another_name_than_the_remote_servers_needs_trust(client, tmp_path):
    (tmp_path / "other.gguf").write_bytes(b"other weights")
    with pytest.raises(LlamaServerError, match="has another name"):
        await get_fingerprint(client, tmp_path, tmp_path / "other.gguf", is_trusted=False)


async def test_fingerprint_covers_the_weights_and_everything_that_changes_the_prompt(
    server, read_fingerprint, tmp_path
):
    (tmp_path / "copy.gguf").write_bytes(b"weights")
    (tmp_path / "other.gguf").write_bytes(b"other weights")
    assert await read_fingerprint() == await read_fingerprint(tmp_path / "copy.gguf")
    fingerprints = {await read_fingerprint(), await read_fingerprint(tmp_path / "other.gguf")}
    server.properties["chat_template"] = "other"
    fingerprints.add(await read_fingerprint())
    server.properties["default_generation_settings"]["n_ctx"] = 100
    fingerprints.add(await read_fingerprint())
    server.header = "set by --chat-template-kwargs"
    fingerprints.add(await read_fingerprint())
    server.bos_token_ids = [1]
    fingerprints.add(await read_fingerprint())
    assert len(fingerprints) == 6


async def test_fingerprint_ignores_the_date_in_a_prompt(server, read_fingerprint):
    server.properties["chat_template"] = '{{ strftime_now("%a %e %b %Y") }}'
    fingerprints = []
    for server.header in ("Thu 31 Dec 2026, low", "Fri  1 Jan 2027, low", "Fri  1 Jan 2027, high"):
        fingerprints.append(await read_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


@pytest.mark.parametrize(
    "reasoning", [None, ReasoningFormat("<think>\n", "</think>\n\n"), ReasoningFormat("<think>", "</think>", True)]
)
@pytest.mark.parametrize("writes_special_tokens", [False, True])
async def test_routers_can_load_the_printed_entry(server, reasoning, writes_special_tokens, tmp_path, monkeypatch):
    server.writes_special_tokens = writes_special_tokens
    server.properties["chat_template"], server.reasoning_format = "{{ '<think>' }}", reasoning
    url = server.http_server.make_url("")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    result = await run_command(
        "fingerprint", "--llama-server", url, "--model", "model", "--trust-llama-server", cwd=tmp_path
    )
    [model] = msgspec.convert(tomllib.loads(result.stdout)["models"], list[ModelConfig])
    assert model.reasoning == reasoning
    assert (model.fingerprint_parts.probe.tolerance, len(model.fingerprint_parts.probe.scores)) == (0.15, 192)
    vocabulary = read_model_vocabulary(model)
    tokens = [get_token_bytes(vocabulary, token_id) for token_id in range(vocabulary.token_count)]
    assert tokens == [*(bytes([byte]) for byte in range(256)), b"", b"</think>" if reasoning else b""]


async def test_build_that_lists_no_stop_tokens_is_refused(server, client, tmp_path, monkeypatch):
    server.stop_biases = []
    with pytest.raises(LlamaServerError, match="lists no stop tokens"):
        await create_back_end(client, tmp_path).create_generator()
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    options = ("--llama-server", client.url, "--model", "model", "--trust-llama-server")
    assert "lists no stop tokens" in (await run_command("fingerprint", *options, cwd=tmp_path, expected_code=1)).stderr
