"""Follows the configuration file and its vocabulary files, in the supervisor. See journal/config-reload.md."""

import logging
import os
import stat
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from nobleflow.network.errors import ConfigError
from nobleflow.network.secrets_file import RELOAD_INTERVAL_SECONDS
from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.router.config import RouterConfig
from nobleflow.router.config_changes import RELOADABLE_SETTINGS, list_changed_settings, merge_reloadable_settings
from nobleflow.router.config_sources import build_config, read_config_file
from nobleflow.router.runtime.moderation import read_moderation_token
from nobleflow.router.runtime.vocabulary_files import read_model_vocabulary

_FileVersions = dict[str, tuple[int, ...] | None]

logger = logging.getLogger(__name__)


class ConfigState(Struct, frozen=True):
    """What all processes of a router run with."""

    config: RouterConfig
    vocabularies: dict[str, Vocabulary]
    """By model."""
    error: str = ""
    """Why the present files are not applied."""
    restart_settings: list[str] = []
    """Those whose value in the file applies only after a restart."""
    moderation_token: str = ""


class ConfigWatcher:
    def __init__(
        self, config_file: Path | None, environment: Mapping[str, str], flags: Mapping[str, list[str]]
    ) -> None:
        """Load the initial configuration, or raise ConfigError."""
        self._config_file, self._environment, self._flags = config_file, environment, flags
        self._loaded_versions: _FileVersions = {}
        """Of each file that the last attempt has read, from just before that read."""
        config, vocabularies, self._keys, _ = self._load_files()
        self.state = ConfigState(config, vocabularies, moderation_token=self._load_moderation_token(config))
        self._seen_versions = self._loaded_versions
        self._next_check_at = 0.0
        self._is_reload_requested = False

    def request_reload(self, *_: object) -> None:
        """The handler of SIGHUP."""
        self._is_reload_requested = True

    def check_files(self) -> bool:
        """Reload on request, or once changed files have been stable for an interval. Return whether `state` changed."""
        is_requested = self._is_reload_requested
        if is_requested:
            self._is_reload_requested = False
        elif not self._has_stable_change():
            return False
        previous_state = self.state
        try:
            self._reload_files(is_requested=is_requested)
        except Exception as error:  # The parsers raise many types, and no file may end the router.
            reason = (str(error) or repr(error)).encode(errors="backslashreplace").decode()
            self.state = replace(self.state, error=reason)
            logger.error("configuration not reloaded", extra={"reason": reason})
        return self.state != previous_state

    def _has_stable_change(self) -> bool:
        if (now := time.monotonic()) < self._next_check_at:
            return False
        self._next_check_at = now + RELOAD_INTERVAL_SECONDS
        previous_versions, self._seen_versions = self._seen_versions, self._read_versions()
        return self._seen_versions == previous_versions != self._loaded_versions

    def _reload_files(self, *, is_requested: bool) -> None:
        loaded, vocabularies, keys, has_final_newline = self._load_files()
        token = self._load_moderation_token(self.state.config)
        if self._read_versions() != self._loaded_versions:
            raise ConfigError("a file changed while it was read")
        config = merge_reloadable_settings(self.state.config, loaded)
        msgspec.msgpack.encode(config)  # It raises for an integer beyond 64 bits, which no process could receive.
        changed_settings = list_changed_settings(self.state.config, config)
        # Most prefixes of a TOML file are valid, so only the operator can tell a removal from a truncation.
        if changed_settings and not is_requested and (self._keys - keys or not has_final_newline):
            missing = ", ".join(sorted(self._keys - keys)) or "a final newline"
            raise ConfigError(
                f"config={self._config_file} may be truncated, because it lacks {missing}; "
                "if it is complete, apply it with `systemctl reload` or SIGHUP"
            )
        if vocabularies != self.state.vocabularies and "models" not in changed_settings:
            changed_settings.append("models")
        self._keys = keys
        restart_settings = list_changed_settings(config, loaded)
        self.state = ConfigState(config, vocabularies, restart_settings=restart_settings, moderation_token=token)
        logging.getLogger().setLevel(config.log_level.upper())
        logger.info("configuration reloaded", extra={"changed_settings": changed_settings})
        if self.state.restart_settings:
            logger.warning("changed settings need a restart", extra={"settings": self.state.restart_settings})

    def _load_files(self) -> tuple[RouterConfig, dict[str, Vocabulary], set[str], bool]:
        """Also return the file's reloadable keys, and whether it ends with a newline."""
        self._loaded_versions = {}
        self._record_versions([str(self._config_file)] if self._config_file else [])
        text, values = read_config_file(self._config_file)
        config = build_config(values, self._environment, self._flags)
        self._record_versions([model.vocabulary_file for model in config.models if model.vocabulary_file])
        vocabularies = {model.name: read_model_vocabulary(model) for model in config.models}
        keys = set(_iterate_keys({name: values[name] for name in RELOADABLE_SETTINGS if name in values}))
        return config, vocabularies, keys, text.endswith("\n")

    def _load_moderation_token(self, config: RouterConfig) -> str:
        self._record_versions([config.moderation_token_file] if config.moderation_token_file else [])
        return read_moderation_token(config)

    def _record_versions(self, paths: Sequence[str]) -> None:
        self._loaded_versions |= {path: _read_version(path) for path in paths}

    def _read_versions(self) -> _FileVersions:
        return {path: _read_version(path) for path in self._loaded_versions}


def _read_version(path: str) -> tuple[int, ...] | None:
    """Return None for a missing file, and for a pipe, which can be read only once."""
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return (status.st_ino, status.st_size, status.st_ctime_ns) if stat.S_ISREG(status.st_mode) else None


def _iterate_keys(table: Mapping[str, object], prefix: str = "") -> Iterator[str]:
    """Yield the dotted key of each value. A table in an array is identified by its `name`."""
    for key, value in table.items():
        if isinstance(value, list) and value and all(isinstance(item, dict) for item in value):
            value = {str(item.get("name")): item for item in value}
        if isinstance(value, dict):
            yield from _iterate_keys(value, f"{prefix}{key}.")
        else:
            yield prefix + key
