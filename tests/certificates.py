"""A certificate authority and a node certificate for TLS tests, made with the commands of docs/deployment.md."""

import subprocess
from pathlib import Path
from typing import NamedTuple


class Certificates(NamedTuple):
    ca_file: Path
    cert_file: Path
    key_file: Path


def create_certificates(directory: Path, subject_names: str = "IP:127.0.0.1") -> Certificates:
    directory.mkdir(parents=True, exist_ok=True)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2"
    for arguments in (
        "-subj /CN=nobleflow-ca -keyout ca.key -out ca.pem -addext keyUsage=keyCertSign",
        "-subj /CN=node -keyout node.key -out node.pem -CA ca.pem -CAkey ca.key "
        f"-addext basicConstraints=CA:FALSE -addext subjectAltName={subject_names}",
    ):
        subprocess.run(f"{request} {arguments}".split(), cwd=directory, check=True, capture_output=True)
    return Certificates(directory / "ca.pem", directory / "node.pem", directory / "node.key")
