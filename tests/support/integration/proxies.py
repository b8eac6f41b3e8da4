"""Runs a real proxy."""

import contextlib
import os
import socket
import subprocess
from collections.abc import AsyncIterator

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
