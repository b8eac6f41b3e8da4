"""A private authority, made with the commands of docs/deployment.md."""

from pathlib import Path

from audit.commands import run_command

FAKETIME_VARIABLES = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",  # With it, a thread that waits for the GIL spins.
}
# The `faketime` command instead fails if a killed one with the same process id has left its semaphore.
FAKETIME = ["env", *(f"{name}={value}" for name, value in FAKETIME_VARIABLES.items())]
# Certificates are dated 400 days back, so that they are valid at every offset of a node's wall clock.
REQUEST = "FAKETIME=-400d openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 3650"


async def create_authority(directory: Path) -> Path:
    files = ["-keyout", directory / "ca.key", "-out", directory / "ca.pem"]
    await run_command(*FAKETIME, *REQUEST.split(), "-subj", "/CN=audit-ca", *files, "-addext", "keyUsage=keyCertSign")
    return directory / "ca.pem"


async def issue_certificate(directory: Path, host: str) -> list[object]:
    """Return the options with which a node at the address `host` uses the new certificate."""
    certificate_file, key_file, authority_file = (
        directory / f"{host}.pem",
        directory / f"{host}.key",
        directory / "ca.pem",
    )
    await run_command(
        *(*FAKETIME, *REQUEST.split(), "-subj", f"/CN={host}", "-keyout", key_file, "-out", certificate_file),
        *("-CA", authority_file, "-CAkey", directory / "ca.key", "-addext", "basicConstraints=CA:FALSE"),
        *("-addext", f"subjectAltName=IP:{host}"),
    )
    return ["--tls-cert-file", certificate_file, "--tls-key-file", key_file]
