"""Keeps a process's revocation list complete: from the ledger, from the other routers, and across restarts."""

import asyncio
import logging
import time
from math import inf

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import MAX_BULK_ITEMS
from nobleflow.protocol.revocations import AUDIT_KINDS, CONFIRMATION_LIFETIME_SECONDS, RevocationEntry, RevocationList
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.admin.peer_calls import PeerCaller, PullRevocations, RevocationPage, select_nearest_routers
from nobleflow.router.runtime.revocation_store import RevocationStore

SYNC_INTERVAL_SECONDS = 0.25
LEDGER_SILENCE_SECONDS = 0.6
"""The other routers are asked while the ledger's last confirmation is older than this."""

_AUDIT_GOSSIP_VERSION = 3

logger = logging.getLogger(__name__)


class RevocationSync:
    def __init__(
        self,
        revocations: RevocationList,
        store: RevocationStore,
        info: ProcessInfo,
        membership: Membership,
        caller: PeerCaller,
        cluster_version: ClusterVersion,
    ) -> None:
        self._revocations = revocations
        self._store = store
        self._info = info
        self._membership = membership
        self._caller = caller
        self._cluster_version = cluster_version
        self._cursors: dict[ProcessId, tuple[int, int]] = {}
        """By peer, its boot id and how many of its entries this process has."""
        self._renewal_cursors: dict[ProcessId, tuple[int, int]] = {}
        self._ledger_confirmed_at = self._peer_had_ledger_at = -inf
        revocations.add_entries(store.load_entries())

    def confirm_by_ledger(self, confirmed_at: float) -> None:
        self._ledger_confirmed_at = confirmed_at
        self._confirm_list(confirmed_at)

    def answer_pull(self, request: PullRevocations) -> RevocationPage:
        entries = self._revocations.entries
        start = request.start_index if request.boot_id == self._info.boot_id else 0
        if request.digest == self._revocations.digest:
            start = len(entries)
        page = entries[start : start + MAX_BULK_ITEMS]
        has_ledger = time.monotonic() < self._ledger_confirmed_at + LEDGER_SILENCE_SECONDS + SYNC_INTERVAL_SECONDS
        return RevocationPage(self._info.boot_id, page, start + len(page), len(entries), self._is_loaded(), has_ledger)

    def has_stored_entry(self, entry: RevocationEntry) -> bool:
        """Return whether the next boot has `entry` too, even if it reaches neither the ledger nor a router with it."""
        index = self._revocations.find_entry_index(entry)
        return index is not None and index < (self._store.entry_count or 0)

    def has_peer_with_ledger(self) -> bool:
        """It is known only while the ledger does not answer this process."""
        return time.monotonic() < self._peer_had_ledger_at + CONFIRMATION_LIFETIME_SECONDS

    async def follow_peers(self) -> None:
        while True:
            await asyncio.sleep(SYNC_INTERVAL_SECONDS)
            if time.monotonic() > self._ledger_confirmed_at + LEDGER_SILENCE_SECONDS:
                await self.pull_from_routers()

    async def follow_renewals(self) -> None:
        """Pull them and the audits' changes, which the ledger may lack, from each peer that gossips another digest."""
        peer_ids: set[ProcessId] = set()
        has_mismatch = asyncio.Event()

        def record_mismatch(process_id: ProcessId) -> None:
            peer_ids.add(process_id)
            has_mismatch.set()

        self._membership.watch_digest(self._compute_gossip_digest, record_mismatch)
        while True:
            await has_mismatch.wait()
            pulls = asyncio.gather(*map(self._pull_renewals, peer_ids))
            peer_ids.clear()
            has_mismatch.clear()
            await pulls

    def _compute_gossip_digest(self) -> int:
        has_audits = self._cluster_version.value >= _AUDIT_GOSSIP_VERSION
        return self._revocations.renewal_digest ^ (self._revocations.audit_digest if has_audits else 0)

    async def _pull_renewals(self, process_id: ProcessId) -> None:
        request = PullRevocations(*self._renewal_cursors.get(process_id, (0, 0)), self._revocations.digest)
        (page,) = await self._caller.call_processes([process_id], request)
        if isinstance(page, RevocationPage):
            self._revocations.add_entries(entry for entry in page.entries if entry[0] in ("renewed", *AUDIT_KINDS))
            self._renewal_cursors[process_id] = page.boot_id, page.end_index

    async def pull_from_routers(self) -> None:
        """Ask only other routers. The processes of this one may have been paused or cut off with this process."""
        started_at, peers = time.monotonic(), self._membership.list_peers()
        processes = select_nearest_routers(self._info, [peer for peer in peers if peer.is_alive])
        if not self._revocations.is_current(started_at):  # After a start or a pause, a live router may count as dead.
            processes += select_nearest_routers(self._info, [peer for peer in peers if not peer.is_retired])
        if any(await asyncio.gather(*map(self._pull_entries, {info.process_id for info in processes}))):
            self._confirm_list(started_at)

    async def store_changes(self) -> None:
        reported_errno = None
        while True:
            await asyncio.sleep(SYNC_INTERVAL_SECONDS)
            try:
                await self.store_entries()
                reported_errno = None
            except OSError as error:
                if error.errno != reported_errno:
                    reported_errno = error.errno
                    logger.warning("revocations not saved", extra={"reason": str(error)})

    async def store_entries(self) -> None:
        """Raise OSError. The file exists only if the list has once been complete."""
        entries = self._revocations.entries
        if self._is_loaded() and len(entries) != self._store.entry_count:
            await asyncio.to_thread(self._store.store_entries, entries)

    def _is_loaded(self) -> bool:
        return self._store.entry_count is not None or self._revocations.confirmed_at > -inf

    def _confirm_list(self, confirmed_at: float) -> None:
        self._revocations.confirmed_at = max(self._revocations.confirmed_at, confirmed_at)

    async def _pull_entries(self, process_id: ProcessId) -> bool:
        """Return whether the peer has a loaded list, and this process now has all of it."""
        while True:
            request = PullRevocations(*self._cursors.get(process_id, (0, 0)), self._revocations.digest)
            (page,) = await self._caller.call_processes([process_id], request)
            if not isinstance(page, RevocationPage):
                return False
            self._revocations.add_entries(page.entries)
            if page.has_ledger:
                self._peer_had_ledger_at = time.monotonic()
            self._cursors[process_id] = page.boot_id, page.end_index
            if page.end_index == page.total_count:
                return page.is_loaded
