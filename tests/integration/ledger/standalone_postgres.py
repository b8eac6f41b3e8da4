"""One PostgreSQL server without replication, for tests and benchmarks of the storage adapter."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from nobleflow.ledger.node.binaries import (
    Command,
    build_server_command,
    find_postgres_directory,
    prepare_server_directory,
)
from nobleflow.ledger.node.postgres_settings import PERFORMANCE_PARAMETERS
from nobleflow.protocol.credentials import generate_secret

_START_TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def run_standalone_postgres(directory: Path, port: int, parameters: Mapping[str, str] | None = None) -> Iterator[str]:
    """Run a server on 127.0.0.1:`port` and yield a superuser DSN. A second run in `directory` keeps the data."""
    binaries = find_postgres_directory()
    data_directory, password_path, log_path = directory / "data", directory / "password", directory / "postgres.log"
    prepare_server_directory(directory)
    if not data_directory.exists():
        password_path.write_text(generate_secret())
        prepare_server_directory(directory)
        options = ["--username=postgres", f"--pwfile={password_path}", "--auth=scram-sha-256", "--no-sync"]
        initdb: Command = [binaries / "initdb", *options, "--encoding=UTF8", "--locale=C", data_directory]
        command = build_server_command(initdb, directory, parent_death_signal="KILL")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, cwd=directory)

    settings = {**PERFORMANCE_PARAMETERS, "listen_addresses": "127.0.0.1", "port": str(port), **(parameters or {})}
    options = [f"--{name}={value}" for name, value in settings.items()]
    postgres: Command = [binaries / "postgres", "-D", data_directory, *options]
    command = build_server_command(postgres, directory, parent_death_signal="QUIT")
    with log_path.open("a") as log_file, subprocess.Popen(command, stderr=log_file, cwd=directory) as server:
        try:
            deadline = time.monotonic() + _START_TIMEOUT_SECONDS
            while subprocess.call([binaries / "pg_isready", "--quiet", "--host=127.0.0.1", f"--port={port}"]):
                if server.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"PostgreSQL did not start on {port=}: {log_path.read_text()[-2000:]}")
                time.sleep(0.05)
            yield f"postgresql://postgres:{password_path.read_text()}@127.0.0.1:{port}/postgres"
        finally:
            server.send_signal(signal.SIGINT)
