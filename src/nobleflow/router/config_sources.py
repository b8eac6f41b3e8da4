"""Builds a RouterConfig from flags, environment variables and a TOML file, in that order of precedence."""

import ast
import functools
import inspect
import itertools
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.router.config import RouterConfig

VARIABLE_PREFIX = "NOBLEFLOW_"
CONFIG_FILE_VARIABLE = VARIABLE_PREFIX + "CONFIG"

_EXAMPLE_VALUES = {
    "data_dir": "/var/lib/nobleflow/router",
    "secrets_file": "/etc/nobleflow/secrets.json",
    "ledger_addresses": ["127.0.0.1:8430"],
    "router_id": "router-1",
    "processes": 4,
}


@dataclass(frozen=True, slots=True)
class Setting:
    name: str
    type: msgspec.inspect.Type
    default: object
    """msgspec.NODEFAULT if the setting is required or its default depends on the machine."""
    is_required: bool
    description: str

    @property
    def variable(self) -> str:
        return VARIABLE_PREFIX + self.name.upper()

    @property
    def is_list(self) -> bool:
        return isinstance(self.type, msgspec.inspect.CollectionType)

    def parse_text(self, texts: list[str]) -> object:
        """Parse the values of a flag or variable. A list of strings takes commas; a list of tables takes JSON."""
        if not isinstance(self.type, msgspec.inspect.CollectionType):
            return texts[-1]
        if isinstance(self.type.item_type, msgspec.inspect.StrType):
            return [item.strip() for text in texts for item in text.split(",") if item.strip()]
        try:
            return [item for text in texts for item in msgspec.json.decode(text, type=list[Any])]
        except msgspec.DecodeError as error:
            raise ConfigError(f"{self.name} must be a JSON array: {error}") from error


def list_settings() -> list[Setting]:
    """Return the settings of the runtime, then those of the core."""
    struct_type = msgspec.inspect.type_info(RouterConfig)
    assert isinstance(struct_type, msgspec.inspect.StructType)
    fields = {field.name: field for field in struct_type.fields}
    return [
        Setting(name, fields[name].type, fields[name].default, fields[name].required, description)
        for name, description in _read_field_docstrings().items()
    ]


@functools.cache
def _read_field_docstrings() -> dict[str, str]:
    """Python discards the docstrings of attributes, so they are read from the source, which an upgrade may replace."""
    docstrings: dict[str, str] = {}
    for config_class in itertools.takewhile(lambda base: base is not msgspec.Struct, RouterConfig.__mro__):
        definition = ast.parse(inspect.getsource(config_class)).body[0]
        assert isinstance(definition, ast.ClassDef)
        for statement, following in itertools.pairwise([*definition.body, ast.Pass()]):
            if isinstance(statement, ast.AnnAssign):
                docstring = ast.literal_eval(following.value) if isinstance(following, ast.Expr) else ""
                docstrings.setdefault(ast.unparse(statement.target), " ".join(docstring.split()))
    return docstrings


def load_config(
    config_file: Path | None, environment: Mapping[str, str], flags: Mapping[str, list[str]]
) -> RouterConfig:
    return build_config(read_config_file(config_file)[1], environment, flags)


def read_config_file(config_file: Path | None) -> tuple[str, dict[str, object]]:
    """Return its text and its values."""
    try:
        text = read_text_file(config_file) if config_file else ""
        return text, tomllib.loads(text)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read config={config_file}: {error}") from error


def build_config(
    file_values: Mapping[str, object], environment: Mapping[str, str], flags: Mapping[str, list[str]]
) -> RouterConfig:
    values = dict(file_values)
    for setting in list_settings():
        if setting.name in flags:
            values[setting.name] = setting.parse_text(flags[setting.name])
        elif setting.variable in environment:
            values[setting.name] = setting.parse_text([environment[setting.variable]])
        elif setting.is_required and setting.name not in values:
            flag = setting.name.replace("_", "-")
            raise ConfigError(f"{setting.name} is required: give --{flag}, {setting.variable} or the key in --config")
    try:
        return msgspec.convert(values, RouterConfig, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid router configuration: {error}") from error


def list_unknown_variables(environment: Mapping[str, str]) -> list[str]:
    known_variables = {CONFIG_FILE_VARIABLE, *(setting.variable for setting in list_settings())}
    return sorted(name for name in environment if name.startswith(VARIABLE_PREFIX) and name not in known_variables)


def build_sample_config() -> str:
    """Return a valid TOML file in which every optional key is a comment that shows its default."""
    entries = []
    for setting in list_settings():
        value = _EXAMPLE_VALUES[setting.name] if setting.default is msgspec.NODEFAULT else setting.default
        prefix = "" if setting.is_required else "# "
        entries.append(f"## {setting.description}\n{prefix}{setting.name} = {format_toml_value(value)}\n")
    return "\n".join(entries)


def format_toml_value(value: object) -> str:
    value = msgspec.to_builtins(value)
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return msgspec.json.encode(value).decode()
