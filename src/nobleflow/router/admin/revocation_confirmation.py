"""Finds the routers that have not confirmed a revocation or a version. See journal/revocation-confirmation.md."""

import asyncio
import time

from nobleflow.cluster.interface import MembershipView, ProcessInfo
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.router.admin.peer_calls import CheckRevocation, CheckVersion, Confirmation, PeerCaller

CONFIRMATION_TIMEOUT_SECONDS = 3.0
"""A process that lacks the ledger needs about 1 s to get a revocation from another router and to store it."""
POLL_INTERVAL_SECONDS = 0.1


async def find_unconfirmed_routers(
    info: ProcessInfo, membership: MembershipView, caller: PeerCaller, request: CheckRevocation | CheckVersion
) -> list[str]:
    """Wait until every router that is not retired has confirmed `request`. At the timeout, return the others."""
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_SECONDS
    statuses: dict[ProcessId, Confirmation] = {}
    while True:
        process_ids = [info.process_id, *(peer.info.process_id for peer in membership.list_peers() if peer.is_alive)]
        answers = await caller.call_processes(process_ids, request)
        statuses |= {
            key: item for key, item in zip(process_ids, answers, strict=True) if isinstance(item, Confirmation)
        }
        router_ids = list_unconfirmed_routers(statuses)
        if not router_ids or time.monotonic() >= deadline:
            return router_ids
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def list_unconfirmed_routers(statuses: dict[ProcessId, Confirmation]) -> list[str]:
    """One process may not know every router, and only a router itself knows all of its processes."""
    confirmed_ids = {process_id for process_id, status in statuses.items() if status.is_confirmed}
    known_router_ids = {router_id for status in statuses.values() for router_id in status.known_router_ids}
    silent_router_ids = known_router_ids - {status.router_id for status in statuses.values()}
    incomplete_router_ids = {
        status.router_id for status in statuses.values() if not confirmed_ids.issuperset(status.process_ids)
    }
    return sorted(silent_router_ids | incomplete_router_ids)
