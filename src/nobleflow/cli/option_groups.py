"""Declares options that many commands share once, as the fields of a dataclass."""

import dataclasses
import functools
import inspect
from collections.abc import Callable
from typing import Any


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Show Typer each dataclass parameter of `command` as its fields. Groups may have fields in common."""
    parameters = inspect.signature(command).parameters
    groups = {name: item.annotation for name, item in parameters.items() if _is_group(item.annotation)}
    own_parameters = {name: item for name, item in parameters.items() if name not in groups}
    group_parameters = {
        name: item for group in groups.values() for name, item in inspect.signature(group).parameters.items()
    }

    @functools.wraps(command)
    def run_command(**values: Any) -> None:
        instances = {
            name: group(**{field.name: values[field.name] for field in dataclasses.fields(group)})
            for name, group in groups.items()
        }
        command(**{name: values[name] for name in own_parameters}, **instances)

    set_signature(run_command, [*own_parameters.values(), *group_parameters.values()])
    return run_command


def set_signature(command: Callable[..., None], parameters: list[inspect.Parameter]) -> None:
    """Replace the signature and the annotations, from which Typer reads a command's options."""
    command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]


def _is_group(annotation: object) -> bool:
    return isinstance(annotation, type) and dataclasses.is_dataclass(annotation)
