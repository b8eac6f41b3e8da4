import json
import re
from pathlib import Path

import pytest

from nobleflow.network.errors import ConfigError
from nobleflow.network.secrets_file import write_secrets
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.router.config import RouterConfig
from nobleflow.router.config_sources import build_sample_config, list_settings, list_unknown_variables, load_config
from nobleflow.router.runtime.security import load_security
from scripts.update_configuration_manual import MANUAL_FILE, build_manual
from tests.support.certificates import create_certificates

REPOSITORY = Path(__file__).parents[3]
REQUIRED = {"data_dir": "data", "secrets_file": "secrets.json", "ledger_addresses": "127.0.0.1:8430", "router_id": "r0"}
TLS = {"tls_cert_file": "node.pem", "tls_key_file": "node.key", "tls_ca_file": "ca.pem"}


SIMULATE = {"NOBLEFLOW_SIMULATE": "true"}
SMALL_MODEL = '{"name": "small", "fingerprint": "f", "context_tokens": 2048}'


def load_flags(**flags: str) -> RouterConfig:
    return load_config(None, SIMULATE, {name: [value] for name, value in (REQUIRED | flags).items()})


def test_flag_overrides_variable_which_overrides_file_which_overrides_default(tmp_path: Path) -> None:
    config_file = tmp_path / "router.toml"
    config_file.write_text(build_sample_config() + 'router_id = "r0"\nzone = "file"\nport = 1\nworker_port = 2\n')
    environment = {"NOBLEFLOW_ZONE": "variable", "NOBLEFLOW_PORT": "3", "NOBLEFLOW_ALLOW_PLAINTEXT": "true"}
    config = load_config(config_file, environment | SIMULATE, {"zone": ["flag"], "seeds": ["a:1, b:2", "c:3"]})
    assert (config.zone, config.port, config.worker_port, config.peer_port) == ("flag", 3, 2, 8500)
    assert config.seeds == ("a:1", "b:2", "c:3")


def test_sample_shows_the_real_defaults(tmp_path: Path) -> None:
    config_file = tmp_path / "router.toml"
    config_file.write_text(re.sub(r"(?m)^# ", "", build_sample_config()))
    config = load_config(config_file, SIMULATE, {})
    assert config == load_flags(
        data_dir=config.data_dir, secrets_file=config.secrets_file, router_id="router-1", processes="4"
    )


def test_models_can_be_given_as_json() -> None:
    (model,) = load_flags(models=f"[{SMALL_MODEL}]", simulate="false").models
    assert (model.name, model.context_tokens) == ("small", 2048)


@pytest.mark.parametrize("field", ["name", "fingerprint"])
@pytest.mark.parametrize("value", ["", " "])
def test_blank_model_name_or_fingerprint_is_an_error(field, value):
    with pytest.raises(ConfigError, match=rf"models\[0\]\.{field}"):
        load_flags(models=json.dumps([json.loads(SMALL_MODEL) | {field: value}]))


@pytest.mark.parametrize(
    "line",
    [
        "max_tokens_per_second = inf",
        "sampling.temperature = nan",
        "audit.limits = {max_token_margin = 2.0, max_mean_margin = inf}",
    ],
)
def test_number_of_a_model_that_json_cannot_encode_is_an_error(tmp_path, line):
    config_file = tmp_path / "router.toml"
    config_file.write_text(f'[[models]]\nname = "small"\nfingerprint = "1"\ncontext_tokens = 2048\n{line}\n')
    with pytest.raises(ConfigError, match=r"models\.small\.[a-z_.]+=(inf|nan) must be a finite number"):
        load_config(config_file, {}, {name: [value] for name, value in REQUIRED.items()})


def test_simulated_model_is_offered_only_on_request(tmp_path: Path) -> None:
    assert [model.name for model in load_flags(models=f"[{SMALL_MODEL}]").models] == ["small", "nobleflow-sim"]
    (tmp_path / "sample.toml").write_text(build_sample_config())
    for config_file in (tmp_path / "sample.toml", REPOSITORY / "deploy/router.toml"):
        with pytest.raises(ConfigError, match="models is empty"):
            load_config(config_file, {}, {})


def test_unknown_key_is_an_error_and_unknown_variable_is_reported(tmp_path: Path) -> None:
    config_file = tmp_path / "router.toml"
    config_file.write_text(build_sample_config() + "prot = 8400\n")
    with pytest.raises(ConfigError, match="unknown field `prot`"):
        load_config(config_file, {}, {})
    assert list_unknown_variables({"NOBLEFLOW_PROT": "", "NOBLEFLOW_PORT": "", "HOME": ""}) == ["NOBLEFLOW_PROT"]


