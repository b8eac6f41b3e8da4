"""Runs a real proxy."""

import contextlib
import os
import re
import socket
import subprocess
from collections.abc import AsyncIterator, Iterable

from tests.support.integration.operations import DEPLOY_DIRECTORY
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_proxy(port: int, *command: object, **environment: str) -> AsyncIterator[None]:
    def is_listening() -> bool:
        with socket.socket() as client_socket:
            return client_socket.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(list(map(str, command)), env=os.environ | environment) as process:
        try:
            await wait_until(is_listening)
            yield
        finally:
            process.kill()


def build_plaintext_config(port: int, servers: Iterable[str]) -> str:
    """Return deploy/haproxy.cfg without TLS and workers. Each of `servers` is an address and its options."""
    config = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text().replace("100000", "200").partition("backend workers\n")[0]
    config = re.sub(r" check-ssl| ssl verify .*|(?m:^ *(use_backend|server) .*)", "", config)
    config = re.sub(r":443 ssl .* http/1.1", f"127.0.0.1:{port}", config)
    return config + "".join(f"    server router-{number} {server}\n" for number, server in enumerate(servers, 1))
