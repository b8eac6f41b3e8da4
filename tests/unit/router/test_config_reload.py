"""Which changes of the files a router applies, how its processes get them, and how routers are compared."""

import asyncio
import copy
import itertools
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from nobleflow.api.operations import ClusterStatus, SettingValue
from nobleflow.cli import operations
from nobleflow.protocol.generation import FingerprintParts
from nobleflow.protocol.vocabulary import VocabularyFile
from nobleflow.router.admin.cluster_status import find_differing_settings
from nobleflow.router.config_changes import describe_shared_settings
from nobleflow.router.runtime import config_watcher
from nobleflow.router.runtime.config_channel import ConfigChannel
from nobleflow.router.runtime.config_watcher import ConfigWatcher
from tests.support.waiting import wait_until

FLAGS = {"data_dir": ["data"], "secrets_file": ["secrets"], "ledger_addresses": ["127.0.0.1:1"], "router_id": ["a"]}
MODEL = '[[models]]\nname = "{}"\nfingerprint = "simulated-1"\ncontext_tokens = 4096\nsampling.temperature = 0.75\n'
CONFIG = MODEL.format("first") + MODEL.format("second")


@pytest.fixture
def config_file(tmp_path, monkeypatch):
    monkeypatch.setattr(config_watcher, "time", Mock(monotonic=itertools.count().__next__))
    monkeypatch.setattr(config_watcher, "logging", Mock())
    path = tmp_path / "router.toml"
    path.write_text(CONFIG)
    return path


@pytest.fixture
def watcher(config_file):
    return ConfigWatcher(config_file, {}, FLAGS)


def write_and_check(watcher, path, content):
    path.write_text(content)
    assert not watcher.check_files(), "the file has not been stable for an interval"
    watcher.check_files()
    return watcher.state


def build_vocabulary(*tokens):
    return msgspec.json.encode(VocabularyFile("simulated-1", list(tokens))).decode()


def test_no_truncation_of_the_file_changes_the_configuration(watcher, config_file):
    config = watcher.state.config
    for size in range(len(CONFIG) - 1):
        state = write_and_check(watcher, config_file, CONFIG[:size])
        assert state.config == config and state.error, size
    assert not write_and_check(watcher, config_file, CONFIG).error


@pytest.mark.parametrize(
    "line", ["max_request_bytes = 0", f"max_request_bytes = {10**30}", "unknown = 1", "port = 8401"]
)
def test_invalid_value_changes_nothing(watcher, config_file, line):
    config = watcher.state.config
    state = write_and_check(watcher, config_file, f'log_level = "debug"\n{line}\n{CONFIG}')
    assert state.config == config and state.error


def test_removal_applies_on_request(watcher, config_file):
    assert "lacks models.second.context_tokens" in write_and_check(watcher, config_file, MODEL.format("first")).error
    watcher.request_reload()
    assert watcher.check_files()
    assert (list(watcher.state.vocabularies), watcher.state.error) == (["first"], "")
    assert not watcher.check_files()


def test_only_reloadable_settings_change_and_flags_still_override(watcher, config_file):
    state = write_and_check(watcher, config_file, f'port = 9\nrouter_id = "b"\nmax_request_bytes = 7\n{CONFIG}')
    assert (state.config.port, state.config.router_id, state.config.max_request_bytes) == (8400, "a", 7)
    assert state.restart_settings == ["port"]
    assert write_and_check(watcher, config_file, f"max_request_bytes = 7\n{CONFIG}").restart_settings == []


def test_change_waits_for_its_vocabulary_file_and_then_follows_it(watcher, config_file, tmp_path):
    path, config = tmp_path / "vocabulary.json", watcher.state.config
    state = write_and_check(watcher, config_file, f'max_request_bytes = 7\n{CONFIG}vocabulary_file = "{path}"\n')
    assert state.config == config and "cannot use vocabulary_file" in state.error
    assert write_and_check(watcher, path, build_vocabulary(b"a")[:-1]).config == config
    state = write_and_check(watcher, path, build_vocabulary(b"a"))
    assert (state.config.max_request_bytes, state.vocabularies["second"].data, state.error) == (7, b"a", "")
    assert write_and_check(watcher, path, build_vocabulary(b"a", b"b")).vocabularies["second"].data == b"ab"


