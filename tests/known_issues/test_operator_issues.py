"""Open bugs of the operators' procedures. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import pytest

from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.network.certificates import CertificateInstaller
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_operator_context, create_server_context, find_handshake_error
from tests.known_issues.setup_checks import check_setup
from tests.support.certificates import create_certificates
from tests.support.unit.routers import renew_certificate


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
