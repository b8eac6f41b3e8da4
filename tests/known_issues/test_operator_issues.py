"""Open bugs of the operators' procedures. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import pytest
from msgspec.structs import replace

from tests.unit.router.test_secrets_sync import BASE, NEW, OLD, compare_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="operations-3: without the ledger, a majority decides")
async def test_operations_3_two_routers_that_missed_a_rotation_refuse_the_retired_secret():
    own_file, *peer_files = (replace(BASE, signing_secrets=[secret]) for secret in (OLD, OLD, NEW))

    secrets, _ = await compare_files(own_file, *peer_files)

    assert OLD not in secrets.signing_secrets
