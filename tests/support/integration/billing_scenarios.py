"""Steps that the tests of billing and revocations on real clusters share."""

from collections.abc import AsyncIterator, Callable

import pytest

from nobleflow.localcluster import LedgerNode, RouterNode
from nobleflow.localcluster.node_factory import NodeFactory
from tests.support.integration.ledger_proxy import LedgerProxy
from tests.support.integration.probe import Probe, ProbeFactory

MAX_TOKENS = 40


@pytest.fixture
async def proxy(allocate_port: Callable[..., int], monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[LedgerProxy]:
    """It leads to the ledger before the routers start, since they are not ready until they have its revocations."""
    proxy, create_servers = LedgerProxy(allocate_port()), NodeFactory.create_servers

    def create_proxied_servers(factory: NodeFactory) -> tuple[list[RouterNode], list[LedgerNode]]:
        routers, ledger_nodes = create_servers(factory)
        proxy.ledger_port = ledger_nodes[0].port
        return routers, ledger_nodes

    monkeypatch.setattr(NodeFactory, "create_servers", create_proxied_servers)
    await proxy.start()
    yield proxy
    await proxy.close()


async def start_proxied_probe(start_probe: ProbeFactory, proxy: LedgerProxy, **router_options: object) -> Probe:
    probe = await start_probe(router_options={"ledger_addresses": proxy.address, **router_options})
    for router in probe.cluster.routers:
        assert (await probe.send_request("GET", "/v1/wallet", router=router)).status == 200
    return probe


async def fetch_failed_checks(probe: Probe, router: RouterNode) -> list[str]:
    async with probe.session.get(f"{router.url}/readyz") as response:
        return (await response.json())["failed_checks"]
