"""`nobleflow chat`: one answer, or a conversation, from the terminal."""

import asyncio
import ssl
import sys
from dataclasses import dataclass
from typing import Annotated

import typer

from nobleflow.cli.common import (
    DEFAULT_DATA_DIR,
    AllowPlaintextOption,
    ApiKeyOption,
    CommandError,
    DataDirOption,
    ExitCode,
    JsonOption,
    RouterUrlOption,
    TlsCaFileOption,
    escape_control_characters,
    print_error,
    print_json,
    resolve_api_key,
    resolve_router_urls,
)
from nobleflow.client import (
    ApiError,
    AsyncClient,
    AsyncStream,
    ClusterUnreachableError,
    NobleflowError,
    StreamInterruptedError,
)
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_client_context
from nobleflow.protocol.client_api import Message

app = typer.Typer()

_CANCEL_TIMEOUT_SECONDS = 5.0
_WAIT_NOTICE_SECONDS = 3.0


@dataclass(kw_only=True)
class _Chat:
    router_urls: list[str]
    api_key: str
    ssl_context: ssl.SSLContext | None
    model: str | None
    max_tokens: int | None
    ignore_eos: bool
    as_json: bool
    messages: list[Message]

    def create_client(self, retry_timeout_seconds: float = 60.0) -> AsyncClient:
        try:
            return AsyncClient(
                self.router_urls,
                self.api_key,
                retry_timeout_seconds=retry_timeout_seconds,
                ssl_context=self.ssl_context,
            )
        except ValueError as error:
            raise ConfigError(str(error)) from error

    async def check_connection(self) -> None:
        """Ask each router once, so that a wrong URL or key fails at once, and choose the default model."""
        async with self.create_client(retry_timeout_seconds=0) as client:
            model_names = await client.list_models()
        self.model = self.model or model_names[0]

    async def answer_prompt(self, prompt: str) -> None:
        assert self.model is not None
        messages: list[Message] = [*self.messages, {"role": "user", "content": _replace_invalid_unicode(prompt)}]
        async with self.create_client() as client:
            stream = client.create_stream(
                model=self.model, messages=messages, max_tokens=self.max_tokens, ignore_eos=self.ignore_eos
            )
            notice = asyncio.get_running_loop().call_later(_WAIT_NOTICE_SECONDS, _print_wait_notice, stream)
            try:
                text = await self._print_answer(stream)
            except asyncio.CancelledError:
                # Ctrl-C. A disconnect alone would hold the reservation for the whole resume window.
                if stream.receipt is not None:
                    await _cancel_stream(client, stream.receipt)
                raise
            finally:
                notice.cancel()
        self.messages = [*messages, {"role": "assistant", "content": text}]

    async def _print_answer(self, stream: AsyncStream) -> str:
        texts: list[str] = []
        try:
            async for tokens in stream:
                texts += tokens.texts
                if not self.as_json:
                    print(escape_control_characters(tokens.text, keep="\n\t"), end="", flush=True)
        except StreamInterruptedError as error:
            self._print_summary(stream, texts, error.code)
            raise
        except ClusterUnreachableError:
            if stream.receipt is not None:
                self._print_summary(stream, texts, "unreachable")
            raise
        assert stream.done is not None
        self._print_summary(stream, texts, stream.done.reason)
        if stream.done.reason == "invalid_prompt":
            raise ApiError(400, "invalid", "the prompt does not fit the model's context_tokens or chat template")
        return "".join(texts)

    def _print_summary(self, stream: AsyncStream, texts: list[str], reason: str) -> None:
        if self.as_json:
            print_json({"receipt": stream.receipt, "text": "".join(texts), "token_count": len(texts), "reason": reason})
        else:
            print(flush=True)
            summary = f"[{len(texts)} tokens, {reason}, receipt {stream.receipt}]"
            print(escape_control_characters(summary), file=sys.stderr)


@app.command("chat")
def run_chat(
    prompt: Annotated[
        str | None, typer.Argument(help="Default: standard input, or a conversation on a terminal.")
    ] = None,
    model: Annotated[str | None, typer.Option(help="Default: the cluster's first model.")] = None,
    system: Annotated[str | None, typer.Option(help="A system message.")] = None,
    max_tokens: Annotated[int | None, typer.Option(min=1, help="The most tokens, and credits, of an answer.")] = None,
    ignore_eos: Annotated[bool, typer.Option("--ignore-eos", help="Let each answer run to max-tokens.")] = False,
    router_url: RouterUrlOption = None,
    api_key: ApiKeyOption = None,
    tls_ca_file: TlsCaFileOption = None,
    allow_plaintext: AllowPlaintextOption = False,
    data_dir: DataDirOption = DEFAULT_DATA_DIR,
    as_json: JsonOption = False,
) -> None:
    """Stream an answer. It continues unbroken if a worker or a router fails. Ctrl-C cancels it."""
    chat = _Chat(
        router_urls=resolve_router_urls(router_url, data_dir, allow_plaintext=allow_plaintext),
        api_key=resolve_api_key(api_key, data_dir),
        ssl_context=create_client_context(tls_ca_file),
        model=model and _replace_invalid_unicode(model),
        max_tokens=max_tokens,
        ignore_eos=ignore_eos,
        as_json=as_json,
        messages=[] if system is None else [{"role": "system", "content": _replace_invalid_unicode(system)}],
    )
    try:
        asyncio.run(chat.check_connection())
        if prompt is None and sys.stdin.isatty():
            _run_conversation(chat)
            return
        prompt = sys.stdin.buffer.read().decode(errors="replace") if prompt is None else prompt
        if not prompt.strip():
            raise ConfigError("the prompt is empty; give it as an argument or on standard input")
        asyncio.run(chat.answer_prompt(prompt))
    except ClusterUnreachableError as error:
        raise CommandError(str(error), ExitCode.UNREACHABLE) from error
    except NobleflowError as error:
        is_invalid = isinstance(error, ApiError) and error.code in ("invalid", "too_large")
        raise CommandError(str(error), ExitCode.INVALID if is_invalid else ExitCode.FAILURE) from error


def _run_conversation(chat: _Chat) -> None:
    import readline  # noqa: F401  (Importing it gives `input` line editing and history.)

    print(f"Chatting with {chat.model!r}. Ctrl-C cancels an answer; Ctrl-D exits.", file=sys.stderr)
    while True:
        try:
            prompt = input("> ")
        except EOFError:
            print()
            return
        try:
            if prompt.strip():
                asyncio.run(chat.answer_prompt(prompt))
        except KeyboardInterrupt:
            continue
        except NobleflowError as error:
            print_error(str(error))


def _print_wait_notice(stream: AsyncStream) -> None:
    if stream.receipt is None:
        print("[not accepted yet: no worker is free, or the cluster is unavailable; retrying]", file=sys.stderr)


async def _cancel_stream(client: AsyncClient, receipt: str) -> None:
    try:
        token_count = await asyncio.wait_for(client.cancel_stream(receipt), _CANCEL_TIMEOUT_SECONDS)
    except (NobleflowError, TimeoutError):
        print_error(f"{receipt=} could not be cancelled; it ends by itself after the resume window")
    else:
        print(f"\n[{token_count} tokens, cancelled, receipt {escape_control_characters(receipt)}]", file=sys.stderr)


def _replace_invalid_unicode(text: str) -> str:
    """Arguments that are not UTF-8 arrive with lone surrogates, which JSON cannot carry."""
    return text.encode(errors="replace").decode()
