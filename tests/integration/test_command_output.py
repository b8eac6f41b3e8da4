"""Commands print all of their results, and none of the credentials that they are given."""

import array
import fcntl
import os
import signal
import subprocess
import termios
from pathlib import Path

import pytest

from nobleflow.network.secrets_file import read_ledger_secrets, read_secrets
from nobleflow.protocol.credentials import generate_secrets, sign_api_key
from tests.conftest import ClusterFactory
from tests.support.integration.commands import NOBLEFLOW, run_command
from tests.support.waiting import wait_until

PIPE_BYTES = 4096
SECRETS = generate_secrets()
API_KEY = sign_api_key(SECRETS, "a" * 64, "key")
TOKEN = SECRETS.admin_tokens[0]


@pytest.mark.parametrize("is_blocking", [True, False])
async def test_unbuffered_output_is_complete_after_a_partial_write_to_a_full_pipe(is_blocking: bool) -> None:
    expected = (await run_command("config", "sample")).stdout
    assert len(expected) > PIPE_BYTES
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    os.set_blocking(writer, is_blocking)
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}

    def is_pipe_full() -> bool:
        fcntl.ioctl(reader, termios.FIONREAD, byte_count := array.array("i", [0]))
        return byte_count[0] == PIPE_BYTES

    with (
        subprocess.Popen([*NOBLEFLOW, "config", "sample"], stdout=writer, env=environment) as process,
        open(reader, encoding="utf-8") as output,
    ):
        os.close(writer)
        await wait_until(is_pipe_full)
        # Any signal ends a blocked write early. This is what Ctrl-Z and `fg` send.
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        process.send_signal(signal.SIGCONT)
        assert output.read() == expected
    assert process.returncode == 0


@pytest.mark.parametrize(
    ("arguments", "secret"),
    [
        (["status", "--router-url", "{url}", "--admin-token", f"{TOKEN[:32]}\n{TOKEN[32:]}"], TOKEN[:32]),
        (["status", "--router-url", "operator://me:hunter2@localhost"], "hunter2"),
        (["status", TOKEN], TOKEN),
        (["status", "--router-url", "{url}", "--secrets-file", TOKEN], TOKEN),
        (["key", "revoke", "alice", API_KEY], API_KEY[-40:]),
        (["chat", "--router-url", "{url}", "--api-key", f"{API_KEY}\x7f", "Hello"], API_KEY[-40:]),
        ([API_KEY], API_KEY[-40:]),
        (["ledger", "serve", "--secrets-file", "secrets.json", "--port", "{port}", "--dsn", "{dsn}"], "hunter2"),
    ],
    ids=["broken token", "URL", "extra argument", "path", "id", "broken key", "command", "dsn"],
)
async def test_error_does_not_quote_a_credential(arguments, secret, tmp_path: Path, allocate_port) -> None:
    if "secrets.json" in arguments:
        await run_command("secrets", "generate", tmp_path / "secrets.json")
    address = f"127.0.0.1:{allocate_port()}"
    values = {"url": f"http://{address}", "port": allocate_port(), "dsn": f"postgresql://me:hunter2#@{address}/db"}
    result = await run_command(*(argument.format(**values) for argument in arguments), expected_code=2, cwd=tmp_path)
    assert "Traceback" not in result.stderr
    assert secret not in "".join(character for character in result.stdout + result.stderr if character.isalnum())


async def test_token_and_cluster_file_work_as_windows_saves_them(start_cluster: ClusterFactory) -> None:
    cluster = await start_cluster()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text(), encoding="utf-8-sig", newline="\r\n")
    options = ["--data-dir", cluster.config.directory, "--admin-token", f"\ufeff{cluster.admin_token}\r\n"]
    result = await run_command("status", *options)
    assert "serving" in result.stdout and cluster.admin_token not in result.stdout + result.stderr


async def test_ledger_secret_is_generated_apart_or_split_from_the_cluster_secret(tmp_path: Path) -> None:
    secrets_file, ledger_secrets_file = tmp_path / "secrets.json", tmp_path / "secrets.ledger.json"
    await run_command("secrets", "generate", secrets_file)
    (ledger_secret,) = read_ledger_secrets(secrets_file).ledger_secrets
    assert ledger_secret not in secrets_file.read_text()
    await run_command("secrets", "split", secrets_file, expected_code=2)

    ledger_secrets_file.unlink()
    secrets = read_secrets(secrets_file)
    await run_command("secrets", "split", secrets_file)
    cluster_secret, new_secret = read_ledger_secrets(secrets_file).ledger_secrets
    assert [cluster_secret] == secrets.cluster_secrets
    for step in ("promote", "retire"):
        await run_command("secrets", "rotate", secrets_file, "--kind", "ledger", "--step", step, "--force")
    assert read_ledger_secrets(secrets_file).ledger_secrets == [new_secret]
    assert read_secrets(secrets_file) == secrets
