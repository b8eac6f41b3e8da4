"""Open bugs of the WAL archive. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import re
import subprocess
from unittest.mock import Mock

import pytest

from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.ledger.node.wal_archive import _is_segment_damaged
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER
from tests.known_issues.setup_checks import check_setup


async def run_short_tool(command):
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.stdout, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="boots-2: the check reads beyond the switch point")
async def test_boots_2_last_segment_of_an_old_timeline_is_intact(tmp_path_factory, allocate_port):
    with check_setup():
        with run_standalone_postgres(directory := tmp_path_factory.mktemp("postgres"), allocate_port(), SMALL_SERVER):
            pass
        path = min((directory / "data/pg_wal").glob("0*"))
        _, errors = await run_short_tool([find_postgres_directory() / "pg_waldump", "--quiet", path])
        switch_point = re.search(r"invalid record length at ([0-9A-F/]+)", errors)[1]
        path.with_name("00000002.history").write_text(f"1\t{switch_point}\tno recovery target specified\n")

    assert not await _is_segment_damaged(Mock(run_short_tool=run_short_tool), path)
