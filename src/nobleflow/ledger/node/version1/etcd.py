"""The command line of an etcd member, and a client of its JSON gateway."""

import asyncio
import base64
import socket
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp

from nobleflow.ledger.node.binaries import Command, find_executable
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.config import Member, NodeConfig
from nobleflow.network.addresses import format_address

_MEMBERSHIP_TIMEOUT_SECONDS = 3.0


class Entry(NamedTuple):
    value: str
    revision: int
    """The revision of the last modification."""


def get_etcd_directory(config: NodeConfig) -> Path:
    return config.server_directory / "etcd"


def build_etcd_command(config: NodeConfig, tls: TlsFiles, new_cluster_token: str | None) -> Command:
    """Found the cluster `new_cluster_token`, or, if it is None, join the cluster that has added this member."""
    member = config.member
    listen_host = str(socket.getaddrinfo(member.host, None)[0][4][0])  # etcd does not bind to host names.
    options = {
        "name": member.name,
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": f"https://{format_address(listen_host, member.etcd_client_port)}",
        "listen-peer-urls": f"https://{format_address(listen_host, member.etcd_peer_port)}",
        "advertise-client-urls": member.build_url(member.etcd_client_port),
        "initial-advertise-peer-urls": member.build_url(member.etcd_peer_port),
        "initial-cluster": ",".join(f"{peer.name}={peer.build_url(peer.etcd_peer_port)}" for peer in config.members),
        "initial-cluster-state": "new" if new_cluster_token else "existing",
        "initial-cluster-token": new_cluster_token or "unused",
        "pre-vote": "true",
        "heartbeat-interval": 50,
        "election-timeout": 400,
        # The check refuses a membership change until all members have been connected for 5 s.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 10_000,
        "snapshot-count": 10_000,
        # The certificate authenticates a peer. Its source address may differ from its listen address.
        "experimental-peer-skip-client-san-verification": "true",
        "logger": "zap",
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}client-cert-auth"] = "true"
        options[f"{prefix}trusted-ca-file"] = tls.authorities
        options[f"{prefix}cert-file"] = tls.certificate
        options[f"{prefix}key-file"] = tls.key
    return [find_executable("etcd"), *(f"--{name}={value}" for name, value in options.items())]


class EtcdClient:
    """Talks to one member. Every method raises one of `status.REQUEST_ERRORS` on failure."""

    def __init__(self, session: aiohttp.ClientSession, member: Member) -> None:
        self._session = session
        self._url = member.build_url(member.etcd_client_port)

    async def read_prefix(self, prefix: str, *, is_linearizable: bool, timeout_seconds: float) -> dict[str, Entry]:
        """Return the entries whose key starts with `prefix`. Only a linearizable read needs a quorum."""
        request = {"key": _encode(prefix), "range_end": _encode(prefix + "\x7f"), "serializable": not is_linearizable}
        response = await self._call("kv/range", request, timeout_seconds)
        return {
            _decode(item["key"]): Entry(_decode(item.get("value", "")), int(item["mod_revision"]))
            for item in response.get("kvs", [])
        }

    async def compare_and_swap(
        self,
        expected_revisions: Mapping[str, int],
        values: Mapping[str, str],
        deleted_keys: Sequence[str] = (),
        *,
        timeout_seconds: float,
    ) -> bool:
        """Write `values`, then delete, atomically. The expected revision of an absent key is 0."""
        request = {
            "compare": [
                {"key": _encode(key), "target": "MOD", "mod_revision": revision}
                for key, revision in expected_revisions.items()
            ],
            "success": [
                *({"request_put": {"key": _encode(key), "value": _encode(value)}} for key, value in values.items()),
                *({"request_delete_range": {"key": _encode(key)}} for key in deleted_keys),
            ],
        }
        return bool((await self._call("kv/txn", request, timeout_seconds)).get("succeeded"))

    async def replace_member(self, member: Member) -> None:
        """Give `member`, whose etcd is stopped, a new identity that has never voted or acknowledged an entry."""
        peer_urls = [member.build_url(member.etcd_peer_port)]
        for item in (await self._call("cluster/member/list", {}, _MEMBERSHIP_TIMEOUT_SECONDS))["members"]:
            if item["peerURLs"] == peer_urls:
                await self._call("cluster/member/remove", {"ID": item["ID"]}, _MEMBERSHIP_TIMEOUT_SECONDS)
        await self._call("cluster/member/add", {"peerURLs": peer_urls}, _MEMBERSHIP_TIMEOUT_SECONDS)

    async def fetch_leader_id(self) -> str:
        """Return an empty string if this member knows no leader."""
        return str((await self._call("maintenance/status", {}, _MEMBERSHIP_TIMEOUT_SECONDS)).get("leader", ""))

    async def fetch_member_ids(self) -> dict[str, str]:
        """Return the id of each started member, by name."""
        response = await self._call("cluster/member/list", {}, _MEMBERSHIP_TIMEOUT_SECONDS)
        return {item["name"]: item["ID"] for item in response["members"] if item.get("name")}

    async def transfer_leadership(self, target_id: str, *, timeout_seconds: float) -> None:
        """Only the leader accepts this request."""
        await self._call("maintenance/transfer-leadership", {"targetID": target_id}, timeout_seconds)

    async def has_cluster_version(self) -> bool:
        """A new cluster reports a placeholder until all members have responded, and Patroni exits on reading it."""
        async with asyncio.timeout(1), self._session.get(f"{self._url}/version") as response:
            return bool((await response.json())["etcdcluster"] not in ("not_decided", "3.0.0"))

    async def _call(self, method: str, request: Mapping[str, object], timeout_seconds: float) -> Any:
        url = f"{self._url}/v3/{method}"
        async with asyncio.timeout(timeout_seconds), self._session.post(url, json=request) as response:
            return await response.json()


def _encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def _decode(text: str) -> str:
    return base64.b64decode(text).decode()
