"""Remembers the model file of a llama-server's run, for a worker that cannot see that server's process."""

import contextlib
import hashlib
from pathlib import Path

from nobleflow.network.files import replace_file
from nobleflow.worker.llama_client import LlamaServerError


def verify_loaded_weights(directory: Path, server_url: str, media_marker: str, model_file: Path, digest: str) -> None:
    """Raise LlamaServerError if `model_file` had another `digest` under `media_marker`, which is random in each run."""
    if not media_marker:
        return
    record_file = directory / f"{hashlib.sha256(bytes(model_file) + server_url.encode()).hexdigest()[:16]}.weights"
    with contextlib.suppress(OSError):  # A worker needs no writable directory.
        recorded_digest, _, recorded_marker = record_file.read_bytes().partition(b" ")
        if recorded_marker == media_marker.encode() and recorded_digest != digest.encode():
            raise LlamaServerError(
                f"model_file={model_file} has changed since llama-server loaded it; restart llama-server. "
                f"If you set LLAMA_MEDIA_MARKER, delete {record_file} too"
            )
    with contextlib.suppress(OSError):
        directory.mkdir(parents=True, exist_ok=True)
        replace_file(record_file, f"{digest} {media_marker}".encode())
