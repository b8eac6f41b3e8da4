"""Makes the same calls through the transport of each official SDK. Mirrors transport_calls.js."""

import asyncio
from dataclasses import asdict, dataclass

import openai

from nobleflow.client.openai import create_http_client
from tests.support.javascript import run_script

LANGUAGES = ["python", "javascript"]
TIMEOUT_ERRORS = {"python": "APITimeoutError", "javascript": "APIConnectionTimeoutError"}


@dataclass
class Call:
    max_tokens: int = 100
    stream: bool = False
    closes_at_once: bool = False
    timeout_seconds: float = 600
    max_retries: int = 2


async def run_calls(
    language: str, urls: list[str], api_key: str, model: str, *calls: Call, base_path: str = "/v1", **options: float
) -> list[str]:
    """Return each call's text, or the name of its error. `options` are those of the Python transport."""
    base_url = urls[0] + base_path
    if language == "javascript":
        names = {"retry_timeout_seconds": "retryTimeoutMs", "hedge_after_seconds": "hedgeAfterMs"}
        parameters = {"urls": urls, "api_key": api_key, "base_url": base_url, "model": model}
        options = {names[name]: 1000 * value for name, value in options.items()}
        return await run_script("transport_calls.js", calls=list(map(asdict, calls)), options=options, **parameters)
    sdk = openai.OpenAI(api_key=api_key, base_url=base_url, http_client=create_http_client(urls, **options))
    try:
        return [await asyncio.to_thread(_read_text, sdk, model, call) for call in calls]
    finally:
        await asyncio.to_thread(sdk.close)


def _read_text(sdk: openai.OpenAI, model: str, call: Call) -> str:
    try:
        result = sdk.with_options(timeout=call.timeout_seconds, max_retries=call.max_retries).chat.completions.create(
            model=model,
            messages=[{"role": "user", "content": "Hello"}],
            max_tokens=call.max_tokens,
            stream=call.stream,
            extra_body={"ignore_eos": True},
        )
        if not call.stream:
            return result.choices[0].message.content
        with result:
            return "" if call.closes_at_once else "".join(chunk.choices[0].delta.content or "" for chunk in result)
    except openai.OpenAIError as error:
        return type(error).__name__
