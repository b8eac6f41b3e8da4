"""Popular OpenAI clients, used as their manuals show. Mirrors clients/javascript/test/applications.js."""

import asyncio
import contextlib
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import openai
from langchain_openai import ChatOpenAI

from nobleflow.client.openai import create_async_http_client, create_http_client
from tests.support.javascript import stream_script
from tests.support.waiting import wait_until

PROMPT = "Tell me about tides."
MESSAGES = [{"role": "user", "content": PROMPT}]
JAVASCRIPT_READERS = [
    f"{library} {api}" for library in ("sdk", "langchain", "vercel") for api in ("chat", "responses", "whole")
]
PYTHON_READERS = ["sdk chat", "sdk responses", "sdk whole", "langchain chat", "langchain responses"]
ASYNC_PYTHON_READERS = ["sdk chat", "sdk responses", "langchain chat"]


class Applications:
    """Reads one answer with each client at once. A reader whose name ends in `whole` does not stream."""

    def __init__(
        self,
        urls: Sequence[str],
        api_key: str,
        model: str,
        max_tokens: int,
        *,
        resumes: bool,
        ca_file: str | None = None,
    ) -> None:
        """With `resumes`, the clients get our transport. Without, they are unmodified and use the first URL."""
        self.texts: dict[str, str] = defaultdict(str)
        self._urls = urls
        self._api_key = api_key
        self._model = model
        self._max_tokens = max_tokens
        self._resumes = resumes
        self._ca_file = ca_file
        self.task = asyncio.create_task(self._read_answers())

    async def wait_until_streaming(self) -> None:
        names = JAVASCRIPT_READERS + PYTHON_READERS + ASYNC_PYTHON_READERS
        streaming_count = sum(not name.endswith("whole") for name in names)
        await wait_until(lambda: sum(map(bool, list(self.texts.values()))) >= streaming_count or self.task.done(), 60)
        assert not self.task.done(), self.task.result()

    async def wait_for_texts(self) -> list[str]:
        await self.task
        assert len(self.texts) == len(JAVASCRIPT_READERS + PYTHON_READERS + ASYNC_PYTHON_READERS)
        return list(self.texts.values())

    async def _read_answers(self) -> None:
        parameters = {"urls": self._urls, "api_key": self._api_key, "model": self._model, "resumes": self._resumes}
        records = stream_script(
            "applications.js", self._ca_file, readers=JAVASCRIPT_READERS, max_tokens=self._max_tokens, **parameters
        )
        loop = asyncio.get_running_loop()
        async with contextlib.aclosing(records):
            assert await anext(records) == {"is_loaded": True}
            with ThreadPoolExecutor(len(PYTHON_READERS)) as executor:
                await asyncio.gather(
                    self._collect_javascript_texts(records),
                    *(loop.run_in_executor(executor, self._collect_python_text, name) for name in PYTHON_READERS),
                    *map(self._collect_async_python_text, ASYNC_PYTHON_READERS),
                )

    async def _collect_javascript_texts(self, records: AsyncIterator[dict]) -> None:
        async for record in records:
            assert "error" not in record, record
            self.texts[f"javascript {record['reader']}"] += record["text"]

    def _collect_python_text(self, name: str) -> None:
        for text in self._read_texts(name):
            self.texts[f"python {name}"] += text

    async def _collect_async_python_text(self, name: str) -> None:
        async for text in self._read_async_texts(name):
            self.texts[f"async python {name}"] += text

    def _read_texts(self, name: str) -> Iterator[str]:
        options = self._build_options("http_client", create_http_client)
        if name.startswith("langchain"):
            model = self._create_langchain_model(use_responses_api=name.endswith("responses"), **options)
            yield from (chunk.text for chunk in model.stream(PROMPT))
            return
        with openai.OpenAI(**options) as sdk:
            if name == "sdk chat":
                with sdk.chat.completions.create(**self._build_chat_request(), stream=True) as chunks:
                    yield from (chunk.choices[0].delta.content or "" for chunk in chunks)
            elif name == "sdk responses":
                with sdk.responses.stream(**self._build_response_request()) as events:
                    yield from (getattr(event, "delta", "") for event in events)
            else:
                yield sdk.chat.completions.create(**self._build_chat_request()).choices[0].message.content

    async def _read_async_texts(self, name: str) -> AsyncIterator[str]:
        if name == "langchain chat":
            options = self._build_options("http_async_client", create_async_http_client)
            async for chunk in self._create_langchain_model(**options).astream(PROMPT):
                yield chunk.text
            return
        async with openai.AsyncOpenAI(**self._build_options("http_client", create_async_http_client)) as sdk:
            if name == "sdk chat":
                async for chunk in await sdk.chat.completions.create(**self._build_chat_request(), stream=True):
                    yield chunk.choices[0].delta.content or ""
            else:
                async for event in await sdk.responses.create(**self._build_response_request(), stream=True):
                    yield getattr(event, "delta", "")

    def _build_options(self, client_option: str, create_client) -> dict:
        options = {"api_key": self._api_key, "base_url": f"{self._urls[0]}/v1"}
        ssl_context = self._ca_file and ssl.create_default_context(cafile=self._ca_file)
        return options | ({client_option: create_client(self._urls, ssl_context=ssl_context)} if self._resumes else {})

    def _create_langchain_model(self, **options) -> ChatOpenAI:
        return ChatOpenAI(model=self._model, max_tokens=self._max_tokens, stream_usage=True, **options)

    def _build_chat_request(self) -> dict:
        return {"model": self._model, "messages": MESSAGES, "max_tokens": self._max_tokens}

    def _build_response_request(self) -> dict:
        return {"model": self._model, "input": PROMPT, "max_output_tokens": self._max_tokens}
