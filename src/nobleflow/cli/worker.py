"""`nobleflow worker`: a volunteer's machine."""

import asyncio
import os
import re
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
import typer

from nobleflow.cli.common import (
    AllowPlaintextOption,
    CommandError,
    JsonOption,
    declare_option,
    escape_control_characters,
    print_json,
    split_list,
)
from nobleflow.network.addresses import is_loopback
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.interface import Generator, GeneratorProfile, WorkerError
from nobleflow.worker.runner import serve_jobs
from nobleflow.worker.simulated import SimulatedGenerator
from nobleflow.worker.status import Event
from nobleflow.worker.websocket import WebSocketDialer

CREDENTIAL_VARIABLE = "NOBLEFLOW_WORKER_CREDENTIAL"

_CREDENTIAL_PATTERN = re.compile(r"(?:worker_id +\S+\s+credential +)?(nfw\.[\w.-]{1,256})", re.ASCII)
"""The credential alone, or the whole output of `nobleflow volunteer enroll`."""

_ServeJobs = Callable[[Generator], Awaitable[None]]

app = typer.Typer()


_LLAMA_SERVER_OPTION = declare_option("llama-server", "URL of a llama.cpp server, instead of the simulated model.")
_MODEL_OPTION = declare_option("model", "The name of that server's model at the routers.")
_MODEL_FILE_OPTION = declare_option("model-file", "That server's GGUF file. Default: the path that it reports.")


@app.command("worker")
def run_worker(
    router: Annotated[
        list[str], declare_option("router", "ws:// or wss:// URL of a router's worker port. Repeatable.")
    ],
    credential_file: Annotated[
        Path | None,
        declare_option("credential-file", f"Holds the volunteer's credential. Default: ${CREDENTIAL_VARIABLE}."),
    ] = None,
    slots: Annotated[int, declare_option("slots", "Simulated answers at a time.", min=1, max=MAX_SLOTS)] = 4,
    prefill_tokens_per_second: Annotated[
        float, declare_option("prefill-tokens-per-second", "Simulated prefill speed.", min=0.01, max=1e9)
    ] = 4000.0,
    decode_tokens_per_second: Annotated[
        float, declare_option("decode-tokens-per-second", "Simulated speed of one answer.", min=0.01, max=1e9)
    ] = 45.0,
    prefill_chunk_tokens: Annotated[
        int, declare_option("prefill-chunk-tokens", "Most prefill tokens in one step.", min=1, max=1 << 20)
    ] = 512,
    notice_seconds: Annotated[
        float, declare_option("notice-seconds", "Longest wait for answers to move after Ctrl-C.", min=0)
    ] = 10.0,
    no_discovery: Annotated[
        bool, declare_option("no-discovery", "Dial only --router, as behind a load balancer.")
    ] = False,
    tls_ca_file: Annotated[
        Path | None, declare_option("tls-ca-file", "PEM authorities for wss. Default: the system's.")
    ] = None,
    llama_server: Annotated[str | None, _LLAMA_SERVER_OPTION] = None,
    model: Annotated[str | None, _MODEL_OPTION] = None,
    model_file: Annotated[Path | None, _MODEL_FILE_OPTION] = None,
    allow_plaintext: AllowPlaintextOption = False,
    as_json: JsonOption = False,
) -> None:
    """Write answers for a cluster and earn credits. Ctrl-C gives notice and leaves."""
    router_urls = parse_router_urls(router, allow_plaintext=allow_plaintext)
    dialer = WebSocketDialer(_read_credential(credential_file), create_client_context(tls_ca_file))

    def print_event(event: Event) -> None:
        line = msgspec.json.encode(event).decode() if as_json else f"{time.strftime('%X')} {event.describe()}"
        print(line if as_json else escape_control_characters(line), flush=True)

    serve = partial(
        serve_jobs,
        dialer=dialer,
        router_urls=router_urls,
        uses_discovery=not no_discovery,
        notice_seconds=notice_seconds,
        print_event=print_event,
    )
    if llama_server is None:
        if model or model_file:
            raise ConfigError("--model and --model-file need --llama-server")
        speeds = prefill_tokens_per_second, decode_tokens_per_second, prefill_chunk_tokens
        profile = GeneratorProfile(SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, slots, *speeds)
        asyncio.run(_report_errors(_serve_simulated_model(serve, profile)))
    elif not model:
        raise ConfigError("--llama-server needs --model, the name under which the routers offer it")
    else:
        asyncio.run(_report_errors(_serve_llama_model(serve, llama_server, model, model_file)))


@app.command("fingerprint")
def print_fingerprint(
    llama_server: Annotated[str, _LLAMA_SERVER_OPTION],
    model: Annotated[str, _MODEL_OPTION],
    model_file: Annotated[Path | None, _MODEL_FILE_OPTION] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the entry of the routers' `models` setting that admits workers with this llama-server."""
    from nobleflow.worker.llama_client import LlamaClient, compute_fingerprint

    async def print_model_config() -> None:
        async with aclosing(LlamaClient(llama_server)) as client:
            properties = await client.get_properties()
        config = ModelConfig(model, await compute_fingerprint(properties, model_file), properties.context_tokens)
        if as_json:
            print_json(config)
            return
        print("[[models]]")
        for name, value in msgspec.structs.asdict(config).items():
            print(f"{name} = {msgspec.json.encode(value).decode()}")

    asyncio.run(_report_errors(print_model_config()))


async def _serve_simulated_model(serve: _ServeJobs, profile: GeneratorProfile) -> None:
    await serve(SimulatedGenerator(profile, clock=time, timers=asyncio.get_running_loop(), random=Random()))


async def _serve_llama_model(serve: _ServeJobs, url: str, model: str, model_file: Path | None) -> None:
    # Imported here because aiohttp doubles the start-up time of a simulated worker.
    from nobleflow.worker.llama import create_llama_generator
    from nobleflow.worker.llama_client import LlamaClient

    async with aclosing(LlamaClient(url)) as client, asyncio.TaskGroup() as tasks:
        generator = await create_llama_generator(client, model, model_file)
        generator_task = tasks.create_task(generator.run())
        await serve(generator)
        generator_task.cancel()


async def _report_errors(work: Awaitable[None]) -> None:
    try:
        await work
    except* WorkerError as group:
        error: BaseException = group
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise CommandError(str(error)) from error


def parse_router_urls(values: list[str], *, allow_plaintext: bool) -> list[str]:
    urls = split_list(",".join(values))
    for url in urls or [""]:
        try:
            parts = urlsplit(url)
            if parts.scheme not in ("ws", "wss") or not parts.hostname or parts.port == 0:
                raise ValueError("expected ws://host:port or wss://host:port")
        except ValueError as error:
            raise ConfigError(f"router={url!r}: {error}") from error
        if parts.scheme == "ws" and not (allow_plaintext or is_loopback(parts.hostname)):
            raise ConfigError(f"router={url!r} would send the credential unencrypted: use wss:// or --allow-plaintext")
    return urls


def _read_credential(credential_file: Path | None) -> str:
    try:
        text = credential_file.read_text() if credential_file else os.environ.get(CREDENTIAL_VARIABLE, "")
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigError(f"cannot read credential_file={credential_file}: {error}") from error
    match = _CREDENTIAL_PATTERN.fullmatch(text.strip())
    if match is None:
        raise ConfigError(
            f"--credential-file or ${CREDENTIAL_VARIABLE} must hold the credential (nfw...) that "
            "`nobleflow volunteer enroll` printed"
        )
    return match[1]
