"""A non-streaming call survives a loss of packets that is shorter than the timeout of a half-open connection."""

import asyncio
import contextlib
import socket

import pytest

from tests.support.integration.proxies import build_plaintext_config, run_proxy
from tests.support.unit.api import build_request, connect_socket, drop_incoming_packets, wait_for_reader
from tests.unit.api.fakes import serve_api

SO_DETACH_FILTER = 27
OUTAGE_SECONDS = 2.5
CALL_COUNT = 10


@pytest.mark.real_time
@pytest.mark.parametrize("has_proxy", [False, True])
async def test_non_streaming_calls_survive_an_outage_at_any_phase_of_the_probes(tmp_path, allocate_port, has_proxy):
    async def drop_packets(client_socket, delay_seconds):
        await asyncio.sleep(delay_seconds)
        drop_incoming_packets(client_socket)
        await asyncio.sleep(OUTAGE_SECONDS)
        client_socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

    async with serve_api() as api, contextlib.AsyncExitStack() as stack:
        if has_proxy:
            config_file, port = tmp_path / "haproxy.cfg", allocate_port()
            config_file.write_text(build_plaintext_config(port, [f"127.0.0.1:{api.port} no-check no-agent-check"]))
            api.port = port
            await stack.enter_async_context(run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file))
        request = build_request("/v1/chat/completions")
        sockets = [stack.enter_context(await connect_socket(api, request)) for _ in range(CALL_COUNT)]
        streams = [await wait_for_reader(api, index) for index in range(CALL_COUNT)]

        await asyncio.gather(*(drop_packets(item, 0.5 + 0.2 * index) for index, item in enumerate(sockets)))
        await asyncio.sleep(2)

        assert [len(stream.readers) for stream in streams] == [1] * CALL_COUNT
