"""Creates a process's moderation client from the settings, and checks whether its service works."""

import asyncio
import random
from pathlib import Path

from nobleflow.api.moderation.interface import Moderator
from nobleflow.cluster.membership import Membership
from nobleflow.network.certificates import watch_authorities
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.network.tls import create_operator_context, use_standard_tls_engine
from nobleflow.router.admin.peer_calls import GetStatus, PeerCaller
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.config import RouterConfig
from nobleflow.router.runtime.vocabulary_files import VocabularyFiles

PROBE_INTERVAL_SECONDS = 1.0


def read_moderation_token(config: RouterConfig) -> str:
    if not (path := config.moderation_token_file):
        return ""
    try:
        token = read_text_file(Path(path)).strip()
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read moderation_token_file={path!r}: {error}") from error
    if not (token and token.isascii() and token.isprintable()):
        raise ConfigError(f"moderation_token_file={path!r} must hold one line of printable ASCII characters")
    return token


def create_moderator(config: RouterConfig, token: str, vocabularies: VocabularyFiles) -> Moderator | None:
    if not config.moderation_url:
        return None
    from nobleflow.api.moderation.client import ModerationClient  # aiohttp delays a restart by 0.2 s.

    return ModerationClient(
        config.moderation_url,
        token=token,
        timeout_seconds=config.moderation_timeout_seconds,
        tls_context=use_standard_tls_engine(create_operator_context(config.tls_ca_file or None)),
        get_vocabularies=lambda: vocabularies.by_model,
    )


class ModerationMonitor:
    """While no router's service works, all stay ready, so that a load balancer still lets readers resume."""

    def __init__(
        self, moderator: Moderator | None, config: RouterConfig, membership: Membership, caller: PeerCaller
    ) -> None:
        self._moderator = moderator
        self._config = config
        self._membership = membership
        self._caller = caller
        self._working_router_id: str | None = None

    @property
    def has_failed_check(self) -> bool:
        return bool(self._moderator and self._moderator.is_failing and self._working_router_id)

    async def follow_authorities(self) -> None:
        if self._moderator:
            await watch_authorities(self._config.tls_ca_file, [self._moderator.tls_context])

    async def probe_failed_service(self) -> None:
        """One prompt may cause a failure, and a router that is not ready gets none that would show a recovery."""
        while moderator := self._moderator:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            router_id = None
            if moderator.is_failing:
                router_id, headers = await self._find_working_router()
                await moderator.probe_service(headers)
            self._working_router_id = router_id if moderator.is_failing else None

    async def _find_working_router(self) -> tuple[str | None, dict[str, str]]:
        """Ask all processes of one other router: the last one that worked, or a random one.

        Also return ids that its service accepts, so that the refusal of one wallet fails no router's check.
        """
        processes = [peer.info for peer in self._membership.list_peers() if peer.is_alive]
        if not (router_ids := {info.router_id for info in processes} - {self._config.router_id}):
            return None, {}
        router_id = self._working_router_id or random.choice(sorted(router_ids))
        process_ids = [info.process_id for info in processes if info.router_id == router_id]
        accepted_headers = [
            status.runtime.accepted_moderation_headers
            for status in await self._caller.call_processes(process_ids, GetStatus())
            if isinstance(status, ProcessStatus) and not (status.failed_checks or status.runtime.is_moderation_failing)
        ]
        if not process_ids or len(accepted_headers) < len(process_ids):
            return None, {}
        return router_id, max(accepted_headers, key=len)
