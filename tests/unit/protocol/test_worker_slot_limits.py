"""A worker's credential carries the limit on its slots."""

import pytest

from nobleflow.protocol.credentials import (
    DEFAULT_MAX_SLOTS,
    generate_secret,
    generate_secrets,
    renew_worker_credential,
    sign_worker_credential,
    verify_worker_credential,
)


@pytest.mark.parametrize("credential_id", ["", "slots", "64"])
@pytest.mark.parametrize("max_slots", [1, DEFAULT_MAX_SLOTS, 64])
def test_limit_survives_signing_and_renewal(credential_id, max_slots):
    secrets = generate_secrets()
    credential = verify_worker_credential(secrets, sign_worker_credential(secrets, "slots", credential_id, max_slots))
    secrets.signing_secrets.insert(0, generate_secret())

    renewed = verify_worker_credential(secrets, renew_worker_credential(secrets, credential))

    assert (renewed.worker_id, renewed.credential_id, renewed.max_slots) == ("slots", credential_id, max_slots)


def test_worker_cannot_raise_its_limit():
    secrets = generate_secrets()
    token = sign_worker_credential(secrets, "worker", max_slots=2)
    assert verify_worker_credential(secrets, token.replace(".2.", ".64.")) is None
