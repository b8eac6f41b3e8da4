import os
import subprocess
import sys

import pytest

SCRIPT = """
from nobleflow.router.runtime.defects import guard_methods
from nobleflow.streams.readers.reader import Reader

class BrokenReader(Reader):
    def __init__(self):
        pass

    def close(self):
        raise OSError("defect")

class Service:
    def read_stream(self):
        return BrokenReader()

    def query_stream(self):
        raise KeyError("defect")

try:
    guard_methods(Service()).{call}
except Exception:
    print("survived")
"""


@pytest.mark.parametrize("call", ["query_stream()", "read_stream().close()"])
def test_caller_cannot_survive_an_exception_in_the_core(call):
    result = subprocess.run([sys.executable, "-c", SCRIPT.format(call=call)], capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (os.EX_SOFTWARE, "")
    assert "router process failed" in result.stderr and "defect" in result.stderr


def test_exception_in_a_thread_stops_the_process():
    script = """
import asyncio, threading
from nobleflow.router.runtime.defects import install_exception_handlers

async def run_thread():
    install_exception_handlers(asyncio.get_running_loop())
    thread = threading.Thread(target={}.pop, args=["defect"])
    thread.start()
    await asyncio.to_thread(thread.join)

asyncio.run(run_thread())
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert result.returncode == os.EX_SOFTWARE and "defect" in result.stderr


def test_name_lookup_that_ends_while_the_loop_closes_is_no_defect():
    script = """
import asyncio
from nobleflow.network.event_loop import run_event_loop
from nobleflow.router.runtime.defects import install_exception_handlers

async def start_lookups():
    loop = asyncio.get_running_loop()
    install_exception_handlers(loop)

    def start_lookup(_):
        loop.getaddrinfo("localhost", 0).send(None).add_done_callback(start_lookup)

    for _ in range(200):
        start_lookup(None)

run_event_loop(start_lookups())
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
