"""Mutual TLS between the nodes, with certificate authorities derived from the ledger secrets.

Every holder of a secret computes the same authority, so there is no key to distribute and no stored password to
change. A node presents a certificate of the first secret's authority and trusts the authorities of all secrets.
"""

import hmac
import ipaddress
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

COMMON_NAME = "nobleflow-ledger-node"

# A certificate is valid for as long as its secret is listed, whatever the clocks say.
_NOT_BEFORE = datetime(1970, 1, 2, tzinfo=UTC)
_NOT_AFTER = datetime(9999, 12, 31, tzinfo=UTC)


@dataclass(frozen=True)
class TlsFiles:
    directory: Path

    @property
    def authorities(self) -> str:
        return str(self.directory / "authorities.pem")

    @property
    def certificate(self) -> str:
        return str(self.directory / "certificate.pem")

    @property
    def key(self) -> str:
        return str(self.directory / "key.pem")

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Return a context that presents the certificate and requires one from the other side."""
        context = ssl.create_default_context(purpose, cafile=self.authorities)
        context.load_cert_chain(self.certificate, self.key)
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    def get_libpq_options(self) -> dict[str, str]:
        """The host name is not verified, because Patroni connects to a loopback address as "localhost"."""
        return {
            "sslmode": "verify-ca",
            "sslrootcert": self.authorities,
            "sslcert": self.certificate,
            "sslkey": self.key,
        }


def write_certificates(directory: Path, ledger_secrets: Sequence[str], host: str) -> TlsFiles:
    """Write the trusted authorities, and a new key with a client and server certificate for `host`."""
    authority_keys = [_derive_authority_key(secret) for secret in ledger_secrets]
    key = ec.generate_private_key(ec.SECP256R1())
    usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    certificate = (
        _start_certificate(_build_name(COMMON_NAME), key, authority_keys[0])
        .add_extension(x509.SubjectAlternativeName([_build_alternative_name(host)]), critical=False)
        .add_extension(usages, critical=False)
        .sign(authority_keys[0], hashes.SHA256())
    )

    files = TlsFiles(directory)
    directory.mkdir(mode=0o700, exist_ok=True)
    contents = {
        files.authorities: b"".join(_create_authority(item).public_bytes(Encoding.PEM) for item in authority_keys),
        files.certificate: certificate.public_bytes(Encoding.PEM),
        files.key: key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    }
    for path, content in contents.items():
        Path(path).write_bytes(content)
        Path(path).chmod(0o600)
    return files


def _derive_authority_key(secret: str) -> ec.EllipticCurvePrivateKey:
    # 255 bits are always less than the order of the curve.
    digest = hmac.digest(secret.encode(), b"nobleflow ledger node authority", "sha256")
    return ec.derive_private_key(int.from_bytes(digest) // 2 + 1, ec.SECP256R1())


def _create_authority(key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        _start_certificate(_build_authority_name(key), key, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(key, hashes.SHA256())
    )


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer_key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_build_authority_name(issuer_key))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(_NOT_AFTER)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False)
    )


def _build_authority_name(key: ec.EllipticCurvePrivateKey) -> x509.Name:
    return _build_name(
        f"nobleflow-authority-{x509.SubjectKeyIdentifier.from_public_key(key.public_key()).digest.hex()}"
    )


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
