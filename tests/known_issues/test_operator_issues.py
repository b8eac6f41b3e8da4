"""Open bugs of the operators' procedures. Each test asserts the promised behavior; journal/bugs/ has the causes."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nobleflow.protocol.credentials import compute_secret_id
from tests.unit.router.test_secrets_sync import BASE, NEW, OLD, compare_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="operations-3: only a majority of peers retires a secret")
async def test_operations_3_two_routers_that_missed_a_rotation_refuse_the_retired_secret():
    own_file, *peer_files = (replace(BASE, signing_secrets=[secret]) for secret in (OLD, OLD, NEW))

    secrets, _ = await compare_files(own_file, *peer_files)

    assert OLD not in secrets.signing_secrets


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="accounts-1: a new leader cannot rule out a renewal")
async def test_accounts_1_worker_of_a_retired_secret_earns_nothing_under_a_new_leader():
    _, revocations = await compare_files(replace(BASE, signing_secrets=[NEW]))
    assignment = SimpleNamespace(worker_id="worker", credential_id="", secret_id=compute_secret_id(OLD))
    if not revocations.is_secret_retired(assignment.secret_id):
        pytest.fail("the secret of the assignment is not retired")

    # The leader has only the ASSIGN record, and no report from the worker's job.
    assert revocations.is_payee_revoked(assignment, is_secret_confirmed=False)
