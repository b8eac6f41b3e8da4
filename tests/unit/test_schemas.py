"""No change to a message, a record or a migration may break a release that can run beside this one."""

import json
from typing import Literal

import msgspec
import pytest

from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from tests.support.schemas import (
    SNAPSHOT_DIRECTORY,
    describe_migration,
    describe_release,
    describe_type,
    find_incompatibilities,
    get_snapshot_path,
)

FIELDS = [("epoch", int), ("offset", int), ("reason", Literal["stop"], "stop")]


@pytest.mark.parametrize("path", sorted(SNAPSHOT_DIRECTORY.glob("*.json")), ids=lambda path: path.stem)
def test_source_is_compatible_with_each_release_that_shares_a_version(path):
    snapshot = json.loads(path.read_text())
    assert snapshot["versions"][1] >= SUPPORTED_VERSIONS.oldest, "delete the snapshot of an unsupported release"
    assert find_incompatibilities(snapshot, describe_release()) == [], "see docs/versions.md"


def test_snapshot_is_current():
    assert json.loads(get_snapshot_path().read_text()) == describe_release(), "run `python -m tests.support.schemas`"


def describe_example(fields=FIELDS, added_namespace=None, scripts=("CREATE TABLE a (b int)",), journal_format=5):
    def define_record(name, record_fields, namespace=None):
        return msgspec.defstruct(name, record_fields, tag=name, array_like=True, module="m", namespace=namespace)

    records, structs = define_record("End", fields) | define_record("Open", []), {}
    if added_namespace is not None:
        records |= define_record("Added", [], added_namespace)
    return {
        "versions": [1, 1],
        "constants": {"format": journal_format},
        "migrations": dict(enumerate(map(describe_migration, scripts), 1)),
        "roots": {"record": describe_type(records, structs)},
        "structs": structs,
    }


@pytest.mark.parametrize(
    ("change", "expected_messages"),
    [
        ({"fields": [*FIELDS, ("price", int, 0)]}, []),
        ({"fields": [("term", int), *FIELDS[1:]]}, []),
        ({"fields": [FIELDS[1], FIELDS[0], FIELDS[2]]}, ["m.End.epoch is moved", "m.End.offset is moved"]),
        ({"fields": [*FIELDS[:2], ("price", int, 0), FIELDS[2]]}, ["m.End.reason is moved"]),
        ({"fields": [("epoch", str), *FIELDS[1:]]}, ["m.End.epoch is retyped"]),
        ({"fields": FIELDS[:2]}, ["m.End.reason is removed"]),
        (
            {"fields": [*FIELDS[:2], FIELDS[2][:2], ("a", int)]},
            ["m.End.reason has no default", "m.End.a has no default"],
        ),
        (
            {"fields": [*FIELDS[:2], ("reason", Literal["stop", "a"], "a")]},
            ["m.End.reason has the ungated addition 'a'"],
        ),
        ({"added_namespace": {}}, ["record has the ungated addition tag=Added"]),
        ({"added_namespace": {"min_cluster_version": 2}}, []),
        ({"journal_format": 6}, ["format is changed"]),
        ({"scripts": ["CREATE TABLE a (c int)"]}, ["migration 1 is changed"]),
        ({"scripts": ["CREATE TABLE a (b int)", "-- A comment.\nCREATE INDEX c ON a (b);\n"]}, []),
        ({"scripts": ["CREATE TABLE a (b int)", "-- min_cluster_version=2\nALTER TABLE a ADD c int"]}, []),
        (
            {"scripts": ["CREATE TABLE a (b int)", "ALTER TABLE a ADD c int"]},
            ["migration 2 does more than add tables, views and indexes, and is ungated"],
        ),
    ],
)
def test_comparison_reports_exactly_the_incompatible_changes(change, expected_messages):
    assert find_incompatibilities(describe_example(), describe_example(**change)) == expected_messages