async def test_processes_get_exactly_the_states_after_their_fork(watcher, config_file, tmp_path):
    path = tmp_path / "vocabulary.json"
    path.write_text(build_vocabulary(b"a"))
    channel, forks, states = ConfigChannel(watcher.state), [], []
    for content in (f'{CONFIG}vocabulary_file = "{path}"\n', "invalid"):
        forks.append(copy.copy(channel))
        states.append(write_and_check(watcher, config_file, content))
        channel.publish_state(watcher.state)
    for index, fork in enumerate(forks):
        received = asyncio.Queue()
        task = asyncio.create_task(fork.follow_states(received.put))
        await wait_until(lambda fork=fork: fork.state == states[-1])
        task.cancel()
        assert [received.get_nowait() for _ in range(received.qsize())] == states[index:]


def test_routers_differ_in_values_but_not_in_order_paths_or_local_settings(watcher):
    config, vocabularies = watcher.state.config, watcher.state.vocabularies
    first, second = config.models
    configs = {
        "a": config,
        "b": replace(config, models=(second, replace(first, vocabulary_file="elsewhere")), port=9),
        "c": replace(config, models=(replace(first, default_max_tokens=5),)),
    }
    settings = [(router_id, describe_shared_settings(item, vocabularies)) for router_id, item in configs.items()]
    assert find_differing_settings(settings[:2]) == []
    assert find_differing_settings(settings) == [
        SettingValue("models", '["first","second"]', ["a", "b"]),
        SettingValue("models", '["first"]', ["c"]),
        SettingValue("models.first.default_max_tokens", "2000", ["a", "b"]),
        SettingValue("models.first.default_max_tokens", "5", ["c"]),
    ]


def test_table_that_gained_a_field_differs_from_an_earlier_release_only_in_its_values(watcher):
    config, name = watcher.state.config, "models.first.fingerprint_parts"
    model = replace(config.models[0], fingerprint_parts=FingerprintParts("a", "b", "c", 64))
    settings = describe_shared_settings(replace(config, models=(model,)), watcher.state.vocabularies)
    earlier_value = '{"chat_template":"b","context_tokens":64,"model_file":"a","model_options":[],"sample_prompts":"c"}'

    def compare(value):
        return find_differing_settings([("earlier", {name: value}), ("later", settings)])

    assert name not in settings, "an earlier router would compare the whole table"
    assert compare(earlier_value) == []
    assert compare(earlier_value.replace("64", "32")) == [
        SettingValue(f"{name}.context_tokens", "32", ["earlier"]),
        SettingValue(f"{name}.context_tokens", "64", ["later"]),
    ]
    assert compare("null") == [SettingValue(name, '"set"', ["later"]), SettingValue(name, "null", ["earlier"])]


@pytest.mark.parametrize(
    ("is_healthy", "differs", "ignore_config", "expected_code"),
    [(True, False, False, 0), (True, True, False, 4), (True, True, True, 0), (False, True, True, 4)],
)
def test_exit_code_of_status(monkeypatch, is_healthy, differs, ignore_config, expected_code):
    values = [SettingValue("models", "[]", ["a"])] * differs
    status = ClusterStatus("a", [Mock(config_error="", restart_settings=["port"])], Mock(), Mock(), [], 1, [], values)
    monkeypatch.setattr(ClusterStatus, "is_healthy", lambda _: is_healthy)
    monkeypatch.setattr(operations, "AdminClient", lambda _: Mock(send_request=lambda *_: status))
    monkeypatch.setattr(operations, "print_json", Mock())
    arguments = ["status", "--json", *["--ignore-config"] * ignore_config]
    assert CliRunner().invoke(operations.app, arguments).exit_code == expected_code
