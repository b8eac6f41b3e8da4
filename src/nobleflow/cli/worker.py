"""`nobleflow worker`: a volunteer's machine."""

import asyncio
import hashlib
import logging
import os
import shutil
import time
from collections.abc import Awaitable, Iterator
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
)
from nobleflow.cli.pause import DEFAULT_PAUSE_DIR, PauseDirOption
from nobleflow.cli.worker_access import (
    CredentialFileOption,
    WorkerCaFileOption,
    WorkerUrlsOption,
    find_credential_file,
    join_cluster,
    load_credentials,
    parse_router_urls,
)
from nobleflow.network.addresses import is_loopback
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.network.logs import BoundedQueueHandler
from nobleflow.network.threads import DaemonExecutor
from nobleflow.network.tls import create_client_context, create_operator_context
from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.enrollment import VolunteerClient
from nobleflow.worker.interface import GeneratorProfile, WorkerError
from nobleflow.worker.pause import PauseRequests
from nobleflow.worker.runner import WorkerRunner, find_first_error
from nobleflow.worker.simulated import SimulatedBackEnd, SimulatedGenerator
from nobleflow.worker.simulated_cache import create_typical_cache
from nobleflow.worker.simulated_text import SimulatedLie
from nobleflow.worker.status import Event

LLAMA_API_KEY_VARIABLE = "NOBLEFLOW_LLAMA_API_KEY"

SIMULATED_SLOT_COUNT = 4
_CACHE_HOME = os.environ.get("XDG_CACHE_HOME") or os.environ.get("LOCALAPPDATA") or os.path.expanduser("~/.cache")
DEFAULT_MODEL_DIR = Path(_CACHE_HOME, "nobleflow", "models")

app = typer.Typer()


_LLAMA_SERVER_OPTION = declare_option("llama-server", "URL of the llama.cpp server that runs the model.")
_MODEL_OPTION = declare_option("model", "The model's name at the routers.")
_MODEL_FILE_OPTION = declare_option("model-file", "The model's GGUF file. Default: the server's, or a download.")
LLAMA_API_KEY_FILE_OPTION = declare_option(
    "llama-api-key-file", f"Holds the key of that server's --api-key. Default: ${LLAMA_API_KEY_VARIABLE}."
)
_TRUST_LLAMA_SERVER_OPTION = declare_option(
    "trust-llama-server", "Vouch that a server that cannot be inspected has loaded the model's file and options."
)


