"""Raises the cluster version, once every router that is not retired and every ledger node supports the new one."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace

from nobleflow.api.authentication import authorize_admin
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.operations import FinalizeResult, LedgerNodeVersions
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, Route
from nobleflow.network.link import LinkOptions, VersionMismatchError, connect_link
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import RaiseClusterVersion
from nobleflow.protocol.versions import ClusterVersion, VersionRange
from nobleflow.router.admin.peer_calls import CheckVersion

PROBE_TIMEOUT_SECONDS = 1.0


class VersionAdminApi:
    def __init__(
        self,
        context: ApiContext,
        ledger_addresses: Sequence[str],
        ledger_options: LinkOptions,
        find_unconfirmed_routers: Callable[[CheckVersion], Awaitable[list[str]]],
    ) -> None:
        self.cluster_version = ledger_options.cluster_version
        self._context = context
        self._ledger_addresses = ledger_addresses
        self._ledger_options = ledger_options
        self._find_unconfirmed_routers = find_unconfirmed_routers

    def list_routes(self) -> list[Route]:
        return [Route("POST", "/admin/upgrade/finalize", self._finalize_upgrade)]

    async def probe_ledger_nodes(self) -> list[LedgerNodeVersions]:
        """A standby completes the handshake too, and learns the cluster version from it."""
        ranges = await asyncio.gather(*map(self._probe_ledger_node, self._ledger_addresses))
        return list(map(LedgerNodeVersions, self._ledger_addresses, ranges))

    async def _finalize_upgrade(self, request: Request) -> Response:
        """All nodes must have the same newest version, so the result does not depend on which router answers."""
        authorize_admin(request)
        previous_version, version = self.cluster_version.value, self.cluster_version.supported.newest
        if node_ids := await self._find_unconfirmed_nodes(version):
            raise RequestError(
                "conflict",
                f"cluster_version={previous_version} is unchanged, because these nodes are down or their newest "
                f"version is not {version}: {', '.join(node_ids)}; run the same release on all nodes, "
                "and `nobleflow drain` each router that is gone for good",
            )
        # That commit is the decision: no process adopts the version before it, and each one does after it.
        await call_ledger(self._context, RaiseClusterVersion(version))
        # Each link announces the version before its next frame, so a node that answers now has stored it.
        return build_json_response(
            FinalizeResult(previous_version, version, await self._find_unconfirmed_nodes(version))
        )

    async def _find_unconfirmed_nodes(self, version: int) -> list[str]:
        router_ids, ledger_nodes = await asyncio.gather(
            self._find_unconfirmed_routers(CheckVersion(version)), self.probe_ledger_nodes()
        )
        addresses = [node.address for node in ledger_nodes if not node.versions or node.versions.newest != version]
        return router_ids + addresses

    async def _probe_ledger_node(self, address: str) -> VersionRange | None:
        """The node may belong to another ledger, so this process does not adopt its version."""
        link_version = ClusterVersion(self.cluster_version.value, self.cluster_version.supported)
        options = replace(self._ledger_options, cluster_version=link_version)
        with contextlib.suppress(OSError):
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                    link = await connect_link(address, options, lambda _: _IdleHandler())
            except VersionMismatchError as error:
                return error.peer_versions
            link.close()
            return link.peer_versions
        return None


class _IdleHandler:
    def receive_frame(self, payload: bytes) -> None:
        pass

    def handle_close(self) -> None:
        pass
