"""Only the ledger's commit raises the cluster version, and exit code 1 means that no attempt can still do so."""

import io
import urllib.error
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from typer.testing import CliRunner

from nobleflow.cli import operations
from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.errors import RequestError
from nobleflow.router.admin import version_routes


def build_http_error(status):
    return urllib.error.HTTPError("url", status, "message", {}, io.BytesIO())


@pytest.mark.parametrize(
    ("first_error", "expected_code"),
    [
        (urllib.error.URLError(ConnectionRefusedError()), 1),
        (ConnectionResetError(), 4),
        (TimeoutError(), 4),
        (build_http_error(503), 4),
    ],
    ids=["not sent", "crashed", "paused", "ledger unavailable"],
)
def test_refusal_is_final_only_if_no_earlier_attempt_was_sent(monkeypatch, first_error, expected_code):
    opener = Mock(open=Mock(side_effect=[first_error, build_http_error(409)]))
    monkeypatch.setattr("urllib.request.build_opener", lambda *_: opener)
    options = ["--router-url", "http://127.0.0.1:1,http://127.0.0.1:2", "--admin-token", "token", "--force"]

    result = CliRunner().invoke(operations.app, ["upgrade", "finalize", *options])

    assert (opener.open.call_count, result.exception.exit_code) == (2, expected_code)


async def test_router_keeps_its_version_if_the_ledger_has_not_committed(monkeypatch):
    monkeypatch.setattr(version_routes, "authorize_admin", lambda _: None)
    context = SimpleNamespace(ledger=Mock(execute=AsyncMock(side_effect=LedgerUnavailableError())))
    api = version_routes.VersionAdminApi(context, [], LinkOptions("", generate_secrets()), AsyncMock(return_value=[]))

    with pytest.raises(RequestError, match="the ledger does not answer"):
        await api._finalize_upgrade(Mock())

    assert api.cluster_version.value == 1
