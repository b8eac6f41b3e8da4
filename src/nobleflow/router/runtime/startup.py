"""Starts a router: checks what all its processes share, and hands them to the supervisor."""

import logging
import os
from functools import partial
from pathlib import Path

from nobleflow.connections.siblings import Inbox, create_inboxes
from nobleflow.dataplane.kernels.cache import write_errors
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.certificates import accept_initial_files
from nobleflow.network.event_loop import configure_server_process, run_event_loop
from nobleflow.network.forking import pin_process
from nobleflow.network.heartbeat import Heartbeat
from nobleflow.network.listener import create_listener
from nobleflow.network.logs import configure_logging
from nobleflow.network.version_file import load_cluster_version
from nobleflow.router.config_sources import list_unknown_variables
from nobleflow.router.runtime.config_channel import ConfigChannel
from nobleflow.router.runtime.config_watcher import ConfigWatcher
from nobleflow.router.runtime.data_directory import DataDirectory
from nobleflow.router.runtime.process import serve_process
from nobleflow.router.runtime.security import list_certificate_files, load_security
from nobleflow.router.runtime.supervisor import Supervisor

EXIT_TIMEOUT_SECONDS = 5.0
"""The time that a process gets, after the timeouts of its drain, before the supervisor kills it."""

logger = logging.getLogger(__name__)


def run_router(watcher: ConfigWatcher) -> int:
    """Run until a stop signal, and return the exit code."""
    config = watcher.state.config
    configure_logging(config.log_level, router_id=config.router_id)
    for variable in list_unknown_variables(os.environ):
        logger.warning("environment variable is not a router setting", extra={"variable": variable})
    if write_errors:
        logger.warning("compiled code is not cached; set XDG_CACHE_HOME", extra={"reason": str(write_errors[0])})
    load_cluster_version(Path(config.data_dir))  # Before anything is written.
    configure_server_process()
    load_security(config)
    accepted_files = AcceptedFiles.create_empty()
    accept_initial_files(list_certificate_files(config), accepted_files)
    directory = DataDirectory(config.data_dir, config.router_id)
    with directory.lock():
        for port in filter(None, (config.port, config.worker_port, config.weight_port)):
            # With SO_REUSEPORT alone, a second router on the same port would silently take half the connections.
            create_listener(config.host, port, reserved_descriptors=0).close()
        logger.info("router starting", extra={"url": config.get_client_url(), "processes": config.processes})
        stop_timeout_seconds = config.drain_timeout_seconds + config.drain_answer_timeout_seconds + EXIT_TIMEOUT_SECONDS
        list_indexes = partial(directory.list_process_indexes, config.processes)
        channel = ConfigChannel(watcher.state)
        inboxes = create_inboxes(config.processes), create_inboxes(config.processes)
        run_process = partial(_run_process, channel, accepted_files, inboxes)
        return Supervisor(list_indexes, run_process, stop_timeout_seconds).run(partial(_check_config, watcher, channel))


def _check_config(watcher: ConfigWatcher, channel: ConfigChannel) -> None:
    if watcher.check_files():
        channel.publish_state(watcher.state)


def _run_process(
    channel: ConfigChannel,
    accepted_files: AcceptedFiles,
    inboxes: tuple[list[Inbox], list[Inbox]],
    process_index: int,
    heartbeat: Heartbeat,
) -> int:
    config = channel.state.config
    pin_process(process_index, config.processes)
    log_handler = configure_logging(config.log_level, router_id=config.router_id, process_index=process_index)
    return run_event_loop(serve_process(channel, process_index, log_handler, heartbeat, accepted_files, inboxes))
