"""Starts a router: checks what all its processes share, and hands them to the supervisor."""

import fcntl
import logging
import os
import time
from functools import partial
from pathlib import Path
from typing import IO

from nobleflow.network.errors import ConfigError
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.listener import create_listener
from nobleflow.network.logs import configure_logging, install_handler
from nobleflow.router.config import RouterConfig
from nobleflow.router.config_sources import list_unknown_variables
from nobleflow.router.process import serve_process
from nobleflow.router.security import load_security
from nobleflow.router.supervisor import Supervisor

LOCK_TIMEOUT_SECONDS = 5.0
"""The processes of a killed router may need a moment to exit."""
EXIT_TIMEOUT_SECONDS = 5.0
"""The time that a process gets, after drain_timeout_seconds, before the supervisor kills it."""

logger = logging.getLogger(__name__)


def run_router(config: RouterConfig) -> int:
    """Run until a stop signal, and return the exit code."""
    install_handler(logging.StreamHandler(), config.log_level, {"router_id": config.router_id})
    for variable in list_unknown_variables(os.environ):
        logger.warning("environment variable is not a router setting", extra={"variable": variable})
    configure_server_process()
    load_security(config)
    with _lock_data_directory(Path(config.data_dir), config.router_id):
        for port in (config.port, config.worker_port):
            # With SO_REUSEPORT alone, a second router on the same port would silently take half the connections.
            create_listener(config.host, port, reserved_descriptors=0).close()
        logger.info("router starting", extra={"url": config.get_client_url(), "processes": config.processes})
        stop_timeout_seconds = config.drain_timeout_seconds + EXIT_TIMEOUT_SECONDS
        return Supervisor(config.processes, partial(_run_process, config), stop_timeout_seconds).run()


def _lock_data_directory(directory: Path, router_id: str) -> IO[str]:
    """Return the locked file that names the directory's router. Forked processes inherit the lock."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = (directory / "router-id").open("a+")
    except OSError as error:
        raise ConfigError(f"cannot use data_dir={directory}: {error}") from error
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            break
        except BlockingIOError:
            if time.monotonic() > deadline:
                raise ConfigError(f"data_dir={directory} is in use by another router") from None
            time.sleep(0.05)
    lock_file.seek(0)
    owner_id = lock_file.read().strip()
    if not owner_id:
        print(router_id, file=lock_file, flush=True)
        os.fsync(lock_file)
    elif owner_id != router_id:
        raise ConfigError(f"data_dir={directory} belongs to router_id={owner_id!r}, not {router_id!r}")
    return lock_file


def _run_process(config: RouterConfig, process_index: int) -> int:
    _pin_process(process_index, config.processes)
    log_handler = configure_logging(config.log_level, router_id=config.router_id, process_index=process_index)
    return run_event_loop(serve_process(config, process_index, log_handler))


def _pin_process(process_index: int, process_count: int) -> None:
    """Bind this process and its future threads to one CPU, whose cache then holds its working set.

    With fewer processes than CPUs, other routers on the machine could select the same CPU, so the kernel decides.
    """
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) == process_count:
        os.sched_setaffinity(0, {cpus[process_index]})
