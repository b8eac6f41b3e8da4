import pytest

from nobleflow.network.addresses import normalize_origin
from nobleflow.network.errors import ConfigError


@pytest.mark.parametrize(
    ("origin", "expected_origin"),
    [
        ("https://app.example.com/", "https://app.example.com"),
        ("HTTPS://App.Example.com:443", "https://app.example.com"),
        ("http://[::1]:443", "http://[::1]:443"),
        ("http://b\u00fccher.example:8080", "http://xn--bcher-kva.example:8080"),
        ("tauri://localhost", "tauri://localhost"),
    ],
)
def test_origin_gets_the_form_that_browsers_send(origin, expected_origin):
    assert normalize_origin(origin) == expected_origin


@pytest.mark.parametrize(
    "origin", ["", "example.com", "localhost:3000", "https://example.com/app", "https://*.example.com", "http://a:b"]
)
def test_origin_that_could_never_match_is_refused(origin):
    with pytest.raises(ConfigError, match="cors_origins"):
        normalize_origin(origin)
