"""Mocks and files that the tests of ledger nodes share."""

import asyncio
import itertools
import json
import struct
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nobleflow.ledger.node.config import NodeConfig, parse_members
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.version1 import etcd_leadership, link_latency, watchdog
from nobleflow.ledger.node.version1.etcd import Entry
from nobleflow.ledger.node.version1.patroni_state import ClusterState
from nobleflow.ledger.service.activity import ServiceActivity

SECOND = "# promotion aa restore\n1\t0/100\tno recovery target specified\n"
THIRD = SECOND + "# promotion failed\n# promotion bb\n\n2\t1/200\tno recovery target specified\n"


def create_database(directory: Path, history_text: str, system_id: bytes = b"12345678") -> Path:
    for name in ("global", "pg_wal"):
        (directory / name).mkdir(parents=True)
    (directory / "global/pg_control").write_bytes(system_id)
    (directory / f"pg_wal/{history_text.count('target') + 1:08X}.history").write_text(history_text)
    (directory / "origin").write_text(directory.name)
    return directory


def create_tools(directory: Path, psql_script: str, backup_script: str) -> Path:
    for name, script in (("psql", psql_script), ("pg_basebackup", backup_script)):
        (directory / name).write_text(f"#!/bin/sh\ncd {directory}\n{script}\n")
        (directory / name).chmod(0o700)
    return directory


TABLE_PATH = "base/5/16400"


def build_page(position: int = 0x100) -> bytes:
    return struct.pack("=IIHHHHHH", *divmod(position, 2**32), 1, 0, 28, 4000, 8192, 0x2004).ljust(8192, b"\x01")


def create_backup(directory: Path, content: bytes, path: str = TABLE_PATH) -> Path:
    create_database(directory, THIRD)
    (directory / path).parent.mkdir(parents=True, exist_ok=True)
    (directory / path).write_bytes(content)
    manifest = {"Files": [{"Encoded-Path": "ff"}, {"Path": path}], "WAL-Ranges": [{"End-LSN": "1/500"}]}
    (directory / "backup_manifest").write_text(json.dumps(manifest))
    return directory


VALID_PAGE = build_page()
GARBAGE_HEADER_PAGE = b"\xa5" * 4096 + VALID_PAGE[4096:]
MEMBERS = PRIMARY, STANDBY, THIRD_NODE = parse_members([f"127.0.0.{number}:8430" for number in (1, 2, 3)])
CONNECTION_ROUND_TRIP_COUNT = 4  # TCP handshake, SSLRequest, TLS handshake, startup message


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock to the next timer instead of waiting."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector.select = self._advance_clock

    def time(self):
        return self._now

    def _advance_clock(self, timeout_seconds):
        self._now += timeout_seconds
        return []


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


@pytest.fixture
def run_watchdog(tmp_path, monkeypatch):
    """Return a function that runs the watchdog of STANDBY, and returns mocks of its effects."""

    def run_with_latencies(latencies, duration_seconds, *, is_committing=True, etcd_leader=STANDBY, is_connected=True):
        status, counter = NodeStatus(attempt_id="standby"), itertools.count(1)

        async def fetch_statuses(session, members, timeout_seconds=1.0):
            [member] = members
            await asyncio.sleep(min(latencies[member], timeout_seconds))
            if latencies[member] > timeout_seconds:
                return {}
            status.service = ServiceActivity(refused_request_count=next(counter))
            activity = ServiceActivity(commit_count=next(counter) if is_committing else 0)
            return {member.name: NodeStatus(attempt_id="peer", service=activity, has_primary_contact=True)}

        async def execute_query(query):
            await asyncio.sleep(latencies[PRIMARY])

        async def connect_database(timeout, **options):
            if not is_connected:
                await asyncio.wait_for(asyncio.sleep(CONNECTION_ROUND_TRIP_COUNT * latencies[PRIMARY]), timeout)
            return Mock(execute=execute_query)

        def get_etcd_leader_id():
            call = etcd.transfer_leadership.call_args
            return call.args[0] if call else etcd_leader.name

        sync = Entry(json.dumps({"leader": PRIMARY.name, "sync_standby": STANDBY.name}), 1)
        state = ClusterState(Entry(PRIMARY.name, 1), sync)
        etcd, revoke_lock = AsyncMock(), AsyncMock()
        etcd.fetch_leader_id.side_effect = get_etcd_leader_id
        etcd.fetch_member_ids.return_value = {member.name: member.name for member in MEMBERS}
        monkeypatch.setattr(etcd_leadership, "EtcdClient", Mock(return_value=etcd))
        monkeypatch.setattr(watchdog, "EtcdClient", Mock(return_value=etcd))
        monkeypatch.setattr(watchdog, "read_cluster_state", AsyncMock(return_value=state))
        monkeypatch.setattr(watchdog, "revoke_leader_lock", revoke_lock)
        monkeypatch.setattr(watchdog, "fetch_statuses", fetch_statuses)
        monkeypatch.setattr(link_latency, "fetch_statuses", fetch_statuses)
        monkeypatch.setattr(watchdog.asyncpg, "connect", connect_database)
        config = NodeConfig(member=STANDBY, members=MEMBERS, data_directory=tmp_path, secrets_file=tmp_path / "secrets")

        async def record_revocation(*arguments, **options):
            revocation_times.append(asyncio.get_running_loop().time())
            return True

        revocation_times, revoke_lock.side_effect = [], record_revocation
        with pytest.raises(TimeoutError):
            run_in_virtual_time(
                asyncio.wait_for(watchdog.Watchdog(config, Mock(), status, Mock()).run(), duration_seconds)
            )
        targets = [call.args[0] for call in etcd.transfer_leadership.call_args_list]
        return SimpleNamespace(revoke_lock=revoke_lock, revocation_times=revocation_times, transfer_targets=targets)

    return run_with_latencies
