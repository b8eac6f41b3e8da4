"""Asks a service that speaks OpenAI's moderation API. Only routers that have one import it, because of aiohttp."""

import asyncio
import logging
import ssl
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Annotated
from urllib.parse import quote

import aiohttp
import msgspec

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.vocabulary import Vocabulary

MAX_PENDING_CALLS = 256
"""Of one process. Each takes a descriptor of PUBLIC_RESERVED_DESCRIPTORS."""
MAX_RESPONSE_BYTES = 1 << 20
PROBE_TEXT = "user: Hello"

logger = logging.getLogger(__name__)


class _Result(msgspec.Struct):
    flagged: bool
    categories: dict[str, bool | None] | None = None


class _Verdict(msgspec.Struct):
    results: Annotated[list[_Result], msgspec.Meta(min_length=1)]


_decode_verdict = msgspec.json.Decoder(_Verdict).decode


class ModerationClient:
    """Implements Moderator. Create it in the event loop."""

    def __init__(
        self,
        url: str,
        *,
        token: str,
        timeout_seconds: float,
        tls_context: ssl.SSLContext,
        get_vocabularies: Callable[[], Mapping[str, Vocabulary]],
    ) -> None:
        self._url = url
        self.token, self.timeout_seconds, self.tls_context = token, timeout_seconds, tls_context
        self._get_vocabularies = get_vocabularies
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=MAX_PENDING_CALLS, ssl=tls_context),
            headers={"Content-Type": "application/json"},
            cookie_jar=aiohttp.DummyCookieJar(),
        )
        self._pending_counts: Counter[str] = Counter()
        """By wallet."""
        self.is_failing = False
        self.accepted_headers: dict[str, str] = {}
        self._failed_headers: dict[str, str] = {}
        self.outcome_counts: Counter[str] = Counter()

    async def close(self) -> None:
        await self._session.close()

    def get_vocabulary(self, model: str) -> Vocabulary:
        if (vocabulary := self._get_vocabularies().get(model)) is None:
            raise RequestError("unavailable", f"{model=} has just been removed from this router")
        return vocabulary

    async def check_prompt(self, request: NewStream, text: str) -> None:
        # A wallet gets at most as many calls as remain free, so it cannot use up those of the others.
        if self._pending_counts[request.wallet_id] >= MAX_PENDING_CALLS - self._pending_counts.total():
            self.outcome_counts["overloaded"] += 1
            raise RequestError("overloaded", "too many of the wallet's prompts are waiting for moderation")
        wallet_count = Counter([request.wallet_id])
        self._pending_counts += wallet_count
        headers = {
            "Nobleflow-Wallet-Id": request.wallet_id,
            "Nobleflow-Key-Id": request.key_id,
            "Nobleflow-Model": quote(request.model),
        }
        try:
            verdict = await self._call_service(headers, text)
        finally:
            self._pending_counts -= wallet_count
        if verdict is None:
            self.outcome_counts["failed"] += 1
            raise RequestError("unavailable", "the moderation service gave no verdict on the prompt")
        flagged_results = [result for result in verdict.results if result.flagged]
        self.outcome_counts["flagged" if flagged_results else "allowed"] += 1
        if flagged_results:
            names = {name for result in flagged_results for name, is_set in (result.categories or {}).items() if is_set}
            categories = ", ".join(sorted(names)) or "unspecified"
            fields = {"wallet_id": request.wallet_id, "key_id": request.key_id, "categories": categories}
            logger.info("prompt flagged", extra=fields)
            # Libraries on top of OpenAI's SDK look for the code in the message.
            message = f"moderation has flagged the prompt (content_policy_violation): {categories}"
            raise RequestError("content_policy_violation", message)

    async def probe_service(self, headers: dict[str, str]) -> None:
        await self._call_service(headers or self.accepted_headers or self._failed_headers, PROBE_TEXT)

    async def _call_service(self, headers: dict[str, str], text: str) -> _Verdict | None:
        try:
            async with asyncio.timeout(self.timeout_seconds):
                verdict = await self._fetch_verdict(headers, text)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            self._failed_headers = headers
            self._record_failure(error)
            return None
        self.accepted_headers = headers
        if self.is_failing:
            self.is_failing = False
            logger.info("moderation service answers again")
        return verdict

    async def _fetch_verdict(self, headers: dict[str, str], text: str) -> _Verdict:
        body = msgspec.json.encode({"input": text})
        headers = headers | ({"Authorization": f"Bearer {self.token}"} if self.token else {})
        try:
            return await self._send_request(body, headers)
        except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError, aiohttp.ClientConnectionResetError):
            # The service may have closed an idle connection just as it was reused, and aiohttp repeats no POST.
            return await self._send_request(body, headers)

    async def _send_request(self, body: bytes, headers: dict[str, str]) -> _Verdict:
        async with self._session.post(self._url, data=body, headers=headers, allow_redirects=False) as response:
            if response.status != 200:
                raise ValueError(f"status={response.status} must be 200")
            content = bytearray()
            async for chunk in response.content.iter_any():
                content += chunk
                if len(content) > MAX_RESPONSE_BYTES:
                    raise ValueError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        return _decode_verdict(content)

    def _record_failure(self, error: Exception) -> None:
        if not self.is_failing:
            self.is_failing = True
            reason = str(error) or f"no response within moderation_timeout_seconds={self.timeout_seconds}"
            logger.warning("moderation service failed", extra={"reason": reason})
