"""A real llama-server, and the answers that it gives directly and through a worker."""

import subprocess
import time
import uuid
from dataclasses import dataclass

import aiohttp
import msgspec

from nobleflow.protocol.generation import ChatMessage, GenerationRequest, ModelConfig
from nobleflow.protocol.worker import ServedModel, Stop
from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.llama_process import find_server_process
from tests.integration.llama.gguf_files import get_token_id
from tests.support.integration.commands import run_command
from tests.support.waiting import wait_until
from tests.unit.worker.llama_support import wait_for_answer

MESSAGES = [{"role": "user", "content": "why do tides turn"}]


@dataclass
class LlamaServer:
    url: str
    port: int
    process: subprocess.Popen
    client: LlamaClient

    def kill(self):
        self.process.kill()
        self.process.wait()

    async def call(self, path, body=None):
        method = "GET" if body is None else "POST"
        async with aiohttp.request(method, self.url + path, json=body, raise_for_status=True) as response:
            return await response.json()

    async def fetch_answer(self, max_tokens, **parameters):
        """Return the text and the finish reason of the server's own chat endpoint."""
        parameters["repeat_penalty"] = parameters.pop("repetition_penalty", None)
        body = {"messages": MESSAGES, "max_tokens": max_tokens, **parameters}
        [choice] = (await self.call("/v1/chat/completions", body))["choices"]
        return choice["message"]["content"], choice["finish_reason"]

    async def export_entry(self, directory, *options):
        arguments = ("--llama-server", self.url, "--model", "model", "--json", *options)
        result = await run_command("fingerprint", *arguments, cwd=directory)
        return msgspec.json.decode(result.stdout, type=ModelConfig)


async def wait_until_start_is_past(server):
    """A process's start time is known only to about a second."""
    process = find_server_process(server.url, "")
    await wait_until(lambda: time.time() > process.latest_start_time + 0.1)


def describe_entry(entry):
    return [ServedModel(entry.name, entry.fingerprint, entry.context_tokens, entry.fingerprint_parts)]


def replace_probe(entry, **fields):
    replace, parts = msgspec.structs.replace, entry.fingerprint_parts
    return replace(entry, fingerprint_parts=replace(parts, probe=replace(parts.probe, **fields)))


async def generate_answer(router, max_tokens, *, prefix="", sampling=None, **parameters):
    """Return the text after `prefix`, and the finish reason. `sampling` is that of the model's entry."""
    request = GenerationRequest(messages=[ChatMessage(**message) for message in MESSAGES], **parameters)
    request, receipt = request.apply_defaults(sampling) if sampling else request, uuid.uuid4().hex
    router.start_job(receipt, request=request, max_tokens=max_tokens, prefix=list(map(get_token_id, prefix)))
    token_ids, finish_reason = await wait_for_answer(router, receipt)
    router.deliver(Stop(receipt))
    return "".join(chr(token_id - get_token_id("\0")) for token_id in token_ids), finish_reason
