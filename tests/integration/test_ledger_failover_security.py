"""Authentication between the ledger nodes, and rotation of the secret that it derives from."""

import ssl
from pathlib import Path

import asyncpg
import pytest

from benchmarks.ledger_load import LedgerLoad, fetch_node_statuses, wait_until_fully_replicated
from nobleflow.ledger.node.certificates import write_certificates
from nobleflow.ledger.node.config import Member
from nobleflow.localcluster import LocalCluster
from nobleflow.network.secrets_file import get_ledger_secrets_file, write_secrets
from nobleflow.protocol.credentials import LedgerSecrets, generate_secret
from tests.conftest import ClusterFactory
from tests.support.integration.ledger_scenarios import list_accepting_servers
from tests.support.waiting import wait_until


async def change_ledger_secrets(cluster: LocalCluster, ledger_secrets: list[str]) -> None:
    """Return when every node has restarted its servers and is in sync again."""
    old_attempt_ids = {status.attempt_id for status in (await fetch_node_statuses(cluster)).values()}
    write_secrets(get_ledger_secrets_file(cluster.secrets_file), LedgerSecrets(ledger_secrets))

    async def have_all_restarted() -> bool:
        attempt_ids = {status.attempt_id for status in (await fetch_node_statuses(cluster)).values()}
        return len(attempt_ids - old_attempt_ids) == len(cluster.ledger_nodes)

    await wait_until(have_all_restarted, timeout_seconds=180)
    await wait_until_fully_replicated(cluster)


async def test_every_port_accepts_exactly_the_listed_secrets_across_a_rotation(
    start_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = await start_cluster(ledger="postgres", router_count=0)
    member = Member(cluster.ledger_nodes[0].host, cluster.ledger_nodes[0].port)
    old_secret, new_secret = cluster.read_ledger_secrets()[0], generate_secret()
    # Each context trusts the server, so that only the server can refuse the connection.
    new_files = write_certificates(tmp_path / "new", [new_secret, old_secret], "operator.invalid")
    new_context = new_files.create_context(ssl.Purpose.SERVER_AUTH)
    anonymous_context = ssl.create_default_context(cafile=new_files.authorities)
    router_files = write_certificates(tmp_path / "router", [*cluster.secrets.cluster_secrets, old_secret], "a.invalid")

    assert await list_accepting_servers(member, anonymous_context) == []
    assert await list_accepting_servers(member, router_files.create_context(ssl.Purpose.SERVER_AUTH)) == []
    assert await list_accepting_servers(member, new_context) == []
    with pytest.raises(asyncpg.InvalidAuthorizationSpecificationError):
        await asyncpg.connect(host=member.host, port=member.postgres_port, user="postgres", ssl=False)

    load = LedgerLoad(cluster, operations_per_second=200)
    async with load.run():
        await change_ledger_secrets(cluster, [old_secret, new_secret])
        await load.wait_for_progress()
    assert await load.find_violations() == []
    assert await list_accepting_servers(member, new_context) == ["status", "heartbeats", "postgres"]