def test_missing_setting_names_its_flag_and_variable() -> None:
    with pytest.raises(ConfigError, match="--data-dir, NOBLEFLOW_DATA_DIR"):
        load_config(None, {}, {})


@pytest.mark.parametrize(
    ("flags", "expected_message"),
    [
        ({"port": "http"}, r"Expected `int`.*\$\.port"),
        ({"port": "8502", "processes": "4"}, "must be distinct"),
        ({"peer_port": "65535", "processes": "2"}, "at most 65535"),
        ({"router_id": "a/b"}, "router_id='a/b' must match"),
        ({"seeds": "no-port"}, "address='no-port' must be host:port"),
        ({"resume_window_seconds": "0"}, "resume_window_seconds"),
        ({"drain_timeout_seconds": "nan"}, "drain_timeout_seconds"),
        ({"drain_delay_seconds": "30"}, "must be less than drain_timeout_seconds"),
        ({"models": "small"}, "models must be a JSON array"),
        ({"models": f"[{SMALL_MODEL}, {SMALL_MODEL}]"}, "distinct names"),
        ({"host": "0.0.0.0", **TLS}, "advertise_host must name this machine"),
        ({"advertise_host": "127.0.0.1:7102"}, "must be a host name or an IP address"),
        ({"advertise_host": "router..example"}, "must be a host name or an IP address"),
        ({"tls_cert_file": "node.pem"}, "must be set together"),
        ({"public_url": "chat.example"}, "must start with http"),
    ],
)
def test_invalid_setting_is_named(flags: dict[str, str], expected_message: str) -> None:
    with pytest.raises(ConfigError, match=expected_message):
        load_flags(**flags)


@pytest.mark.parametrize("flags", [{"host": "192.0.2.1"}, {"seeds": "peer:8500"}, {"ledger_addresses": "ledger:8430"}])
def test_address_outside_loopback_needs_tls_or_the_explicit_flag(flags: dict[str, str]) -> None:
    with pytest.raises(ConfigError, match="--allow-plaintext"):
        load_flags(**flags)
    assert load_flags(**flags, allow_plaintext="true").get_client_url().startswith("http://")
    assert load_flags(**flags, **TLS).get_worker_url().startswith("wss://")


def test_certificate_that_peers_would_refuse_is_an_error(tmp_path: Path) -> None:
    ca_file, cert_file, key_file = map(str, create_certificates(tmp_path, "DNS:router-1.example.com"))
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    flags = {"secrets_file": str(tmp_path / "secrets.json"), "tls_cert_file": cert_file, "tls_key_file": key_file}
    load_security(load_flags(**flags, tls_ca_file=ca_file, advertise_host="router-1.example.com"))
    with pytest.raises(ConfigError, match=r"not valid for host='router-2\.example\.com'"):
        load_security(load_flags(**flags, tls_ca_file=ca_file, advertise_host="router-2.example.com"))
    other_ca_file = str(create_certificates(tmp_path / "other").ca_file)
    with pytest.raises(ConfigError, match="certificate verify failed"):
        load_security(load_flags(**flags, tls_ca_file=other_ca_file, advertise_host="router-1.example.com"))


def test_every_setting_has_help() -> None:
    assert {setting.name for setting in list_settings() if setting.description} == set(RouterConfig.__struct_fields__)


def test_manual_lists_the_current_settings_and_defaults() -> None:
    assert MANUAL_FILE.read_text() == build_manual(), "run .venv/bin/python scripts/update_configuration_manual.py"


def test_deployment_example_is_valid() -> None:
    assert (
        load_config(REPOSITORY / "deploy/router.toml", SIMULATE, {}).get_client_url()
        == "https://router-1.example.com:8400"
    )


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_file_is_read_as_windows_editors_save_it(tmp_path: Path, encoding: str) -> None:
    path = tmp_path / "router.toml"
    path.write_text(build_sample_config() + 'zone = "zürich"', encoding=encoding, newline="\r\n")
    assert load_config(path, SIMULATE, {}).zone == "zürich"


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ({"moderation_url": "127.0.0.1:9000"}, "must be an http"),
        ({"moderation_url": "https://"}, "must be an http"),
        ({"moderation_url": "https://example.com:99999"}, "must be an http"),
        ({"moderation_url": "https://user:password@example.com"}, "without a user name"),
        ({"moderation_url": "http://example.com/v1/moderations"}, "needs https://"),
        ({"moderation_token_file": "token"}, "needs moderation_url"),
    ],
)
def test_invalid_moderation_settings_are_errors(flags, message):
    with pytest.raises(ConfigError, match=message):
        load_flags(**flags)
