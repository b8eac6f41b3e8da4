"""Applies the rotation steps that other routers have and this router's secrets file lacks. No secret is exchanged."""

import asyncio
import logging
import time
import zlib
from collections.abc import Callable, Sequence
from copy import copy
from functools import lru_cache
from pathlib import Path

import msgspec
from msgspec.structs import replace

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.member_view import MemberView
from nobleflow.network.secrets_file import watch_secrets
from nobleflow.protocol.credentials import Secrets, compute_secret_id, generate_secret
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.secret_versions import (
    ListVersion,
    SecretVersions,
    compute_secret_versions,
    get_secret_generation,
)
from nobleflow.router.admin.peer_calls import GetSecretVersions, PeerCaller, select_nearest_routers

COMPARISON_INTERVAL_SECONDS = 0.5
COMPARISONS_PER_FULL_POLL = 60
"""The others ask only the routers whose digest in the gossip has changed. It is short, so two files may share it."""
STARTUP_INTERVAL_SECONDS = 0.02
STARTUP_TIMEOUT_SECONDS = 1.0
"""For how long a process admits nobody while it has reached no other router, or only ones that are ahead."""
MIN_VOTE_COUNT = 2

logger = logging.getLogger(__name__)


class SecretsSync:
    def __init__(
        self,
        secrets: Secrets,
        revocations: RevocationList,
        info: ProcessInfo,
        membership: MemberView,
        caller: PeerCaller,
        report_missing_secret: Callable[[bool], None],
    ) -> None:
        """`secrets` starts as the file's content, and is then changed in place to what the process must use."""
        self._secrets, self._file_secrets = secrets, copy(secrets)
        self.file_versions = compute_secret_versions(secrets)
        self._revocations = revocations
        self._info = info
        self._membership = membership
        self._caller = caller
        self._report_missing_secret = report_missing_secret
        self._peer_versions: dict[str, SecretVersions] = {}
        """By router id. A newer entry outlives its router, whose loss must not bring a retired secret back."""
        self._required_vote_count = 0
        self._loaded_secret_ids: set[str] = set()
        self._unknown_secret = generate_secret()
        """Stands for a list of which this router has no entry. Nobody holds it."""
        self._comparison_count = 0
        membership.publish_secrets_digest(compute_versions_digest(self.file_versions))
        revocations.is_awaiting_secrets = True
        revocations.handle_retirement = self._apply_versions
        self._apply_versions()

    async def follow_file(self, path: Path) -> None:
        await watch_secrets(path, self._file_secrets, self._handle_file_change)

    async def follow_peers(self) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while True:
            await self.compare_with_routers()
            if time.monotonic() > deadline:
                self._revocations.is_awaiting_secrets = False
            is_starting = self._revocations.is_awaiting_secrets
            await asyncio.sleep(STARTUP_INTERVAL_SECONDS if is_starting else COMPARISON_INTERVAL_SECONDS)

    async def compare_with_routers(self) -> None:
        peers = [peer for peer in self._membership.list_peers() if peer.is_alive]
        processes = select_nearest_routers(self._info, peers)
        absent_ids = self._peer_versions.keys() - {process.router_id for process in processes}
        obsolete_ids = [key for key in absent_ids if not self._peer_versions[key].is_ahead_of(self.file_versions)]
        for router_id in obsolete_ids:
            del self._peer_versions[router_id]
        if obsolete_ids or self._required_vote_count != self._count_required_votes():
            self._apply_versions()
        self._comparison_count += 1
        if self._comparison_count % COMPARISONS_PER_FULL_POLL and not self._revocations.is_awaiting_secrets:
            processes = [process for process in processes if self._may_have_changed(process)]
        await asyncio.gather(*map(self._fetch_versions, processes))

    def _may_have_changed(self, peer: ProcessInfo) -> bool:
        versions, digest = self._peer_versions.get(peer.router_id), self._membership.get_secrets_digest(peer.process_id)
        return versions is None or compute_versions_digest(versions) != digest

    async def _fetch_versions(self, peer: ProcessInfo) -> None:
        (versions,) = await self._caller.call_processes([peer.process_id], GetSecretVersions())
        if isinstance(versions, SecretVersions):
            if versions != self._peer_versions.get(peer.router_id):
                self._peer_versions[peer.router_id] = versions
                self._apply_versions()
            if not versions.is_ahead_of(self.file_versions):
                self._revocations.is_awaiting_secrets = False

    def _handle_file_change(self) -> None:
        """The operator may be going back to an earlier file on every router, so the others are asked anew."""
        self.file_versions = compute_secret_versions(self._file_secrets)
        self._membership.publish_secrets_digest(compute_versions_digest(self.file_versions))
        self._peer_versions.clear()
        self._apply_versions()

    def _count_required_votes(self) -> int:
        """A router that is down still counts, so its absence does not make one wrong file a majority."""
        router_ids = {peer.info.router_id for peer in self._membership.list_peers() if not peer.is_retired}
        return min(MIN_VOTE_COUNT, len(router_ids.union(self._peer_versions) - {self._info.router_id}))

    def _apply_versions(self) -> None:
        vote_count = self._required_vote_count = self._count_required_votes()
        own, peers, file = self.file_versions, self._peer_versions.values(), self._file_secrets
        signing = _select_version(own.signing, [peer.signing for peer in peers], vote_count)
        signing = self._remove_retired_secrets(signing)
        admin = _select_version(own.admin, [peer.admin for peer in peers], vote_count)
        management = _select_version(own.management, [peer.management for peer in peers], vote_count)
        self._secrets.cluster_secrets = file.cluster_secrets
        self._secrets.signing_secrets = self._select_entries(file.signing_secrets, signing)
        self._secrets.admin_tokens = self._select_entries(file.admin_tokens, admin)
        self._secrets.management_tokens = self._select_entries(file.management_tokens, management)
        self._secrets.is_signing_secret_leaked = file.is_signing_secret_leaked or any(
            peer.is_signing_secret_leaked and peer.signing == signing != own.signing for peer in peers
        )
        if self._secrets.is_signing_secret_leaked:
            old_secrets = sorted(file.signing_secrets, key=get_secret_generation)[:-1]
            self._revocations.add_entries(("leaked", compute_secret_id(secret), "") for secret in old_secrets)
        self._loaded_secret_ids.update(own.signing.secret_ids)
        newer_versions = [peer.signing for peer in peers if not own.signing.is_newer_than(peer.signing)]
        self._revocations.newer_secret_ids = {
            secret_id for version in newer_versions for secret_id in version.secret_ids
        } - self._loaded_secret_ids
        was_missing = self._revocations.is_signing_secret_missing
        self._revocations.missing_secret_ids = set(signing.secret_ids) - set(own.signing.secret_ids)
        is_missing = self._revocations.is_signing_secret_missing = signing.secret_ids[0] not in own.signing.secret_ids
        self._report_missing_secret(is_missing)
        if is_missing and not was_missing:
            logger.error("secrets file lacks the signing secret of the other routers")

    def _remove_retired_secrets(self, version: ListVersion) -> ListVersion:
        """The ledger's record needs no votes. If no secret remains, return those that other routers may accept."""
        successor_ids = self._revocations.successor_ids
        secret_ids = list(version.secret_ids)
        if successor_ids.keys() >= set(secret_ids):
            secret_ids += successor_ids.values()
            secret_ids += (key for peer in self._peer_versions.values() for key in peer.signing.secret_ids)
            secret_ids.append(compute_secret_id(self._unknown_secret))
        return replace(version, secret_ids=tuple(key for key in secret_ids if key not in successor_ids))

    def _select_entries(self, entries: list[str], version: ListVersion) -> list[str]:
        entries_by_id = {compute_secret_id(entry): entry for entry in entries}
        selected = [entries_by_id[secret_id] for secret_id in version.secret_ids if secret_id in entries_by_id]
        return selected or [self._unknown_secret] * bool(version.secret_ids)


@lru_cache(maxsize=16)
def compute_versions_digest(versions: SecretVersions) -> int:
    """Return a positive number of 24 bits."""
    return 1 + zlib.crc32(msgspec.msgpack.encode(versions)) % ((1 << 24) - 1)


def _select_version(own: ListVersion, peer_versions: Sequence[ListVersion], required_vote_count: int) -> ListVersion:
    """Return the newest version. One whose current secret this router lacks counts only if most peers are ahead.

    So one router's wrong file cannot stop the others.
    """
    newer_versions = [version for version in peer_versions if version.is_newer_than(own)]
    is_outvoted = 2 * len(newer_versions) > len(peer_versions) and len(newer_versions) >= required_vote_count
    usable = [version for version in newer_versions if is_outvoted or version.secret_ids[0] in own.secret_ids]
    return max(usable, default=own)
