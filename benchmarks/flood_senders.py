"""Senders that stay within a router's limits and take as much of it as they can, each on a local cluster."""

import asyncio
import contextlib
import itertools
import json
import ssl
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from urllib.parse import urlsplit

from nobleflow.localcluster import LocalCluster
from nobleflow.protocol import worker as frames
from nobleflow.protocol.credentials import sign_worker_credential, verify_api_key
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import build_process_id, build_receipt, build_segment_id

_BINARY, _PING = 2, 9


@dataclass(frozen=True)
class Flood:
    """Each connection sends `first_data`, then `repeated_data` without end, and is replaced when it is closed."""

    url: str
    connection_count: int
    first_data: bytes = b""
    repeated_data: bytes = b""

    async def send_data(self, tls_context: ssl.SSLContext | None, counts: Counter[str]) -> None:
        """Run until cancelled."""
        await asyncio.gather(*(self._run_connections(tls_context, counts) for _ in range(self.connection_count)))

    async def _run_connections(self, tls_context: ssl.SSLContext | None, counts: Counter[str]) -> None:
        address = urlsplit(self.url)
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(address.hostname, address.port, ssl=tls_context)
                counts["opened"] += 1
                sender = asyncio.create_task(self._write_data(writer))
                try:
                    while await reader.read(1 << 16):
                        pass
                finally:
                    counts["closed"] += 1
                    sender.cancel()
                    writer.transport.abort()

    async def _write_data(self, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            writer.write(self.first_data)
            while self.repeated_data and not writer.is_closing():
                writer.write(self.repeated_data)
                await writer.drain()
                await asyncio.sleep(0)


def build_request(target: str, header: str = "Accept: */*", body: bytes = b"") -> bytes:
    return f"{target} HTTP/1.1\r\nHost: router\r\n{header}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


def _build_request_flood(target: str) -> Callable[[LocalCluster, str], Flood]:
    data = build_request(target) + build_request(target, "Connection: close")
    return lambda cluster, api_key: Flood(cluster.router_urls[0], 1000, data)


def _build_prompt_flood(cluster: LocalCluster, api_key: str) -> Flood:
    body = json.dumps({"model": cluster.model, "messages": [{"role": "user", "content": ""}] * 480}).encode()
    request = build_request("POST /v1/chat/completions", f"Authorization: Bearer {api_key}", body)
    return Flood(cluster.router_urls[0], 1000, repeated_data=request)


def _build_unknown_receipt(cluster: LocalCluster, stream_index: int, wallet_id: str) -> str:
    members = tuple(build_process_id(router.node_id, 0) for router in cluster.routers[:3])
    return build_receipt(build_segment_id(members, int(time.time()), Random(1)), stream_index, wallet_id)


def _build_cancel_flood(cluster: LocalCluster, api_key: str) -> Flood:
    receipt = _build_unknown_receipt(cluster, 0, verify_api_key(cluster.secrets, api_key).wallet_id)
    request = build_request(f"POST /v1/streams/{receipt}/cancel", f"Authorization: Bearer {api_key}")
    return Flood(cluster.router_urls[0], 1500, 9 * request)


def _build_frame(opcode: int, payload: bytes) -> bytes:
    length = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xfe" + len(payload).to_bytes(2)
    return bytes([0x80 | opcode]) + length + bytes(4) + payload


def _build_upgrade(cluster: LocalCluster) -> bytes:
    headers = (
        "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        f"Sec-WebSocket-Key: {'A' * 22}==\r\nAuthorization: Bearer {sign_worker_credential(cluster.secrets, 'flood')}"
    )
    return build_request(f"GET {frames.WORKER_PATH}", headers)


def _build_report_flood(cluster: LocalCluster, api_key: str) -> Flood:
    """The worker presents jobs that do not exist, and reports prefill progress for them."""
    handles = range(frames.MAX_JOBS)
    jobs = [
        frames.JobStatus(_build_unknown_receipt(cluster, handle, "wallet"), handle, 1, 0, 9, False)
        for handle in handles
    ]
    model = SIMULATED_MODEL
    hello = frames.Hello(frames.PROTOCOL_VERSION, model.name, model.fingerprint, 1, 1.0, 1.0, 512, 1, jobs)
    items = [frames.PrefillProgress(*item) for item in zip(itertools.cycle(handles), range(5000))]
    report = _build_frame(_BINARY, frames.encode_frame(frames.Report([], 1, 0.0, items)))
    first_data = _build_upgrade(cluster) + _build_frame(_BINARY, frames.encode_frame(hello))
    return Flood(cluster.worker_urls[0], 1, first_data, report)


FLOODS: dict[str, Callable[[LocalCluster, str], Flood]] = {
    "long-queries": _build_request_flood("GET /healthz?" + "%&" * 4000),
    "short-queries": _build_request_flood("GET /healthz?" + "%&" * 127),
    "pipelined-requests": lambda cluster, _: Flood(
        cluster.router_urls[0], 1500, b"", 99 * build_request("GET /readyz")
    ),
    "idle-clients": lambda cluster, _: Flood(cluster.router_urls[0], 1500),
    "idle-workers": lambda cluster, _: Flood(cluster.worker_urls[0], 1500, _build_upgrade(cluster)),
    "unknown-receipts": _build_cancel_flood,
    "prompts": _build_prompt_flood,
    "pings": lambda cluster, _: Flood(
        cluster.worker_urls[0], 50, _build_upgrade(cluster), 9999 * _build_frame(_PING, b"")
    ),
    "reports": _build_report_flood,
}
"""Each takes the cluster and the API key of an empty wallet, and is aimed at the first router."""
ROUTER_OPTIONS = {"max_connections": 1200, "max_worker_connections": 1200}
"""The floods of 1,500 connections exceed these."""
