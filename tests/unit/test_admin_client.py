"""A credential leaves this machine only over TLS, or by explicit permission. No test here opens a connection."""

import pytest

from nobleflow.cli import chat
from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.network.errors import ConfigError

URLS = ["http://127.0.0.1:1", "https://router.invalid", "http://router.invalid"]


def test_plaintext_outside_loopback_needs_the_explicit_flag():
    with pytest.raises(ConfigError, match="--allow-plaintext"):
        AdminClient(AdminAccess(router_url=",".join(URLS), admin_token="token"))
    client = AdminClient(AdminAccess(router_url=",".join(URLS), admin_token="token", allow_plaintext=True))
    assert client.router_urls == URLS


def test_advertised_plaintext_url_is_not_followed():
    client = AdminClient(AdminAccess(router_url=URLS[0], admin_token="token"))
    client.add_router_urls(URLS[1:])
    assert client.router_urls == URLS[:2]


def test_chat_refuses_a_plaintext_url_outside_loopback(monkeypatch):
    monkeypatch.setattr(chat, "_Chat", lambda **_: pytest.fail("the URL was accepted"))
    with pytest.raises(ConfigError, match="--allow-plaintext"):
        chat.run_chat("Hello", router_url=URLS[2], api_key="key")
