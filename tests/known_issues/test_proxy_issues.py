"""Open bugs behind the shipped HAProxy configuration. Each test asserts the promised behavior. See journal/bugs."""

import asyncio

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.support.integration.proxies import build_plaintext_config, run_proxy
from tests.support.unit.api import build_request, connect_socket, drop_incoming_packets, wait_for_reader
from tests.unit.api.fakes import serve_api


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recording-2: retransmissions restart the keepalive timer"
)
async def test_recording_2_haproxy_detaches_a_caller_that_was_lost_before_its_request(tmp_path, allocate_port):
    config_file, port = tmp_path / "haproxy.cfg", allocate_port()
    async with serve_api() as api:
        config_file.write_text(build_plaintext_config(port, [f"127.0.0.1:{api.port} no-check no-agent-check"]))
        api.port = port
        async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file):
            with await connect_socket(api) as client_socket:
                drop_incoming_packets(client_socket)
                client_socket.sendall(build_request("/v1/chat/completions"))
                with check_setup():
                    stream = await wait_for_reader(api)
                await asyncio.sleep(6)

                assert not stream.readers
