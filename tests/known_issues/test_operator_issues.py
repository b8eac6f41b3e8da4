"""Open bugs of the operators' procedures. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import pytest
from msgspec.structs import replace

from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.network.certificates import CertificateInstaller
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_operator_context, create_server_context, find_handshake_error
from tests.certificates import create_certificates
from tests.known_issues.setup_checks import check_setup
from tests.unit.network.test_certificates import renew_certificate
from tests.unit.router.test_secrets_sync import BASE, NEW, OLD, compare_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="operations-3: without the ledger, a majority decides")
async def test_operations_3_two_routers_that_missed_a_rotation_refuse_the_retired_secret():
    own_file, *peer_files = (replace(BASE, signing_secrets=[secret]) for secret in (OLD, OLD, NEW))

    secrets, _ = await compare_files(own_file, *peer_files)

    assert OLD not in secrets.signing_secrets


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="runbook-2: without tls_ca_file, no authority is known")
def test_runbook_2_ledger_without_a_ca_file_refuses_a_renewal_of_an_unknown_authority(tmp_path):
    files = create_certificates(tmp_path / "current", "DNS:router.example.com")
    CertificateAuthority(tmp_path / "unknown")
    context = create_server_context(files.cert_file, files.key_file)
    installer = CertificateInstaller(context, files.cert_file, files.key_file, ca_file=None)

    def find_error_after_renewal(authority_name):
        renew_certificate(files, authority_name=authority_name)
        with contextlib.suppress(ConfigError):
            installer.load_files()()
        return find_handshake_error(context, create_operator_context(files.ca_file), "router.example.com")

    with check_setup():
        assert find_error_after_renewal("current") is None

    assert find_error_after_renewal("unknown") is None
