"""Mocks that the tests of a router's runtime share."""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.x509.oid import ExtendedKeyUsageOID

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.localcluster.certificates import Certificates
from nobleflow.protocol.identifiers import build_process_id

PEER_IDS = [build_process_id(f"router{index}", 0) for index in range(4)]


class Receiver:
    def __init__(self):
        self.monitor, self.now = CongestionMonitor(build_process_id("local", 0)), 0.0
        self.receive_frames(1)

    def receive_frames(self, seconds, late_ids=(), delay_seconds=1.5, clock_rate=1.0, boot_id=1):
        """Every other frame of `late_ids` is late."""
        for index in range(round(seconds / 0.05)):
            self.now += 0.05
            for peer_id in PEER_IDS:
                send_time = clock_rate * self.now - 1000 * boot_id - delay_seconds * (peer_id in late_ids) * (index % 2)
                self.monitor.record_frame(peer_id, boot_id, send_time, self.now - 0.05, self.now)
            self.monitor.check_timeouts(self.now)

    def list_paced_ids(self):
        return [key for key in PEER_IDS if self.monitor.frame_intervals.get(key)]


def renew_certificate(
    files: Certificates,
    days: tuple[int, int] = (-1, 30),
    name: str = "router.example.com",
    purpose: x509.ObjectIdentifier = ExtendedKeyUsageOID.SERVER_AUTH,
    authority_name: str = "current",
) -> None:
    directory = files.ca_file.parent.with_name(authority_name)
    template, now = x509.load_pem_x509_certificate(files.cert_file.read_bytes()), datetime.now(UTC)
    times = (now + timedelta(day_count) for day_count in days)
    builder = x509.CertificateBuilder(template.issuer, template.subject, template.public_key(), 7, *times)
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage([purpose]), critical=False)
    key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
    # Python 3.13 and later require this extension.
    builder = builder.add_extension(
        x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), critical=False
    )
    files.cert_file.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
