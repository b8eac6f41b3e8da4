"""A library whose private names the product uses can change them in any release, so only tested ones may install."""

import re
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.version import Version

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize("name", ["aiofastnet", "numba", "patroni", "uvloop"])
def test_only_the_locked_release_and_its_later_patches_are_admitted(name: str) -> None:
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]
    groups = [project["dependencies"], *project["optional-dependencies"].values()]
    specifiers = [item.specifier for group in groups for item in map(Requirement, group) if item.name == name]
    (locked_text,) = re.findall(rf"(?m)^{name}==(\S+)", (REPOSITORY / "requirements.lock").read_text())
    locked = Version(locked_text)
    earlier = f"{locked.major}.{locked.minor}.0" if locked.micro else f"{locked.major}.{locked.minor - 1}.99"
    candidates = [earlier, locked_text, f"{locked.major}.{locked.minor + 1}.0"]
    assert specifiers
    for specifier in specifiers:
        assert list(specifier.filter(candidates)) == [locked_text]


def test_aiohttp_with_an_unbounded_request_queue_is_not_admitted() -> None:
    dependencies = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]["dependencies"]
    [specifier] = [item.specifier for item in map(Requirement, dependencies) if item.name == "aiohttp"]
    assert "3.14.0" not in specifier
