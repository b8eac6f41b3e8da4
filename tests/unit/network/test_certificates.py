"""An invalid certificate never replaces a valid one."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.x509.oid import ExtendedKeyUsageOID

from nobleflow.cli.ledger import _load_certificate
from nobleflow.localcluster.certificates import CertificateAuthority
from nobleflow.network import certificates
from nobleflow.network.certificates import CertificateInstaller, RenewalValidator, watch_certificates
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_operator_context, create_server_context, find_handshake_error
from tests.support.certificates import create_certificates
from tests.support.unit.routers import renew_certificate


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"days": (-30, -1)}, "valid only from"),
        ({"days": (1, 30)}, "valid only from"),
        ({"name": "other.example.com"}, "but none of"),
        ({"purpose": ExtendedKeyUsageOID.CLIENT_AUTH}, "fails a handshake"),
        ({"authority_name": "unknown"}, "is not trusted"),
    ],
)
def test_invalid_renewal_is_refused_and_a_valid_one_follows(tmp_path: Path, fields, expected_message) -> None:
    files = create_certificates(tmp_path / "current", "DNS:router.example.com")
    CertificateAuthority(tmp_path / "unknown")
    context = create_server_context(files.cert_file, files.key_file)
    installer = CertificateInstaller(context, files.cert_file, files.key_file, files.ca_file)
    renew_certificate(files, **fields)
    with pytest.raises(ConfigError, match=expected_message):
        installer.load_files()

    renew_certificate(files, name="*.example.com")
    installer.load_files()()
    assert find_handshake_error(context, create_operator_context(files.ca_file), "other.example.com") is None


def test_operator_trusts_the_node_authority_and_the_system_authorities(tmp_path: Path, monkeypatch) -> None:
    node, public, unknown = (create_certificates(tmp_path / name) for name in ("node", "public", "unknown"))
    monkeypatch.setenv("SSL_CERT_FILE", str(public.ca_file))
    context = create_operator_context(node.ca_file)
    servers = (create_server_context(files.cert_file, files.key_file) for files in (node, public, unknown))
    assert [find_handshake_error(server, context, "127.0.0.1") is None for server in servers] == [True, True, False]


async def test_unexpected_exception_of_a_parser_only_refuses_the_files(monkeypatch, caplog) -> None:
    monkeypatch.setattr(certificates, "RELOAD_INTERVAL_SECONDS", 0)
    outcomes = [x509.UnsupportedGeneralNameType("x400Address"), Mock(side_effect=asyncio.CancelledError)]
    with pytest.raises(asyncio.CancelledError):
        await watch_certificates([__file__], Mock(side_effect=outcomes))
    assert caplog.messages == ["certificates not reloaded"]


def create_certificate_pem(files, host_name, additional_name_der):
    """Return a copy of `files.cert_file` whose alternative names are `host_name` and `additional_name_der`."""
    template = x509.load_pem_x509_certificate(files.cert_file.read_bytes())
    validity = template.not_valid_before_utc, template.not_valid_after_utc
    extensions = [extension for extension in template.extensions if extension.oid != x509.OID_SUBJECT_ALTERNATIVE_NAME]
    builder = x509.CertificateBuilder(
        template.issuer, template.subject, template.public_key(), 7, *validity, extensions
    )
    names_der = bytes([0x82, len(host_name)]) + host_name.encode() + additional_name_der
    names = x509.UnrecognizedExtension(x509.OID_SUBJECT_ALTERNATIVE_NAME, bytes([0x30, len(names_der)]) + names_der)
    key = serialization.load_pem_private_key(files.ca_file.with_name("ca.key").read_bytes(), None)
    certificate = builder.add_extension(names, critical=False).sign(key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM)


@pytest.mark.parametrize(
    "name_der", [b"\xa3\x02\x30\x00", b"\xa5\x05\xa1\x03\x0c\x01a"], ids=["x400Address", "ediPartyName"]
)
@pytest.mark.parametrize("is_same_host", [True, False], ids=["same_host", "other_host"])
def test_renewal_compares_host_names_despite_an_unsupported_name(tmp_path, name_der, is_same_host):
    files = create_certificates(tmp_path / "current", "DNS:router.invalid")
    current_pem = create_certificate_pem(files, "router.invalid", b"" if is_same_host else name_der)
    renewed_host, renewed_name_der = ("router.invalid", name_der) if is_same_host else ("other.invalid", b"")
    renewed_pem = create_certificate_pem(files, renewed_host, renewed_name_der)
    files.cert_file.write_bytes(current_pem)
    validator = RenewalValidator(files.cert_file, files.key_file, files.ca_file)
    files.cert_file.write_bytes(renewed_pem)
    context = create_server_context(files.cert_file, files.key_file)
    assert find_handshake_error(context, create_operator_context(files.ca_file), renewed_host) is None

    is_accepted = True
    try:
        validator.validate_files()
    except ConfigError as error:
        if "but none of" not in str(error):
            raise
        is_accepted = False

    assert is_accepted == is_same_host


@pytest.mark.parametrize("address", ["127.0.0.1", "::1"])
def test_renewal_without_the_only_address_is_refused(tmp_path, address):
    files = create_certificates(tmp_path / "current", f"IP:{address}")
    validator = RenewalValidator(files.cert_file, files.key_file, files.ca_file)
    renew_certificate(files)
    with pytest.raises(ConfigError, match=rf"previous_names=\['{address}'\]"):
        validator.validate_files()


def test_ledger_service_does_not_start_with_a_missing_ca_file(tmp_path: Path) -> None:
    files = create_certificates(tmp_path / "current")
    with pytest.raises(ConfigError, match=r"missing\.pem"):
        _load_certificate(files.cert_file, files.key_file, tmp_path / "missing.pem", None)


def test_node_without_a_ca_file_accepts_only_the_issuer_of_the_certificate_in_use(tmp_path: Path) -> None:
    files = create_certificates(tmp_path / "current", "DNS:router.example.com")
    CertificateAuthority(tmp_path / "unknown")  # It has the same name.
    context = create_server_context(files.cert_file, files.key_file)
    installer = CertificateInstaller(context, files.cert_file, files.key_file, ca_file=None)
    renew_certificate(files, name="*.example.com")
    installer.load_files()()

    renew_certificate(files, authority_name="unknown")
    with pytest.raises(ConfigError, match="has another issuer"):
        installer.load_files()

    assert find_handshake_error(context, create_operator_context(files.ca_file), "other.example.com") is None
