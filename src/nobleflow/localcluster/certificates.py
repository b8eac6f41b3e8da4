"""A throwaway certificate authority, made with the commands of docs/deployment.md."""

import subprocess
from pathlib import Path
from typing import NamedTuple

from nobleflow.localcluster.config import Options
from nobleflow.localcluster.errors import ClusterError


class Certificates(NamedTuple):
    ca_file: Path
    cert_file: Path
    key_file: Path

    @property
    def ledger_options(self) -> Options:
        return {"tls_cert_file": self.cert_file, "tls_key_file": self.key_file}

    @property
    def router_options(self) -> Options:
        return {**self.ledger_options, "tls_ca_file": self.ca_file}


class CertificateAuthority:
    def __init__(self, directory: Path) -> None:
        """Replace the authority in `directory`, which is created if missing."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self.ca_file = directory / "ca.pem"
        self._create_certificate("ca", "-addext", "keyUsage=keyCertSign")

    def issue_certificate(self, name: str, subject_names: str) -> Certificates:
        """`subject_names` is a subjectAltName value, such as `IP:127.0.0.1`."""
        self._create_certificate(
            name,
            *("-CA", "ca.pem", "-CAkey", "ca.key"),
            *("-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName={subject_names}"),
        )
        return Certificates(self.ca_file, self._directory / f"{name}.pem", self._directory / f"{name}.key")

    def _create_certificate(self, name: str, *arguments: str) -> None:
        command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
        command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *arguments]
        try:
            subprocess.run(command, cwd=self._directory, check=True, capture_output=True, text=True)
        except FileNotFoundError:
            raise ClusterError("TLS needs the program openssl on PATH") from None
        except subprocess.CalledProcessError as error:
            raise ClusterError(f"openssl did not create the certificate {name}.pem: {error.stderr}") from error
