"""Observes a cluster from outside, through its public ports. It shares no code with the product's client."""

import asyncio
import contextlib
import itertools
import json
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import Any, NamedTuple

import aiohttp

from nobleflow.localcluster import LocalCluster, RouterNode, Wallet
from nobleflow.protocol.ledger import Audit
from tests.support.integration.scripted_worker import PROMPT_TOKEN_IDS, ScriptedWorker
from tests.support.waiting import wait_until

IDLE_TIMEOUT_SECONDS = 3
"""A connection without a byte for this long has failed; keepalives are promised every second."""
RETRY_TIMEOUT_SECONDS = 60
ENDLESS = 100_000
"""A max_tokens that no test reaches."""

Document = dict[str, Any]
ProbeFactory = Callable[..., Awaitable["Probe"]]


class Response(NamedTuple):
    status: int
    document: Document

    def get_error(self) -> tuple[int, str | None]:
        return self.status, self.document.get("error", {}).get("code")


class Stream:
    """A reader that resumes on the next router after any failure. It fails on a repeated or skipped offset."""

    def __init__(
        self,
        probe: "Probe",
        *,
        router: RouterNode | None,
        api_key: str,
        body: Document | None = None,
        idempotency_key: str | None = None,
        receipt: str = "",
        first_offset: int = 0,
    ) -> None:
        self.receipt = receipt
        self.api_key = api_key
        self.resume_token = ""
        self.token_ids: list[int] = []
        self.texts: list[str] = []
        self.end: Document | None = None
        """The end marker with its event name, or `{"event": "refused", "status", "code"}`."""
        self.keepalive_count = 0
        self.failures: list[str] = []
        self._probe = probe
        self._body = body
        self._idempotency_key = idempotency_key
        self._first_offset = first_offset
        self._task = asyncio.create_task(self._read_until_end(router))

    async def wait_for_receipt(self) -> str:
        return await self._wait_until(lambda: self.receipt)

    async def wait_for_new_tokens(self, token_count: int = 10) -> None:
        expected_count = len(self.token_ids) + token_count
        await self._wait_until(lambda: len(self.token_ids) >= expected_count)

    async def wait_for_end(self) -> Document:
        return await self._wait_until(lambda: self.end)

    async def disconnect(self) -> None:
        self._task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._task

    async def _wait_until(self, predicate: Any) -> Any:
        with contextlib.suppress(AssertionError):
            await wait_until(lambda: predicate() or self._task.done(), RETRY_TIMEOUT_SECONDS)
        if self._task.done() and not self._task.cancelled():
            self._task.result()
        assert predicate(), f"{self.receipt=}, token_count={len(self.token_ids)}, {self.end=}, {self.failures[-6:]=}"
        return predicate()

    async def _read_until_end(self, first_router: RouterNode | None) -> None:
        async for router in self._probe.iterate_routers(first_router):
            try:
                # A new worker's slots take a gossip round to reach this router.
                while (failure := await self._read_response(router)) == "429 overloaded":
                    await asyncio.sleep(0.05)
            except (aiohttp.ClientError, TimeoutError) as error:
                failure = repr(error)
            if self.end:
                return
            self.failures.append(f"{router.node_id}: {failure}")

    async def _read_response(self, router: RouterNode) -> str:
        headers = {"Authorization": f"Bearer {self.api_key}"}
        if self.receipt:
            next_offset = self._first_offset + len(self.token_ids)
            parameters = {"after": next_offset - 1} if next_offset else {}
            url = f"{router.url}/v1/streams/{self.receipt}"
            request = self._probe.session.get(url, params=parameters, headers=headers)
        else:
            headers |= {"Idempotency-Key": self._idempotency_key} if self._idempotency_key else {}
            request = self._probe.session.post(
                f"{router.url}/v1/streams", json=self._body, headers=headers, timeout=self._probe.creation_timeout
            )
        async with request as response:
            if not response.ok:
                code = (await response.json())["error"]["code"]
                if response.status not in (429, 503):
                    self.end = {"event": "refused", "status": response.status, "code": code}
                return f"{response.status} {code}"
            while frame := await response.content.readuntil(b"\n\n"):
                if frame.startswith(b":"):
                    self.keepalive_count += 1
                elif frame.endswith(b"\n\n") and (failure := self._record_event(frame)):
                    return failure
        return "closed without an end marker"

    def _record_event(self, frame: bytes) -> str | None:
        assert self.end is None, f"{frame=} follows the end marker"
        fields = dict(line.decode().split(": ", 1) for line in frame.splitlines() if line)
        data = json.loads(fields["data"])
        match fields["event"]:
            case "accepted":
                self.receipt, self.resume_token = data["receipt"], data["resume_token"]
            case "tokens":
                assert data["offset"] == self._first_offset + len(self.token_ids)
                assert int(fields["id"]) == data["offset"] + len(data["token_ids"]) - 1
                assert len(data["texts"]) == len(data["token_ids"])
                self.token_ids += data["token_ids"]
                self.texts += data["texts"]
            case "error":
                assert data["error"]["code"] == "unavailable"
                return "event unavailable"
            case name:
                assert name in ("done", "interrupted")
                assert data["token_count"] == self._first_offset + len(self.token_ids)
                reason = data["reason"] if name == "done" else data["error"]["code"]
                self.end = {"event": name, "reason": reason, "token_count": data["token_count"]}
        return None