@app.command("worker")
def run_worker(
    context: typer.Context,
    router: WorkerUrlsOption,
    invitation: Annotated[
        str | None, declare_option("invitation", "The operator's invitation. The first start gets a credential for it.")
    ] = None,
    credential_file: CredentialFileOption = None,
    slots: Annotated[
        int | None,
        declare_option(
            "slots", "Answers at a time. Default: 2, or --llama-server's; simulated, 4.", min=1, max=MAX_SLOTS
        ),
    ] = None,
    simulate: Annotated[bool, declare_option("simulate", "Write random words, for a test cluster.")] = False,
    simulated_lie: Annotated[SimulatedLie | None, declare_option("simulated-lie", "To test the audits.")] = None,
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
    tls_ca_file: WorkerCaFileOption = None,
    llama_server: Annotated[str | None, _LLAMA_SERVER_OPTION] = None,
    model: Annotated[str | None, _MODEL_OPTION] = None,
    model_file: Annotated[Path | None, _MODEL_FILE_OPTION] = None,
    llama_api_key_file: Annotated[Path | None, LLAMA_API_KEY_FILE_OPTION] = None,
    trust_llama_server: Annotated[bool, _TRUST_LLAMA_SERVER_OPTION] = False,
    model_dir: Annotated[Path, declare_option("model-dir", "Where downloaded models are kept.")] = DEFAULT_MODEL_DIR,
    llama_server_program: Annotated[
        str, declare_option("llama-server-program", "The program to run without --llama-server.")
    ] = "llama-server",
    context_cache_mib: Annotated[
        int | None,
        declare_option(
            "context-cache-mib",
            "Memory for saved contexts. Default: half of the free, up to 8192; with --simulate, none.",
            min=0,
        ),
    ] = None,
    pause_dir: PauseDirOption = DEFAULT_PAUSE_DIR,
    allow_plaintext: AllowPlaintextOption = False,
    as_json: JsonOption = False,
) -> None:
    """Write answers for a cluster and earn credits. Ctrl-C gives notice and leaves."""
    router_urls = parse_router_urls(router, allow_plaintext=allow_plaintext)
    if llama_server and not (model or simulate):
        raise ConfigError("--llama-server needs --model, the name under which the routers offer it")
    if (model or model_file or llama_server) if simulate else not model:
        raise ConfigError("give either --model, or --simulate to write random words")
    if not (program := shutil.which(llama_server_program)) and not (simulate or llama_server):
        raise ConfigError(
            f"{llama_server_program=} is not found: install llama.cpp (https://github.com/ggml-org/llama.cpp), "
            "or give the URL of a running server with --llama-server"
        )
    # A stopped terminal, a closed pipe or a full disk must not cost the running answers, or change the exit code.
    output = BoundedQueueHandler(descriptor=1)
    context.call_on_close(output.close)

    def print_event(event: Event) -> None:
        line = msgspec.json.encode(event).decode() if as_json else f"{time.strftime('%X')} {event.describe()}"
        output.emit(logging.makeLogRecord({"msg": line if as_json else escape_control_characters(line)}))

    ssl_context = create_client_context(tls_ca_file)
    credential_file = find_credential_file(credential_file, router_urls)
    if invitation is not None:
        join_cluster(VolunteerClient(router_urls, ssl_context), invitation, credential_file, print_event)
    create_runner = partial(
        WorkerRunner,
        credentials=load_credentials(credential_file),
        ssl_context=ssl_context,
        router_urls=router_urls,
        uses_discovery=not no_discovery,
        notice_seconds=notice_seconds,
        pause_requests=PauseRequests(pause_dir),
        print_event=print_event,
    )

    cache_byte_count = context_cache_mib and context_cache_mib << 20

    async def serve_simulated_model() -> None:
        speeds = prefill_tokens_per_second, decode_tokens_per_second, prefill_chunk_tokens
        slot_count = slots or SIMULATED_SLOT_COUNT
        profile = GeneratorProfile(SIMULATED_MODEL.name, SIMULATED_MODEL.fingerprint, slot_count, *speeds)
        cache = None if cache_byte_count is None else create_typical_cache(cache_byte_count, time)
        generator = SimulatedGenerator(
            profile, clock=time, timers=asyncio.get_running_loop(), random=Random(), cache=cache
        )
        generator.lie = simulated_lie
        await create_runner(SimulatedBackEnd(generator)).run()

    async def serve_llama_model(url: str, model: str) -> None:
        # Imported here because aiohttp doubles the start-up time of a simulated worker.
        from nobleflow.worker.llama_back_end import LlamaBackEnd
        from nobleflow.worker.llama_client import LlamaClient
        from nobleflow.worker.llama_weights import WeightsVerifier

        async with aclosing(LlamaClient(url, load_llama_api_key(llama_api_key_file))) as client:
            verifier = WeightsVerifier(client.url, DEFAULT_PAUSE_DIR, is_trusted=trust_llama_server)
            back_end = LlamaBackEnd(
                client,
                model,
                verifier,
                model_file=model_file,
                slot_count=slots,
                cache_byte_count=cache_byte_count,
                print_event=print_event,
            )
            await create_runner(back_end).run()

    async def serve_managed_model(program: str, model: str) -> None:
        from nobleflow.worker.llama_managed import ManagedBackEnd
        from nobleflow.worker.model_files import ModelStore

        store = ModelStore(
            model_dir / hashlib.sha256(model.encode()).hexdigest()[:16],
            own_file=model_file,
            allows_loopback=all(is_loopback(urlsplit(url).hostname or "") for url in router_urls),
            ssl_context=create_operator_context(tls_ca_file),
            print_event=print_event,
        )
        back_end = ManagedBackEnd(
            program, model, store, slot_count=slots, cache_byte_count=cache_byte_count, print_event=print_event
        )
        await create_runner(back_end, stop_back_end=back_end.stop_server).run()

    if simulate:
        asyncio.run(_report_errors(serve_simulated_model()))
    elif llama_server:
        asyncio.run(_report_errors(serve_llama_model(llama_server, str(model))))
    else:
        asyncio.run(_report_errors(serve_managed_model(str(program), str(model))))


