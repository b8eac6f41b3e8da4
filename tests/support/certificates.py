from pathlib import Path

from nobleflow.localcluster.certificates import CertificateAuthority, Certificates


def create_certificates(directory: Path, subject_names: str = "IP:127.0.0.1") -> Certificates:
    """Return a new authority and one node certificate."""
    return CertificateAuthority(directory).issue_certificate("node", subject_names)
