"""Which settings a running router can change, and which must be equal on all routers."""

from collections.abc import Iterator, Mapping

import msgspec
from msgspec.structs import asdict, replace

from nobleflow.protocol.vocabulary import Vocabulary
from nobleflow.router.config import RouterConfig

RELOADABLE_SETTINGS = (
    "models",
    "simulate",
    "cors_origins",
    "priority_wallet_ids",
    "max_request_bytes",
    "request_timeout_seconds",
    "idle_timeout_seconds",
    "max_wallet_prompt_bytes",
    "moderation_timeout_seconds",
    "log_level",
)
SHARED_LIMITS = ("max_request_bytes", "max_wallet_prompt_bytes", "resume_window_seconds", "retention_seconds")
"""A client that fails over would notice a difference in these, as in `models` and `cors_origins`."""
_TABLE_SUFFIX = ":table"
"""Releases before 0.7.0 compare a table's whole JSON, which differs once it gains a field. So it has another name."""


def merge_reloadable_settings(running: RouterConfig, loaded: RouterConfig) -> RouterConfig:
    return replace(running, **{name: getattr(loaded, name) for name in RELOADABLE_SETTINGS})


def list_changed_settings(old: RouterConfig, new: RouterConfig) -> list[str]:
    return [name for name, value in asdict(old).items() if getattr(new, name) != value]


def describe_shared_settings(config: RouterConfig, vocabularies: Mapping[str, Vocabulary]) -> dict[str, str]:
    """Return the JSON value of each setting that must be equal. Neither a list's order nor a file's path counts."""
    values: dict[str, object] = {name: getattr(config, name) for name in SHARED_LIMITS}
    values["cors_origins"] = sorted(set(config.cors_origins))
    values["priority_wallet_ids"] = sorted(set(config.priority_wallet_ids))
    values["moderation_url"] = "set" if config.moderation_url else "unset"  # Each router may have its own service.
    values["models"] = sorted(model.name for model in config.models)
    for model in config.models:
        fields = asdict(model) | {"vocabulary": vocabularies[model.name].digest.hex()}
        del fields["name"], fields["vocabulary_file"]
        for name, value in fields.items():
            values[f"models.{model.name}.{name}{_TABLE_SUFFIX * isinstance(value, msgspec.Struct)}"] = value
    return {name: _encode_value(value) for name, value in values.items()}


def flatten_setting(name: str, json_value: str) -> Iterator[tuple[str, str]]:
    """Yield a setting of any release's `describe_shared_settings`, with each field of a table as one of its own."""
    name = name.removesuffix(_TABLE_SUFFIX)
    if json_value.startswith("{"):
        yield name, '"set"'
        for field_name, value in msgspec.json.decode(json_value).items():
            yield from flatten_setting(f"{name}.{field_name}", _encode_value(value))
    else:
        yield name, json_value


def _encode_value(value: object) -> str:
    return msgspec.json.encode(value, order="deterministic").decode()
