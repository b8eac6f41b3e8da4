"""One router process: its listeners, its status and its drain."""

import asyncio
import logging
import os
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from math import inf
from pathlib import Path

from nobleflow.api.authentication import close_revoked_requests
from nobleflow.api.context import ApiContext
from nobleflow.api.earnings_publisher import publish_earnings
from nobleflow.api.grammar_compiler import GrammarCompiler
from nobleflow.api.redirects import serve_weight
from nobleflow.api.server import ApiServer
from nobleflow.api.volunteer_requests import VolunteerApi
from nobleflow.api.worker_endpoint import WorkerEndpoint
from nobleflow.cluster.interface import ProcessInfo
from nobleflow.connections.siblings import Inbox, SiblingExchange
from nobleflow.connections.table import ConnectionTable
from nobleflow.journal.startup import ForeignDataError
from nobleflow.journal.storage.disk_id import create_boot_id
from nobleflow.journal.storage.file_storage import FileStorage
from nobleflow.journal.storage.records import FormatVersionError
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.network.accepted_files import AcceptedFiles
from nobleflow.network.addresses import format_address
from nobleflow.network.errors import ConfigError
from nobleflow.network.heartbeat import Heartbeat
from nobleflow.network.huge_pages import maintain_huge_pages
from nobleflow.network.link import LinkOptions
from nobleflow.network.listener import PUBLIC_RESERVED_DESCRIPTORS, create_listener, fit_connection_limits
from nobleflow.network.logs import BoundedQueueHandler
from nobleflow.network.tasks import run_background_tasks
from nobleflow.network.version_file import load_cluster_version
from nobleflow.protocol.credentials import is_credential_old
from nobleflow.protocol.identifiers import SegmentId, build_process_id
from nobleflow.protocol.ledger import Revocations
from nobleflow.protocol.revocations import RevocationEntry
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from nobleflow.router.admin.peer_calls import (
    Answer,
    CheckRevocation,
    CheckVersion,
    Confirmation,
    ForceCloseSegment,
    ForgottenRouters,
    GetInventory,
    GetSecretVersions,
    GetStatus,
    InspectSegment,
    InspectWorker,
    ListWorkers,
    PullRevocations,
    Request,
    RetireRouter,
    StartDrain,
    StoreTombstones,
)
from nobleflow.router.admin.process_status import (
    DRAIN_CHECK,
    ProcessStatus,
    RuntimeMetrics,
    build_segment_health,
    read_resident_bytes,
)
from nobleflow.router.admin.revocation_confirmation import find_unconfirmed_routers
from nobleflow.router.admin.routes import AdminApi
from nobleflow.router.admin.segment_copies import describe_copy
from nobleflow.router.admin.segment_inventory import describe_inventory
from nobleflow.router.admin.version_routes import VersionAdminApi
from nobleflow.router.admin.worker_list import describe_connected_workers
from nobleflow.router.config_changes import describe_shared_settings
from nobleflow.router.core.router_core import TIMER_INTERVAL_SECONDS
from nobleflow.router.runtime.config_channel import ConfigChannel
from nobleflow.router.runtime.config_watcher import ConfigState
from nobleflow.router.runtime.data_directory import DataDirectory
from nobleflow.router.runtime.defects import guard_methods, install_exception_handlers, stop_process
from nobleflow.router.runtime.driver import Driver
from nobleflow.router.runtime.garbage_collection import run_collections
from nobleflow.router.runtime.ledger_id import inherit_ledger_id, load_known_ledger
from nobleflow.router.runtime.ledger_progress import read_progress, store_progress
from nobleflow.router.runtime.loop_monitor import LoopMonitor
from nobleflow.router.runtime.moderation import ModerationMonitor, create_moderator
from nobleflow.router.runtime.retirement import announce_missing_members, restore_lost_processes, wait_for_retirement
from nobleflow.router.runtime.revocation_store import RevocationStore
from nobleflow.router.runtime.revocation_sync import RevocationSync
from nobleflow.router.runtime.secrets_sync import SecretsSync
from nobleflow.router.runtime.security import monitor_ledger_certificates, reload_certificates, restore_security
from nobleflow.router.runtime.served_models import ServedModels
from nobleflow.router.runtime.shared_table_file import store_shared_tables
from nobleflow.router.runtime.supervisor import DRAIN_SIGNAL, EXIT_CONFIG_ERROR, EXIT_RETIRED
from nobleflow.router.runtime.vocabulary_files import VocabularyFiles
from nobleflow.router.runtime.worker_directory import WorkerDirectory

