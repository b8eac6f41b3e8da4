import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from nobleflow.network import secrets_file
from nobleflow.network.errors import ConfigError
from nobleflow.network.secrets_file import read_secrets, watch_secrets, write_secrets
from nobleflow.protocol.credentials import generate_secrets
from tests.support.waiting import wait_until


def test_file_is_private_and_refused_once_others_can_read_it(tmp_path: Path) -> None:
    path, secrets = tmp_path / "secrets.json", generate_secrets()
    write_secrets(path, secrets)
    assert path.stat().st_mode & 0o777 == 0o600
    assert read_secrets(path) == secrets
    path.chmod(0o644)
    with pytest.raises(ConfigError, match="mode 0644"):
        read_secrets(path)


async def test_reload_keeps_the_secrets_until_the_file_is_valid(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setattr(secrets_file, "RELOAD_INTERVAL_SECONDS", 0.01)
    path, original, rotated = tmp_path / "secrets.json", generate_secrets(), generate_secrets()
    write_secrets(path, original)
    secrets = read_secrets(path)
    watcher = asyncio.create_task(watch_secrets(path, secrets))
    path.write_text('{"cluster_secrets": []}')
    await wait_until(lambda: "secrets not reloaded" in caplog.messages)
    assert secrets == original
    write_secrets(path, rotated)
    await wait_until(lambda: secrets == rotated)
    watcher.cancel()


def test_failed_replacement_keeps_the_file_and_leaves_no_temporary_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, secrets = tmp_path / "secrets.json", generate_secrets()
    write_secrets(path, secrets)
    monkeypatch.setattr("os.fsync", Mock(side_effect=OSError("No space left on device")))
    with pytest.raises(OSError, match="No space"):
        write_secrets(path, generate_secrets())
    assert list(tmp_path.iterdir()) == [path] and read_secrets(path) == secrets


def test_invalid_utf_8_is_a_configuration_error(tmp_path: Path) -> None:
    """msgspec raises UnicodeDecodeError, not DecodeError, which would end `watch_secrets`."""
    path = tmp_path / "secrets.json"
    write_secrets(path, generate_secrets())
    path.write_bytes(b'{"admin_tokens": ["\xff"]}')
    with pytest.raises(ConfigError, match="cannot read"):
        read_secrets(path)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_file_is_read_as_windows_editors_save_it(tmp_path: Path, encoding: str) -> None:
    path, secrets = tmp_path / "secrets.json", generate_secrets()
    write_secrets(path, secrets)
    path.write_text(path.read_text(), encoding=encoding, newline="\r\n")
    assert read_secrets(path) == secrets


def test_token_that_no_header_can_carry_is_refused_and_not_quoted(tmp_path: Path) -> None:
    path, secrets = tmp_path / "secrets.json", generate_secrets()
    secrets.admin_tokens[0] += "\n"
    write_secrets(path, secrets)
    with pytest.raises(ConfigError, match="admin_tokens") as error:
        read_secrets(path)
    assert secrets.admin_tokens[0].strip() not in str(error.value)
