"""The revocations that a leader has at a stream's end decide which worker and which credential earn nothing."""

import pytest

from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.ledger import Revocations
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.streams import Assignment

REVOKED_WORKER = Revocations(1, [], ["worker"])
REISSUES = Revocations(2, [], [], [("worker", "z"), ("worker", "a")])
OTHER_WORKERS = Revocations(3, [], ["worker-2"], [("worker-3", "a"), ("work", "a")])


@pytest.mark.parametrize(
    ("revocations", "credential_id", "is_withheld"),
    [
        (REVOKED_WORKER, "", True),
        (REVOKED_WORKER, None, True),
        (REISSUES, "", True),
        (REISSUES, "z", True),
        (REISSUES, "a", False),
        (REISSUES, None, False),
        (OTHER_WORKERS, "", False),
    ],
)
def test_only_a_revoked_worker_or_a_replaced_credential_earns_nothing(revocations, credential_id, is_withheld):
    revocation_list = RevocationList(generate_secrets())
    revocation_list.add_revocations(revocations)
    assignment = Assignment(1, "worker", 0, "first", 0, credential_id)

    assert revocation_list.is_payee_revoked(assignment, is_secret_confirmed=True) == is_withheld