REVOCATION_INTERVAL_SECONDS = 1.0
DIRECTORY_INTERVAL_SECONDS = 1.0
FINAL_SEND_SECONDS = 0.1
"""The time for the last acknowledgements and responses to leave before a drained process exits."""
MIN_RESIGNATION_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def serve_process(
    config_channel: ConfigChannel,
    process_index: int,
    log_handler: BoundedQueueHandler,
    heartbeat: Heartbeat,
    accepted_files: AcceptedFiles,
    inboxes: tuple[list[Inbox], list[Inbox]],
) -> int:
    """Serve until SIGTERM, drain, and return the exit code. `inboxes` are those of clients and of workers."""
    install_exception_handlers(asyncio.get_running_loop())
    try:
        process = RouterProcess(config_channel, process_index, log_handler, accepted_files, inboxes)
    except (FormatVersionError, ForeignDataError, OSError) as error:
        raise ConfigError(f"cannot read data_dir={config_channel.state.config.data_dir}: {error}") from error
    heartbeat.start_beating()
    with process.loop_monitor.watch_loop():
        return await process.serve()


class RouterProcess:
    def __init__(
        self,
        config_channel: ConfigChannel,
        process_index: int,
        log_handler: BoundedQueueHandler,
        accepted_files: AcceptedFiles,
        inboxes: tuple[list[Inbox], list[Inbox]],
    ) -> None:
        self._inboxes = inboxes
        self._config_channel = config_channel
        self._config = config = config_channel.state.config
        self._shared_settings = describe_shared_settings(config, config_channel.state.vocabularies)
        self._log_handler = log_handler
        self._process_index = process_index
        self._cluster_version = load_cluster_version(Path(config.data_dir))
        self._cluster_version.listeners[self._exit_if_version_is_unsupported] = None
        self._data_directory = DataDirectory(config.data_dir, config.router_id)
        self._process_indexes = self._data_directory.list_process_indexes(config.processes)
        self._peer_port = config.peer_port + process_index
        self._accepted_files = accepted_files
        self._security = security = restore_security(config, accepted_files)
        self._drain_requested = asyncio.Event()
        self.loop_monitor = LoopMonitor()
        directory = self._data_directory.get_process_directory(process_index)
        self._info = ProcessInfo(
            process_id=build_process_id(config.router_id, process_index),
            router_id=config.router_id,
            boot_id=create_boot_id(directory / "journal"),
            zone=config.zone,
            peer_address=format_address(config.get_advertise_host(), self._peer_port),
            client_url=config.get_client_url(),
            worker_url=config.get_worker_url(),
            is_retiring=process_index >= config.processes,
        )
        self._storage = FileStorage(directory / "journal")
        ledger_options = LinkOptions(
            LEDGER_SERVICE, security.secrets, security.link_client_context, cluster_version=self._cluster_version
        )
        self._known_ledger = load_known_ledger(Path(config.data_dir))
        self._ledger = LedgerClient(
            config.ledger_addresses,
            ledger_options,
            self._apply_revocations,
            self._confirm_revocations,
            self._known_ledger,
        )
        self._shared_table_file = directory / "shared-tables"
        self._progress_file = directory / "ledger-progress"
        self._known_ledger.commit_counts = read_progress(self._progress_file)
        self._vocabularies = VocabularyFiles(config_channel.state.vocabularies, directory / "vocabularies")
        self._driver = Driver(
            config=config,
            info=self._info,
            security=security,
            members_file=directory / "members.json",
            vocabularies=self._vocabularies,
            storage=self._storage,
            ledger=self._ledger,
            cluster_version=self._cluster_version,
            answer_request=self._answer_request,
            read_runnable_seconds=self.loop_monitor.read_runnable_seconds,
        )
        self._core = self._driver.core
        self._data_directory.record_owner()
        self._api_context = ApiContext(
            stream_service=guard_methods(self._core.stream_service),
            membership=self._driver.membership,
            process=self._info,
            ledger=self._ledger,
            cluster_version=self._cluster_version,
            secrets=security.secrets,
            models=config.models,
            grammar_compiler=GrammarCompiler(self._driver.grammar_processes),
            cors_origins=config.cors_origins,
            priority_wallet_ids=frozenset(config.priority_wallet_ids),
            moderator=create_moderator(config, config_channel.state.moderation_token, self._vocabularies),
            max_request_bytes=config.max_request_bytes,
            request_timeout_seconds=config.request_timeout_seconds,
            idle_timeout_seconds=config.idle_timeout_seconds,
            redirects=self._driver.membership.balancer.redirects,
            closed_connections=self._driver.membership.balancer.closed_connections,
        )
        self._revocation_sync: RevocationSync = RevocationSync(
            self._api_context.revocations,
            RevocationStore(directory / "revocations", self._cluster_version),
            self._info,
            self._driver.membership,
            self._driver.caller,
            self._cluster_version,
        )
        self._moderation_monitor = ModerationMonitor(
            self._api_context.moderator, config, self._driver.membership, self._driver.caller
        )
        find_routers = partial(find_unconfirmed_routers, self._info, self._driver.membership, self._driver.caller)
        self._api_context.find_unconfirmed_routers = lambda entry: find_routers(CheckRevocation(entry))
        self._enforced_version: object = None
        self._core.set_payee_check(self._api_context.revocations.is_payee_revoked)
        self._core.journal.fences.released_ids = self._api_context.revocations.released_segment_ids
        self._core.journal.fences.confirmed_at = -inf
        self._secrets_sync = SecretsSync(
            security.secrets,
            self._api_context.revocations,
            self._info,
            self._driver.membership,
            self._driver.caller,
            self._core.set_secret_missing,
        )
        self._worker_directory: WorkerDirectory = WorkerDirectory(
            self._api_context, self._driver.caller, self._core.get_worker_sessions(), self._core.histories
        )
        self._worker_endpoint = WorkerEndpoint(
            secrets=security.secrets,
            revocations=self._api_context.revocations,
            attach_worker=self._core.attach_worker,
            answer_request=VolunteerApi(self._api_context, self._worker_directory.load_standing).answer_request,
        )
        self._has_had_workers = self._data_directory.has_had_workers()
        self._served_models = ServedModels(Path(config.data_dir, "served-models"))
        admin_api = AdminApi(
            self._api_context,
            self._driver.membership,
            self._driver.caller,
            self._core.histories,
            lambda: self._process_indexes,
            VersionAdminApi(self._api_context, config.ledger_addresses, ledger_options, find_routers),
        )
        self._api_server = ApiServer(self._api_context, admin_api.list_routes())

    async def serve(self) -> int:
        config, loop = self._config, asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._drain_requested.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})
        self._storage.start(loop, self._core.handle_storage_completion)
        functions: list[Callable[[], Awaitable[None]]] = [
            partial(self._secrets_sync.follow_file, Path(config.secrets_file)),
            self._secrets_sync.follow_peers,
            self._inherit_ledger_id,
            run_collections,
            partial(self._config_channel.follow_states, self._apply_config),
            partial(reload_certificates, config, self._security, self._accepted_files, self._use_public_certificate),
            self._moderation_monitor.follow_authorities,
            self._moderation_monitor.probe_failed_service,
            self._repeat_revocations,
            self._revocation_sync.follow_peers,
            self._revocation_sync.follow_renewals,
            self._revocation_sync.store_changes,
            partial(close_revoked_requests, self._api_context, self._api_server.connections),
            self._watch_process_directories,
            self._record_first_worker,
            partial(self._served_models.follow_workers, self._count_model_workers),
            partial(
                publish_earnings,
                self._ledger,
                self._security.secrets,
                self._worker_endpoint.attached_sockets,
                self._core.get_worker_sessions(),
                config.router_id,
            ),
            self._worker_directory.claim_workers,
            maintain_huge_pages,
            partial(announce_missing_members, self._core.journal, self._driver.membership),
        ]
        if not self._info.is_retiring:
            functions.append(partial(store_progress, self._known_ledger, self._progress_file))
            functions.append(partial(store_shared_tables, self._core.shared_tables, self._shared_table_file))
        if config.weight_port and not self._info.is_retiring:
            functions.append(partial(serve_weight, config.host, config.weight_port, self._driver.membership.balancer))
        if self._process_index == 0:
            functions.append(partial(restore_lost_processes, config, self._driver.membership))
            functions.append(partial(monitor_ledger_certificates, config, self._security))
        with run_background_tasks(functions, partial(stop_process, reason="a background task failed")):
            async with self._ledger:
                await self._driver.network.start_server(config.host, self._peer_port)
                self._driver.check_timeouts()
                exit_code = await (self._serve_segments() if self._info.is_retiring else self._serve_clients())
        self._storage.stop_writers()
        if exit_code == EXIT_RETIRED:
            await asyncio.to_thread(self._data_directory.remove_process_directory, self._process_index)
            await asyncio.sleep(2 * DIRECTORY_INTERVAL_SECONDS)  # Until then, the health checks expect this process.
            logger.info("router process retired")
        return exit_code

    async def _serve_clients(self) -> int:
        config, journal = self._config, self._core.journal
        clients, workers = self._driver.client_connections, self._driver.worker_connections
        self._use_public_certificate()
        if clients.tls_context:
            # An election needs many short passes of the loop, and a client's first token needs a leader and a worker.
            workers.is_startup_delayed = journal.awaits_election
            clients.is_startup_delayed = lambda: workers.queued_count > 0 or journal.awaits_takeover()
        client_listener, worker_listener = (
            create_listener(config.host, port, PUBLIC_RESERVED_DESCRIPTORS, is_shared=True)
            for port in (config.port, config.worker_port)
        )
        max_clients, max_workers = fit_connection_limits(config.max_connections, config.max_worker_connections)
        balancer = self._driver.membership.balancer
        client_siblings, worker_siblings = (
            SiblingExchange(inboxes, self._process_index, split.select_target)
            for inboxes, split in zip(
                self._inboxes, (balancer.client_connections, balancer.worker_connections), strict=True
            )
        )
        self._worker_endpoint.start(workers, worker_listener, max_workers, worker_siblings)
        self._api_server.start(clients, client_listener, max_clients, client_siblings)
        logger.info("router process started", extra={"pid": os.getpid(), "boot_id": self._info.boot_id})

        await self._drain_requested.wait()
        remaining_seconds = await self._drain(workers)
        has_finished_responses = await self._finish_responses()
        has_resigned = await self._resign(remaining_seconds)
        await self._api_server.stop()
        if moderator := self._api_context.moderator:
            await moderator.close()
        return 0 if has_finished_responses and has_resigned else 1

    async def _apply_config(self, state: ConfigState) -> None:
        """The API and the core change in one step, after the vocabularies are on the disk."""
        await asyncio.to_thread(self._vocabularies.write_vocabularies, state.vocabularies.values())
        self._config = config = state.config
        self._shared_settings = describe_shared_settings(config, state.vocabularies)
        self._vocabularies.by_model = state.vocabularies
        self._core.apply_config(config)
        self._api_context.models, self._api_context.cors_origins = config.models, config.cors_origins
        self._api_context.priority_wallet_ids = frozenset(config.priority_wallet_ids)
        if moderator := self._api_context.moderator:
            moderator.token, moderator.timeout_seconds = state.moderation_token, config.moderation_timeout_seconds
        self._api_server.set_limits(
            config.max_request_bytes, config.request_timeout_seconds, config.idle_timeout_seconds
        )
        logging.getLogger().setLevel(config.log_level.upper())

    def _use_public_certificate(self) -> None:
        for connections in (self._driver.client_connections, self._driver.worker_connections):
            connections.tls_context = self._security.public_server_context

    async def _serve_segments(self) -> int:
        logger.info("router process started to keep its segments", extra={"pid": os.getpid()})
        retirement = asyncio.create_task(
            wait_for_retirement(self._core.journal, self._driver.membership, self._driver.caller)
        )
        drain_request = asyncio.create_task(self._drain_requested.wait())
        await asyncio.wait([retirement, drain_request], return_when=asyncio.FIRST_COMPLETED)
        if retirement.done():
            retirement.result()
            return EXIT_RETIRED
        return 0 if await self._resign(await self._drain(None)) else 1

    async def _drain(self, workers: ConnectionTable | None) -> float | None:
        """Return what remains of `drain_timeout_seconds`, or None after a timeout.

        The client port stays open, for /readyz and for resumed readers, which are sent elsewhere.
        """
        deadline = time.monotonic() + self._config.drain_timeout_seconds
        logger.info("drain started")
        try:
            async with asyncio.timeout(self._config.drain_timeout_seconds):
                await asyncio.sleep(self._config.drain_delay_seconds)
                if workers is not None:
                    workers.stop_accepting()
                self._core.start_drain()
                while not self._core.is_drained():
                    await asyncio.sleep(TIMER_INTERVAL_SECONDS)
        except TimeoutError:
            logger.warning("drain timed out", extra={"drain_timeout_seconds": self._config.drain_timeout_seconds})
            return None
        logger.info("drain completed")
        return deadline - time.monotonic()

    async def _resign(self, timeout_seconds: float | None) -> bool:
        """Return whether the leaders confirmed the resignation. If `timeout_seconds` is None, it is only sent."""
        has_resigned = False
        if timeout_seconds is not None:
            deadline = time.monotonic() + max(timeout_seconds, MIN_RESIGNATION_TIMEOUT_SECONDS)
            while not (has_resigned := self._core.resign()) and time.monotonic() < deadline:
                await asyncio.sleep(TIMER_INTERVAL_SECONDS)
            if not has_resigned:
                logger.warning("drain timed out", extra={"drain_timeout_seconds": self._config.drain_timeout_seconds})
        self._core.journal.resign()
        await asyncio.sleep(FINAL_SEND_SECONDS)
        return has_resigned

    async def _finish_responses(self) -> bool:
        """The client port closes first, so that DNS and proxies without health checks select another router."""
        self._api_server.stop_accepting()
        timeout_seconds = self._config.drain_answer_timeout_seconds
        try:
            async with asyncio.timeout(timeout_seconds):
                while self._api_server.has_unfinished_response():
                    await asyncio.sleep(FINAL_SEND_SECONDS)
        except TimeoutError:
            logger.warning("drain cut open answers", extra={"drain_answer_timeout_seconds": timeout_seconds})
            return False
        return True

    async def _inherit_ledger_id(self) -> None:
        driver, own_address = self._driver, format_address(self._config.get_advertise_host(), self._config.peer_port)
        seeds = set(self._config.seeds) - {own_address}
        await inherit_ledger_id(
            self._known_ledger, self._info, driver.membership, driver.caller, self._cluster_version, seeds
        )

    async def _record_first_worker(self) -> None:
        while not (self._has_had_workers or self._core.get_worker_sessions()):
            await asyncio.sleep(DIRECTORY_INTERVAL_SECONDS)
        self._has_had_workers = True
        await asyncio.to_thread(self._data_directory.record_workers)

    def _count_model_workers(self) -> dict[str, int]:
        return {model.name: self._core.stream_service.count_workers(model.name) for model in self._config.models}

    async def _watch_process_directories(self) -> None:
        list_indexes = partial(self._data_directory.list_process_indexes, self._config.processes)
        while True:
            await asyncio.sleep(DIRECTORY_INTERVAL_SECONDS)
            self._process_indexes = await asyncio.to_thread(list_indexes)

    def _apply_revocations(self, revocations: Revocations) -> None:
        self._api_context.revocations.add_revocations(revocations)
        self._enforce_revocations()

    def _confirm_revocations(self, confirmed_at: float) -> None:
        self._revocation_sync.confirm_by_ledger(confirmed_at)
        self._core.journal.fences.confirmed_at = confirmed_at

    async def _repeat_revocations(self) -> None:
        """Covers a retired signing secret and entries from peers."""
        while True:
            await asyncio.sleep(REVOCATION_INTERVAL_SECONDS)
            self._enforce_revocations()

    def _exit_if_version_is_unsupported(self) -> None:
        """A router with an empty or old disk learns the cluster version only from its first link."""
        if refusal := self._cluster_version.find_refusal():
            logger.critical("router process cannot start", extra={"reason": f"the cluster has {refusal}"})
            logging.shutdown()
            os._exit(EXIT_CONFIG_ERROR)

    def _check_revocation(self, entry: RevocationEntry) -> Confirmation:
        self._enforce_revocations()
        return self._build_confirmation(self._revocation_sync.has_stored_entry(entry))

    def _build_confirmation(self, is_confirmed: bool) -> Confirmation:
        membership, router_id = self._driver.membership, self._info.router_id
        router_ids = {peer.info.router_id for peer in membership.list_peers() if not peer.is_retired}
        return Confirmation(
            is_confirmed,
            router_id,
            [build_process_id(router_id, index) for index in {self._process_index, *self._process_indexes}],
            [*router_ids, *membership.list_forgotten_routers()],
        )

    def _enforce_revocations(self) -> None:
        """A worker is also checked at its Hello, and a stream at its acceptance and at a takeover."""
        revocations = self._api_context.revocations
        if (version := revocations.get_version()) != self._enforced_version:
            self._enforced_version = version
            self._worker_endpoint.close_revoked_connections()
            self._core.cancel_streams(revocations.is_stream_revoked)

    def _find_old_credential_workers(self) -> set[str]:
        credentials = self._worker_endpoint.attached_sockets.values()
        if self._api_context.revocations.is_signing_secret_missing:
            return {credential.worker_id for credential in credentials}
        return {
            credential.worker_id for credential in credentials if is_credential_old(self._security.secrets, credential)
        }

    def _answer_request(self, request: Request) -> Answer:
        if isinstance(request, PullRevocations):
            return self._revocation_sync.answer_pull(request)
        if isinstance(request, CheckRevocation):
            return self._check_revocation(request.entry)
        if isinstance(request, CheckVersion):
            return self._build_confirmation(request.version == self._cluster_version.supported.newest)
        if isinstance(request, GetSecretVersions):
            return self._secrets_sync.file_versions
        if isinstance(request, InspectWorker):
            return self._worker_directory.describe_activity(request.worker_id)
        if isinstance(request, ListWorkers):
            sessions, old_credential_ids = self._core.get_worker_sessions(), self._find_old_credential_workers()
            return describe_connected_workers(sessions, old_credential_ids, self._info.router_id, request)
        journal = self._core.journal
        if isinstance(request, ForceCloseSegment) and journal.get_log_position(request.segment_id):
            logger.warning("segment force-closed", extra={"segment_id": request.segment_id})
            self._core.force_close_segment(request.segment_id)
        if isinstance(request, RetireRouter):
            router_ids = self._driver.membership.list_forgotten_routers()
            if request.router_id in router_ids:
                self._driver.membership.retire_router(request.router_id)
            return ForgottenRouters(router_ids)
        if isinstance(request, GetInventory):
            return describe_inventory(journal, request.serials)
        if isinstance(request, StoreTombstones):
            journal.add_tombstones(request.tombstones)
        if isinstance(request, InspectSegment | ForceCloseSegment):
            return describe_copy(journal, request.segment_id)
        if isinstance(request, StartDrain) and not self._drain_requested.is_set():
            self._drain_requested.set()
            os.kill(os.getppid(), DRAIN_SIGNAL)
        return self._build_status(request.queried_segment_ids if isinstance(request, GetStatus) else [])

    def _build_status(self, queried_segment_ids: list[SegmentId]) -> ProcessStatus:
        failed_checks = self._core.list_failed_checks()
        if self._drain_requested.is_set() and DRAIN_CHECK not in failed_checks:
            failed_checks.append(DRAIN_CHECK)
        if self._api_context.revocations.confirmed_at == -inf:
            failed_checks.append("revocations")
        # While no router has the ledger, all stay ready, so that a load balancer still lets readers resume.
        # A minority cannot tell whether the others have it, and must not attract their requests.
        if self._ledger.get_outage_seconds() > START_TIMEOUT_SECONDS and (
            self._revocation_sync.has_peer_with_ledger() or self._core.is_in_minority()
        ):
            failed_checks.append("ledger")
        if self._moderation_monitor.has_failed_check:
            failed_checks.append("moderation")
        peers = self._driver.membership.list_peers()
        clients, workers = self._driver.client_connections, self._driver.worker_connections
        return ProcessStatus(
            process_count=len(self._process_indexes),
            failed_checks=failed_checks,
            secret_versions=self._secrets_sync.file_versions,
            shared_settings=self._shared_settings,
            config_error=self._config_channel.state.error,
            restart_settings=self._config_channel.state.restart_settings,
            ledger_id=self._known_ledger.ledger_id,
            load=self._driver.membership.balancer.complete_load(self._core.get_load()),
            streams=self._core.metrics,
            journal=self._core.journal.get_statistics(),
            segments=build_segment_health(
                self._core.journal, self._info.process_id, self._driver.membership, queried_segment_ids
            ),
            runtime=RuntimeMetrics(
                cpu_utilization=self._driver.cpu_utilization,
                cpu_seconds=time.process_time(),
                resident_bytes=read_resident_bytes(),
                loop_stall_seconds=self.loop_monitor.stall_seconds_by_cause,
                client_connection_count=self._api_server.connection_count,
                worker_connection_count=len(self._worker_endpoint.attached_sockets),
                has_had_workers=self._has_had_workers,
                old_credential_worker_count=len(self._find_old_credential_workers()),
                certificate_expiry_times=self._security.expiry_times,
                worker_rejection_count=self._worker_endpoint.rejection_count,
                connection_drop_counts=dict(clients.drop_counts + workers.drop_counts),
                excess_work_seconds=clients.excess_seconds + workers.excess_seconds,
                quarantine_counts=dict(self._core.histories.quarantine_counts),
                peer_link_count=self._driver.network.get_link_count(),
                alive_peer_count=sum(peer.is_alive for peer in peers),
                dead_peer_count=sum(not peer.is_alive for peer in peers),
                ledger_outage_seconds=self._ledger.get_outage_seconds(),
                ledger_rollback_count=self._ledger.rollback_count,
                dropped_log_record_count=self._log_handler.dropped_record_count,
                served_models=self._served_models.select_models(model.name for model in self._config.models),
                moderation_counts=dict(moderator.outcome_counts) if (moderator := self._api_context.moderator) else {},
                is_moderation_failing=moderator is not None and moderator.is_failing,
                accepted_moderation_headers=moderator.accepted_headers if moderator else {},
            ),
        )
