"""`nobleflow worker`: a volunteer's machine."""

import asyncio
import os
import re
import time
from pathlib import Path
from random import Random
from typing import Annotated, Any
from urllib.parse import urlsplit

import msgspec
import typer

from nobleflow.cli.common import AllowPlaintextOption, CommandError, JsonOption, escape_control_characters, split_list
from nobleflow.network.addresses import is_loopback
from nobleflow.network.errors import ConfigError
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.interface import GeneratorProfile
from nobleflow.worker.runner import WorkerRejectedError, serve_jobs
from nobleflow.worker.status import Event
from nobleflow.worker.websocket import WebSocketDialer

CREDENTIAL_VARIABLE = "NOBLEFLOW_WORKER_CREDENTIAL"

app = typer.Typer()


def _declare_option(name: str, help_text: str, **limits: Any) -> Any:
    return typer.Option(f"--{name}", envvar=f"NOBLEFLOW_{name.upper().replace('-', '_')}", help=help_text, **limits)


@app.command("worker")
def run_worker(
    router: Annotated[
        list[str], _declare_option("router", "ws:// or wss:// URL of a router's worker port. Repeatable.")
    ],
    credential_file: Annotated[
        Path | None,
        _declare_option("credential-file", f"Holds the volunteer's credential. Default: ${CREDENTIAL_VARIABLE}."),
    ] = None,
    slots: Annotated[int, _declare_option("slots", "Answers at a time.", min=1, max=MAX_SLOTS)] = 4,
    prefill_tokens_per_second: Annotated[
        float, _declare_option("prefill-tokens-per-second", "Simulated prefill speed.", min=0.01, max=1e9)
    ] = 4000.0,
    decode_tokens_per_second: Annotated[
        float, _declare_option("decode-tokens-per-second", "Simulated speed of one answer.", min=0.01, max=1e9)
    ] = 45.0,
    prefill_chunk_tokens: Annotated[
        int, _declare_option("prefill-chunk-tokens", "Most prefill tokens in one step.", min=1, max=1 << 20)
    ] = 512,
    notice_seconds: Annotated[
        float, _declare_option("notice-seconds", "Longest wait for answers to move after Ctrl-C.", min=0)
    ] = 10.0,
    no_discovery: Annotated[
        bool, _declare_option("no-discovery", "Dial only --router, as behind a load balancer.")
    ] = False,
    ca_file: Annotated[
        Path | None, _declare_option("ca-file", "PEM authorities for wss. Default: the system's.")
    ] = None,
    allow_plaintext: AllowPlaintextOption = False,
    as_json: JsonOption = False,
) -> None:
    """Write answers for a cluster and earn credits. Ctrl-C gives notice and leaves."""
    router_urls = _parse_router_urls(router, allow_plaintext=allow_plaintext)
    dialer = WebSocketDialer(_read_credential(credential_file), create_client_context(ca_file))

    def print_event(event: Event) -> None:
        line = msgspec.json.encode(event).decode() if as_json else f"{time.strftime('%X')} {event.describe()}"
        print(line if as_json else escape_control_characters(line), flush=True)

    async def serve() -> None:
        from nobleflow.worker.simulated import SimulatedGenerator

        profile = GeneratorProfile(
            SIMULATED_MODEL.name,
            SIMULATED_MODEL.fingerprint,
            slots,
            prefill_tokens_per_second,
            decode_tokens_per_second,
            prefill_chunk_tokens,
        )
        generator = SimulatedGenerator(profile, clock=time, timers=asyncio.get_running_loop(), random=Random())
        await serve_jobs(
            generator,
            dialer,
            router_urls=router_urls,
            uses_discovery=not no_discovery,
            notice_seconds=notice_seconds,
            print_event=print_event,
        )

    try:
        run_event_loop(serve())
    except WorkerRejectedError as error:
        raise CommandError(str(error)) from error


def _parse_router_urls(values: list[str], *, allow_plaintext: bool) -> list[str]:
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
    if not re.fullmatch(r"nfw\.[\w.-]{1,256}", text.strip(), re.ASCII):
        raise ConfigError(
            f"--credential-file or ${CREDENTIAL_VARIABLE} must hold the credential (nfw...) that "
            "`nobleflow volunteer enroll` printed"
        )
    return text.strip()
