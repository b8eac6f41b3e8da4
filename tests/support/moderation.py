"""A moderation service on loopback, which flags FLAGGED_TEXT and can be made to fail."""

import asyncio
import contextlib

from aiohttp import web
from aiohttp.test_utils import TestServer

FLAGGED_TEXT = "forbidden"


class ModerationService:
    def __init__(self):
        self.inputs, self.headers = [], []
        self.fixed_response = None
        """A status and a body."""
        self.refused_wallet_id = None
        self.disconnect_count = 0
        self.delay_seconds = 0.0
        self.may_answer = asyncio.Event()
        self.may_answer.set()
        application = web.Application(client_max_size=8 << 20)
        application.router.add_post("/v1/moderations", self._answer_request)
        self.server = TestServer(application)

    @property
    def url(self):
        return str(self.server.make_url("/v1/moderations"))

    async def _answer_request(self, request):
        text = (await request.json())["input"]
        self.inputs.append(text)
        self.headers.append(request.headers)
        await self.may_answer.wait()
        await asyncio.sleep(self.delay_seconds)
        if self.disconnect_count:
            self.disconnect_count -= 1
            request.transport.close()
        if self.refused_wallet_id and request.headers.get("Nobleflow-Wallet-Id") == self.refused_wallet_id:
            return web.Response(status=429)
        if self.fixed_response:
            return web.Response(
                status=self.fixed_response[0], body=self.fixed_response[1], headers={"Location": self.url}
            )
        is_flagged = FLAGGED_TEXT in text
        categories = {"violence": is_flagged, "hate": False, "illicit": None}
        return web.json_response({"id": "modr-1", "results": [{"flagged": is_flagged, "categories": categories}]})


@contextlib.asynccontextmanager
async def serve_moderation(tls_context=None):
    service = ModerationService()
    await service.server.start_server(ssl=tls_context)
    async with service.server:
        yield service
        service.may_answer.set()
