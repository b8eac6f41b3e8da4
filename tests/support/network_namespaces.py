"""Runs a test and its child processes in a network namespace that has only the loopback device."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from nobleflow.localcluster import PrivilegeError
from nobleflow.localcluster.network import Namespace
from nobleflow.localcluster.system import require_privileges

THREAD_NAMESPACE_FILE = Path("/proc/thread-self/ns/net")


def set_thread_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0) != 0:
        raise OSError(ctypes.get_errno(), f"setns failed: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def enter_new_network_namespace() -> Iterator[None]:
    """Only the calling thread enters it, with the threads and processes that it starts meanwhile."""
    require_privileges("network namespaces", ["ip", "unshare"])
    with (
        contextlib.closing(Namespace()) as namespace,
        THREAD_NAMESPACE_FILE.open() as previous_file,
        Path(f"/proc/{namespace.pid}/ns/net").open() as new_file,
    ):
        set_thread_namespace(new_file.fileno())
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            set_thread_namespace(previous_file.fileno())


@pytest.fixture
def isolated_network() -> Iterator[None]:
    """Hides the host's address changes from Chromium, which fails its requests with ERR_NETWORK_CHANGED at each.

    Every parallel test with `network_faults` adds and removes an address. Without privileges, those tests are skipped.
    Name this fixture in `usefixtures`, so that it precedes the fixtures that start servers.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(PrivilegeError):
            stack.enter_context(enter_new_network_namespace())
        yield
