"""Reads the models' entries and the sampled streams from the routers' admin routes."""

import ssl
from collections import deque
from collections.abc import Sequence
from typing import TypeVar

import aiohttp
import msgspec

from nobleflow.protocol.credentials import Secrets
from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.streams import StreamSummary

REQUEST_TIMEOUT_SECONDS = 8.0

_DocumentT = TypeVar("_DocumentT")


class RoutersUnavailableError(Exception):
    pass


class RouterClient:
    def __init__(
        self, session: aiohttp.ClientSession, urls: Sequence[str], secrets: Secrets, tls_context: ssl.SSLContext
    ) -> None:
        """`secrets` may change in place."""
        self._session = session
        self._urls = deque(urls)
        self._secrets = secrets
        self._tls_context = tls_context

    async def fetch_models(self) -> dict[str, ModelConfig]:
        if (models := await self._fetch_document("/admin/audits/models", list[ModelConfig])) is None:
            raise RoutersUnavailableError(f"{self._urls[0]} has no route for audits; upgrade it")
        return {model.name: model for model in models}

    async def fetch_stream(self, receipt: str) -> StreamSummary | None:
        """Return None if the stream has expired or was deleted."""
        return await self._fetch_document(f"/admin/audits/streams/{receipt}", StreamSummary)

    async def _fetch_document(self, path: str, document_type: type[_DocumentT]) -> _DocumentT | None:
        failures = []
        for url in list(self._urls):
            try:
                async with self._session.get(
                    url + path,
                    headers={"Authorization": f"Bearer {self._secrets.admin_tokens[0]}"},
                    ssl=self._tls_context,
                    allow_redirects=False,
                    timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
                ) as response:
                    if response.status == 200:
                        return msgspec.json.decode(await response.read(), type=document_type)
                    if response.status in (404, 410):
                        return None
                    failures.append(f"{url}: HTTP {response.status}")
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                failures.append(f"{url}: {error!r}")
            self._urls.rotate(-1)
        raise RoutersUnavailableError(f"no router answered {path} ({'; '.join(failures)})")