@app.command("fingerprint")
def print_fingerprint(
    llama_server: Annotated[str, _LLAMA_SERVER_OPTION],
    model: Annotated[str, _MODEL_OPTION],
    model_file: Annotated[Path | None, _MODEL_FILE_OPTION] = None,
    llama_api_key_file: Annotated[Path | None, LLAMA_API_KEY_FILE_OPTION] = None,
    trust_llama_server: Annotated[bool, _TRUST_LLAMA_SERVER_OPTION] = False,
    vocabulary_file: Annotated[
        Path | None, declare_option("vocabulary-file", "Where to write it. Default: FINGERPRINT.vocabulary.json.")
    ] = None,
    download_url: Annotated[
        str | None, declare_option("download-url", "The https:// URL of the GGUF file, from which workers get it.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Export this llama-server's vocabulary, and print the entry of the routers' `models` setting that admits it."""
    from nobleflow.worker.llama_client import LlamaClient
    from nobleflow.worker.llama_formats import detect_formats
    from nobleflow.worker.llama_model import (
        examine_model,
        export_source,
        export_vocabulary,
        hash_edge_prompts,
        hash_tool_prompts,
    )
    from nobleflow.worker.llama_probe import export_probe
    from nobleflow.worker.llama_sampling import export_sampling_defaults
    from nobleflow.worker.llama_weights import INSPECTION_ADVICE, WeightsVerifier

    async def print_model_config() -> None:
        async with aclosing(LlamaClient(llama_server, load_llama_api_key(llama_api_key_file))) as client:
            verifier = WeightsVerifier(client.url, DEFAULT_PAUSE_DIR, is_trusted=trust_llama_server)
            loaded_model = await examine_model(client, model_file, verifier)
            if loaded_model.uncertainty and not trust_llama_server:
                raise CommandError(f"{loaded_model.uncertainty}; {INSPECTION_ADVICE}, or give --trust-llama-server")
            source = export_source(loaded_model, download_url) if download_url else None
            properties, identity = loaded_model.properties, loaded_model.identity
            sampling = await export_sampling_defaults(client, loaded_model.default_options, properties.context_tokens)
            fingerprint = identity.compute_fingerprint(properties.context_tokens)
            formats = await detect_formats(client, properties, is_reference=True)
            tool_prompts = await hash_tool_prompts(client, properties, formats)
            edge_prompts = await hash_edge_prompts(client, properties)
            vocabulary = await export_vocabulary(client, fingerprint, formats)
            probe = await export_probe(client, loaded_model.adapters, properties.context_tokens)
        path = (vocabulary_file or Path(f"{fingerprint}.vocabulary.json")).absolute()
        try:
            path.write_bytes(msgspec.json.encode(vocabulary))
        except OSError as error:
            raise CommandError(f"cannot write vocabulary_file={path}: {error}") from error
        parts = identity.compute_parts(properties.context_tokens)
        config = ModelConfig(
            model,
            fingerprint,
            properties.context_tokens,
            vocabulary_file=str(path),
            reasoning=formats.reasoning,
            fingerprint_parts=msgspec.structs.replace(
                parts, probe=probe, tool_prompts=tool_prompts, edge_prompts=edge_prompts
            ),
            sampling=sampling,
            tool_format=formats.tool_format,
            source=source,
        )
        if as_json:
            print_json(config)
        else:
            print("[[models]]", *_format_toml_fields(config), sep="\n")

    asyncio.run(_report_errors(print_model_config()))


def _format_toml_fields(record: msgspec.Struct, prefix: str = "") -> Iterator[str]:
    for name, value in msgspec.structs.asdict(record).items():
        if isinstance(value, msgspec.Struct):
            yield from _format_toml_fields(value, f"{prefix}{name}.")
        elif value is not None:
            yield f"{prefix}{name} = {msgspec.json.encode(value).decode()}"


async def _report_errors(work: Awaitable[None]) -> None:
    asyncio.get_running_loop().set_default_executor(DaemonExecutor())
    try:
        await work
    except* WorkerError as group:
        error = find_first_error(group)
        raise CommandError(str(error)) from error


def load_llama_api_key(key_file: Path | None) -> str:
    """Like the server's --api-key-file, the file may list several keys."""
    try:
        text = read_text_file(key_file) if key_file else os.environ.get(LLAMA_API_KEY_VARIABLE, "")
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read llama_api_key_file={key_file}: {error}") from error
    key = text.strip().partition("\n")[0].strip()
    if not key.isprintable():
        raise ConfigError(f"the key in --llama-api-key-file or ${LLAMA_API_KEY_VARIABLE} has a control character")
    return key
