"""The fingerprint, vocabulary and reasoning format that `nobleflow fingerprint` takes from llama-server."""

import asyncio
import os
import subprocess
import sys
import tomllib

import msgspec
import psutil
import pytest

from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.router.vocabulary_files import read_model_vocabulary
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError
from nobleflow.worker.llama_model import identify_model
from tests.integration.commands import run_command
from tests.support import get_token_bytes


async def get_fingerprint(client, model_file=None):
    properties = await client.get_properties()
    return (await identify_model(client, properties, model_file)).compute_fingerprint(properties.context_tokens)


async def test_fingerprint_is_that_of_release_0_2_0(client):
    assert await get_fingerprint(client) == "287d804b6d45a1c4ae906d73acd4d24a"


@pytest.mark.parametrize("is_other_user", [False, True])
async def test_model_file_that_was_replaced_under_a_running_server_is_refused(
    client, tmp_path, monkeypatch, is_other_user
):
    def list_connections(process, kind):
        if is_other_user and process.ppid() == os.getpid():
            raise psutil.AccessDenied
        return list_own_connections(process, kind)

    list_own_connections = psutil.Process.net_connections
    monkeypatch.setattr(psutil.Process, "net_connections", list_connections)
    program = "import socket; s = socket.create_server(('127.0.0.1', 0)); print(s.getsockname()[1]); input()"
    (tmp_path / "llama-server").symlink_to(sys.executable)
    command = [tmp_path / "llama-server", "-u", "-c", program]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        monkeypatch.setattr(LlamaClient, "port", int(process.stdout.readline()), raising=False)
        await get_fingerprint(client)
        await asyncio.sleep(1.2)
        (tmp_path / "download").write_bytes(b"other weights")
        (tmp_path / "download").replace(tmp_path / "model.gguf")
        with pytest.raises(LlamaServerError, match="restart llama-server"):
            await get_fingerprint(client)


async def test_fingerprint_covers_the_weights_and_everything_that_changes_the_prompt(server, client, tmp_path):
    (tmp_path / "copy.gguf").write_bytes(b"weights")
    (tmp_path / "other.gguf").write_bytes(b"other weights")
    assert await get_fingerprint(client) == await get_fingerprint(client, tmp_path / "copy.gguf")
    fingerprints = {await get_fingerprint(client), await get_fingerprint(client, tmp_path / "other.gguf")}
    server.properties["chat_template"] = "other"
    fingerprints.add(await get_fingerprint(client))
    server.properties["default_generation_settings"]["n_ctx"] = 100
    fingerprints.add(await get_fingerprint(client))
    server.header = "set by --chat-template-kwargs"
    fingerprints.add(await get_fingerprint(client))
    server.bos_token_ids = [1]
    fingerprints.add(await get_fingerprint(client))
    assert len(fingerprints) == 6


async def test_fingerprint_ignores_the_date_in_a_prompt(server, client):
    server.properties["chat_template"] = '{{ strftime_now("%a %e %b %Y") }}'
    fingerprints = []
    for server.header in ("Thu 31 Dec 2026, low", "Fri  1 Jan 2027, low", "Fri  1 Jan 2027, high"):
        fingerprints.append(await get_fingerprint(client))
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


@pytest.mark.parametrize(
    "reasoning", [None, ReasoningFormat("<think>\n", "</think>\n\n"), ReasoningFormat("<think>", "</think>", True)]
)
@pytest.mark.parametrize("writes_special_tokens", [False, True])
async def test_routers_can_load_the_printed_entry(server, reasoning, writes_special_tokens, tmp_path):
    server.writes_special_tokens = writes_special_tokens
    server.properties["chat_template"], server.reasoning_format = "{{ '<think>' }}", reasoning
    url = server.http_server.make_url("")
    result = await run_command("fingerprint", "--llama-server", url, "--model", "model", cwd=tmp_path)
    [model] = msgspec.convert(tomllib.loads(result.stdout)["models"], list[ModelConfig])
    assert model.reasoning == reasoning
    vocabulary = read_model_vocabulary(model)
    tokens = [get_token_bytes(vocabulary, token_id) for token_id in range(vocabulary.token_count)]
    assert tokens == [*(bytes([byte]) for byte in range(256)), b"", b"</think>" if reasoning else b""]
