"""The one client of every compared system: a streamed OpenAI chat completion on its own connection."""

import asyncio
import re
import time
from collections.abc import Callable

import msgspec

from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.protocol.generation import SIMULATED_MODEL

TokenHandler = Callable[[list[int], float], None]

_TEXT = re.compile(rb'"content":"([^"]+)"')


class _CompletionProtocol(asyncio.Protocol):
    def __init__(self, handle_tokens: TokenHandler) -> None:
        self.finished = asyncio.Event()
        self.error: str | None = "the response ended without [DONE]"
        self._handle_tokens = handle_tokens
        self._parser = EventStreamParser()

    def data_received(self, data: bytes) -> None:
        now = time.monotonic()
        for name, _, event in self._parser.parse_events(data):
            if self.finished.is_set():
                return
            if name == b"error" or b'"error":' in event:
                self.error = f"status {self._parser.status}: {event[:120].decode(errors='replace')}"
                self.finished.set()
            elif text := _TEXT.search(event):
                self._handle_tokens(list(map(int, text[1].split(b"t")[1:])), now)
            elif event == b"[DONE]":
                self.error = None
        if self._parser.is_complete:
            self.finished.set()

    def connection_lost(self, error: Exception | None) -> None:
        self.finished.set()


async def stream_completion(
    port: int, api_key: str, prompt_token_ids: list[int], max_tokens: int, seed: int, handle_tokens: TokenHandler
) -> str | None:
    """Pass each event's token ids and arrival time to `handle_tokens`. Token N has the text ` tN`.

    Return None if the stream ended with its done marker, otherwise a description of the error.
    """
    messages = [{"role": "user", "content": "".join(f" t{token_id}" for token_id in prompt_token_ids)}]
    body = {
        "model": SIMULATED_MODEL.name,
        "messages": messages,
        "max_completion_tokens": max_tokens,
        "seed": seed,
        "stream": True,
    }
    content = msgspec.json.encode(body)
    head = (
        f"POST /v1/chat/completions HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {api_key}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n\r\n"
    )
    protocol = _CompletionProtocol(handle_tokens)
    transport, _ = await asyncio.get_running_loop().create_connection(lambda: protocol, "127.0.0.1", port)
    try:
        transport.write(head.encode() + content)
        await protocol.finished.wait()
        return protocol.error
    finally:
        transport.close()
