"""Damage to the small files of a data directory."""

import errno
from pathlib import Path
from unittest.mock import patch

import pytest

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.network.addresses import parse_address
from nobleflow.protocol.identifiers import build_process_id
from nobleflow.router.runtime.data_directory import DataDirectory, read_members, write_members


@pytest.mark.parametrize("content", [b"", b"\xff\xfe\x00", bytes(4096), b"router-1\n" + b"\x80" * 100_000])
def test_damaged_router_id_is_written_again(tmp_path: Path, content: bytes) -> None:
    (tmp_path / "router-id").write_bytes(content)
    directory = DataDirectory(str(tmp_path), "router-1")
    with directory.lock():
        directory.record_owner()
    assert (tmp_path / "router-id").read_text() == "router-1\n"


def test_no_flipped_bit_makes_a_saved_member_conflict_with_the_real_one(tmp_path: Path) -> None:
    path = tmp_path / "members.json"
    member = ProcessInfo(build_process_id("router-1", 0), "router-1", 5, "", "host:8500", "http://a", "ws://a")
    write_members(path, [member])
    assert read_members(path) == [member]
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        for saved in read_members(path):
            assert (saved.process_id >> 8, saved.router_id) == (member.process_id >> 8, member.router_id)
            assert parse_address(saved.peer_address)


def test_only_process_directories_are_listed(tmp_path: Path) -> None:
    for name in ("process-5", "process-05", "process-256", "process-1.bak", "lost+found"):
        (tmp_path / name).mkdir()
    assert DataDirectory(str(tmp_path), "router-1").list_process_indexes(2) == [0, 1, 5]


def test_failed_file_system_keeps_the_last_list_of_processes(tmp_path: Path) -> None:
    directory = DataDirectory(str(tmp_path), "router-1")
    directory.get_process_directory(3).mkdir()
    assert directory.list_process_indexes(1) == [0, 3]
    with patch("os.listdir", side_effect=OSError(errno.EIO, "Input/output error")):
        assert directory.list_process_indexes(1) == [0, 3]
