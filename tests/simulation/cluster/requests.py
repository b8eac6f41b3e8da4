"""What a client asks for, and its HTTP requests in each of the three APIs."""

import json
from dataclasses import dataclass, replace

from nobleflow.protocol.credentials import Secrets, sign_api_key
from nobleflow.protocol.generation import SIMULATED_MODEL
from tests.support.structured_output import PEOPLE, TOOLS

SECRETS = Secrets(["c" * 32], ["s" * 32], ["a" * 32])

_PATHS = {"native": "/v1/streams", "chat": "/v1/chat/completions", "responses": "/v1/responses"}


@dataclass(frozen=True, kw_only=True)
class StreamRequest:
    wallet_id: str
    key_id: str
    """Unique, so that the ledger's operations tell which request a receipt belongs to."""
    answer_length: int
    """It is sent as the seed, from which the simulated workers read it."""
    max_tokens: int | None = 200
    prompt_length: int = 20
    prompt_token_ids: tuple[int, ...] = ()
    """Replaces `prompt_length` equal ids."""
    api: str = "native"
    has_messages: bool = False
    """Whether the native API gets messages and not token ids. Only messages get characters that span two tokens."""
    ignores_eos: bool = False
    is_streaming: bool = True
    is_background: bool = False
    stop: tuple[str, ...] = ()
    idempotency_key: str | None = None
    service_tier: str | None = None
    is_sdk: bool = False
    """Whether the request has the retry count header of OpenAI's SDKs."""
    numbers_attempts: bool = False
    """As our clients do."""
    constraint: str | None = None
    """`people` asks for such JSON, and `words` allows text of `answer_length` tokens.

    `tools` needs the native API, whose text has the calls.
    """

    @property
    def has_key(self):
        """Whether a repeat of the request can find its stream."""
        return self.idempotency_key is not None

    @property
    def is_keyless_sdk_call(self):
        return self.is_sdk and not self.has_key

    def get_attempt_key_id(self, retry_count):
        """An attempt that the router cannot relate to its call gets an API key of its own."""
        return self.key_id if self.has_key or self.is_sdk else f"{self.key_id}-{retry_count}"

    def encode_creation(self, retry_count):
        headers = {"Idempotency-Key": self.idempotency_key} if self.idempotency_key else {}
        if self.numbers_attempts:
            headers |= {"Nobleflow-Attempt": retry_count, "Nobleflow-Resumable": "true"}
        if self.is_sdk:
            headers["X-Stainless-Retry-Count"] = retry_count
        attempt = replace(self, key_id=self.get_attempt_key_id(retry_count))
        return attempt.encode_http("POST", _PATHS[self.api], headers, json.dumps(self._build_body()).encode())

    def encode_read(self, receipt, cursor):
        """`cursor` is the last offset, or the last sequence number of the Responses API; -1 if there is none."""
        if self.api == "responses":
            return self.encode_http("GET", f"/v1/responses/{receipt}?stream=true&starting_after={cursor}")
        return self.encode_http("GET", f"/v1/streams/{receipt}?after={cursor}")

    def encode_cancellation(self, receipt):
        return self.encode_http("POST", f"/v1/streams/{receipt}/cancel")

    def encode_http(self, method, target, headers=None, body=b""):
        fields = {
            "Host": "router",
            "Authorization": f"Bearer {sign_api_key(SECRETS, self.wallet_id, self.key_id)}",
            "Content-Length": len(body),
            **(headers or {}),
        }
        lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items()), "", ""]
        return "\r\n".join(lines).encode() + body

    def _build_body(self):
        messages = [{"role": "user", "content": "word" * max(self.prompt_length - 4, 1)}]
        body = {"model": SIMULATED_MODEL.name, "seed": self.answer_length, "stop": self.stop or None}
        body["ignore_eos"] = self.ignores_eos
        if self.service_tier:
            body["service_tier"] = self.service_tier
        if self.constraint in ("tools", "words"):
            body["tools"] = TOOLS
        if self.constraint == "words":
            item = {"type": "function_call_output", "call_id": "call", "output": "Done"}
            messages += [
                item if self.api == "responses" else {"role": "tool", "tool_call_id": "call", "content": "Done"}
            ]
        elif self.constraint == "people":
            output_format = {"type": "json_schema", "schema": PEOPLE}
            is_nested = self.api == "responses"
            body |= {"text": {"format": output_format}} if is_nested else {"response_format": output_format}
        if self.api == "native":
            token_ids = self.prompt_token_ids or [1] * self.prompt_length
            prompt = {"messages": messages} if self.has_messages else {"prompt_token_ids": token_ids}
            return body | prompt | {"max_tokens": self.max_tokens, "background": self.is_background}
        body["stream"] = self.is_streaming
        if self.api == "chat":
            options = {"include_usage": True} if self.is_streaming else None
            return body | {"messages": messages, "max_tokens": self.max_tokens, "stream_options": options}
        return body | {"input": messages, "max_output_tokens": self.max_tokens, "background": self.is_background}
