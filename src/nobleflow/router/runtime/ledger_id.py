"""A router's copy of its ledger's id. A router without one asks the other routers before it uses a ledger."""

import asyncio
import contextlib
import logging
import re
import time
from functools import partial
from pathlib import Path

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.ledger.known_ledger import KnownLedger
from nobleflow.network.files import replace_file
from nobleflow.protocol.ledger import LEDGER_ID_PATTERN
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.admin.peer_calls import GetStatus, PeerCaller, select_nearest_routers
from nobleflow.router.admin.process_status import ProcessStatus

ID_FILE_NAME = "ledger-id"
JOIN_TIMEOUT_SECONDS = 5.0
"""If no other router reports an id for this long, the cluster counts as new although a seed is unreachable."""
_POLL_INTERVAL_SECONDS = 0.02

logger = logging.getLogger(__name__)


def load_known_ledger(data_directory: Path) -> KnownLedger:
    """A missing or damaged file counts as no id. The result stores each later one."""
    path, ledger_id = data_directory / ID_FILE_NAME, ""
    with contextlib.suppress(OSError, ValueError):
        ledger_id = path.read_text().strip()
    return KnownLedger(ledger_id if re.fullmatch(LEDGER_ID_PATTERN, ledger_id) else "", partial(_store_id, path))


async def inherit_ledger_id(
    known_ledger: KnownLedger,
    info: ProcessInfo,
    membership: MembershipView,
    caller: PeerCaller,
    cluster_version: ClusterVersion,
    seeds: set[str],
) -> None:
    """A machine that starts without its disk may run both an empty router and an empty ledger.

    `seeds` are the other routers' configured addresses. An empty answer may be from a router that is asking too.
    """
    if known_ledger.get_expected_id():
        return

    def find_earlier_router_id() -> str | None:
        """A router of an earlier release reports no id, but it has told this one the cluster version."""
        for peer in membership.list_peers():
            if peer.is_alive and peer.info.versions.newest < cluster_version.supported.newest:
                return peer.info.router_id
        return None

    def find_version_refusal(version: int) -> str | None:
        router_id = find_earlier_router_id() if version > cluster_version.value else None
        return router_id and f"it has cluster_version={version}, unlike {router_id=}"

    known_ledger.find_initial_refusal = lambda _: "this router is asking the others for the ledger's id"
    deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
    while True:
        peers = [peer for peer in membership.list_peers() if peer.is_alive]
        routers = select_nearest_routers(info, peers)
        answers = await caller.call_processes([router.process_id for router in routers], GetStatus())
        ledger_ids = [answer.ledger_id for answer in answers if isinstance(answer, ProcessStatus)]
        has_asked_all = len(ledger_ids) == len(routers) and seeds <= {peer.info.peer_address for peer in peers}
        if (
            any(ledger_ids)
            or has_asked_all
            or (ledger_ids and find_earlier_router_id())
            or time.monotonic() >= deadline
        ):
            break
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    if any(ledger_ids):
        known_ledger.adopt_id(max(filter(None, ledger_ids), key=ledger_ids.count))
    known_ledger.find_initial_refusal = find_version_refusal


def _store_id(path: Path, ledger_id: str) -> None:
    """It blocks, so that the file is durable before the process uses that ledger."""
    try:
        replace_file(path, f"{ledger_id}\n".encode())
    except OSError as error:
        logger.warning("ledger id not saved", extra={"reason": str(error)})