def build_done(token_count: int, reason: str = "length") -> Document:
    return {"event": "done", "reason": reason, "token_count": token_count}


def build_refusal(status: int, code: str) -> Document:
    return {"event": "refused", "status": status, "code": code}


class Probe:
    """Requests are paid by a wallet of this probe's own, so that balances can be asserted exactly."""

    def __init__(self, cluster: LocalCluster, wallet: Wallet, initial_balance: int) -> None:
        self.cluster = cluster
        self.wallet = wallet
        self.initial_balance = initial_balance
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True, ssl=cluster.tls_context or True),
            timeout=aiohttp.ClientTimeout(sock_connect=IDLE_TIMEOUT_SECONDS, sock_read=IDLE_TIMEOUT_SECONDS),
            read_bufsize=1 << 22,
        )
        self.creation_timeout = self.session.timeout
        self._streams: list[Stream] = []
        self._workers: list[ScriptedWorker] = []

    async def close(self) -> None:
        await asyncio.gather(*(stream.disconnect() for stream in self._streams), return_exceptions=True)
        await self.session.close()
        await asyncio.gather(*(worker.close() for worker in self._workers))

    async def add_scripted_worker(
        self, router: RouterNode | None = None, slot_count: int = 8, model: str = "", capabilities: tuple[str, ...] = ()
    ) -> ScriptedWorker:
        """The default `router` is the first one, to which requests go first too."""
        worker = ScriptedWorker(self.cluster, len(self._workers), slot_count)
        worker.model_name = model or worker.model_name
        worker.capabilities = capabilities
        self._workers.append(worker)
        await worker.connect(router or self.cluster.routers[0])
        return worker

    def build_body(self, max_tokens: int | None, **fields: Any) -> Document:
        defaults = {"model": self.cluster.model, "prompt_token_ids": PROMPT_TOKEN_IDS, "ignore_eos": True}
        return defaults | {"max_tokens": max_tokens} | fields

    def create_stream(
        self,
        max_tokens: int | None,
        *,
        router: RouterNode | None = None,
        idempotency_key: str | None = "",
        **fields: Any,
    ) -> Stream:
        """The default `idempotency_key` is a new one."""
        key = uuid.uuid4().hex if idempotency_key == "" else idempotency_key
        return self._add_stream(router=router, body=self.build_body(max_tokens, **fields), idempotency_key=key)

    async def start_stream(self, max_tokens: int, **arguments: Any) -> Stream:
        """Return a stream in the middle of its answer."""
        stream = self.create_stream(max_tokens, **arguments)
        await stream.wait_for_new_tokens()
        return stream

    def resume_stream(self, receipt: str, *, router: RouterNode | None = None, first_offset: int = 0) -> Stream:
        return self._add_stream(router=router, receipt=receipt, first_offset=first_offset)

    async def iterate_routers(self, first_router: RouterNode | None = None) -> AsyncIterator[RouterNode]:
        """Yield the routers in turn, except those that are paused or down, without end."""
        routers = self.cluster.routers
        for index in itertools.count(routers.index(first_router) if first_router else 0):
            router = routers[index % len(routers)]
            if router.is_running and not router.is_paused:
                yield router
            await asyncio.sleep(0.05)

    async def send_request(
        self, method: str, path: str, *, token: str | None = None, router: RouterNode | None = None, **arguments: Any
    ) -> Response:
        """Return the first answer that is not a 503. The default `token` is the wallet's API key."""
        headers = {"Authorization": f"Bearer {token or self.wallet.api_key}"} | arguments.pop("headers", {})
        async with asyncio.timeout(RETRY_TIMEOUT_SECONDS):
            async for candidate in self.iterate_routers(router):
                with contextlib.suppress(aiohttp.ClientError, aiohttp.ServerTimeoutError):
                    async with self.session.request(
                        method, candidate.url + path, headers=headers, **arguments
                    ) as reply:
                        if reply.status != 503:
                            return Response(reply.status, await reply.json())
        raise AssertionError("unreachable")

    async def get_document(self, path: str, *, token: str | None = None) -> Document:
        response = await self.send_request("GET", path, token=token)
        assert response.status == 200, response
        return response.document

    async def cancel_stream(self, stream: Stream, *, router: RouterNode | None = None) -> Document:
        """Return the end marker that the reader of `stream` gets."""
        response = await self.send_request("POST", f"/v1/streams/{stream.receipt}/cancel", router=router)
        assert response.status == 200, response
        return await stream.wait_for_end()

    async def inspect_stream(self, receipt: str) -> Document:
        return await self.get_document(f"/admin/streams/{receipt}", token=self.cluster.admin_token)

    async def find_leader(self, stream: Stream) -> RouterNode:
        leader = self.cluster.get_node((await self.inspect_stream(stream.receipt))["leader_router_id"])
        assert isinstance(leader, RouterNode)
        return leader

    async def list_assignments(self, stream: Stream) -> list[tuple[int, str, int]]:
        """Return the epoch, worker id and start offset of each assignment."""
        assignments = (await self.inspect_stream(stream.receipt))["assignments"]
        return [(entry["epoch"], entry["worker_id"], entry["start_offset"]) for entry in assignments]

    async def wait_for_segment_phase(self, stream: Stream, phase: str) -> None:
        async def have_all_members_phase() -> bool:
            segment = await self.get_document(f"/admin/segments/{stream.receipt}", token=self.cluster.admin_token)
            return [member["phase"] for member in segment["members"]] == [phase] * 3

        await wait_until(have_all_members_phase, RETRY_TIMEOUT_SECONDS, interval_seconds=0.1)

    async def wait_for_settlement(self, receipt: str) -> Document:
        async def get_settled_receipt() -> Document | None:
            document = await self.get_document(f"/v1/receipts/{receipt}")
            return document if document["state"] == "settled" else None

        return await wait_until(get_settled_receipt, RETRY_TIMEOUT_SECONDS, interval_seconds=0.1)

    async def verify_streams(self, *streams: Stream) -> None:
        """Assert every promise for `streams`, which must be all that this wallet was charged for.

        Each reads the same from every running router and is charged exactly its tokens. Only the last worker of a
        done stream earns, and only for its own tokens. No reservation is left, and the ledger's audit balances.
        """
        for stream in streams:
            end = await stream.wait_for_end()
            await self.verify_replay(stream, [router for router in self.cluster.routers if router.is_running])
            assignments = await self.list_assignments(stream)
            assert [epoch for epoch, _, _ in assignments] == list(range(1, len(assignments) + 1))
            is_paid = end["event"] == "done" and assignments
            payee = assignments[-1][1] if is_paid else None
            # A worker that lost a stream without a reader can be chosen again, and then earns both epochs.
            paid_assignments = [assignment for assignment in assignments if assignment[1] == payee]
            assert paid_assignments == assignments[len(assignments) - len(paid_assignments) :]
            amount = end["token_count"] - paid_assignments[0][2] if is_paid else 0
            receipt = await self.wait_for_settlement(stream.receipt)
            assert (receipt["charged"], receipt["paid_worker_id"], receipt["paid_amount"]) == (
                len(stream.token_ids),
                payee,
                amount,
            )
        await self.verify_balance(sum(len(stream.token_ids) for stream in streams))

    async def verify_replay(self, stream: Stream, routers: Iterable[RouterNode], first_offset: int = 0) -> None:
        for replay in [self.resume_stream(stream.receipt, router=item, first_offset=first_offset) for item in routers]:
            assert await replay.wait_for_end() == stream.end
            assert replay.token_ids == stream.token_ids[first_offset:]
            assert replay.texts == stream.texts[first_offset:]

    async def verify_balance(self, charged_count: int) -> None:
        async def has_no_reservation() -> bool:
            return bool((await self.get_document("/v1/wallet"))["reserved"] == 0)

        await wait_until(has_no_reservation, RETRY_TIMEOUT_SECONDS, interval_seconds=0.1)
        wallet = await self.get_document("/v1/wallet")
        assert wallet["balance"] == wallet["available"] == self.initial_balance - charged_count
        assert (await self.cluster.ledger_client.execute(Audit(), timeout_seconds=30)).violations == []

    async def get_earnings(self, *worker_ids: str) -> list[int]:
        return await self.cluster.ledger_client.get_earnings(worker_ids)

    def _add_stream(self, **arguments: Any) -> Stream:
        self._streams.append(Stream(self, api_key=self.wallet.api_key, **arguments))
        return self._streams[-1]
