"""Describes what routers and ledger services send and store, and compares it with each release's snapshot.

`python -m tests.support.schemas` rewrites the snapshot of the version in pyproject.toml. See docs/versions.md.
"""

import hashlib
import json
import pkgutil
import re
import sys
import tomllib
from pathlib import Path
from typing import get_args

import msgspec
from msgspec import inspect

from nobleflow.ledger.storage.interface import read_migrations, read_required_version
from nobleflow.protocol.keys import KeyRefusal
from nobleflow.protocol.versions import FIRST_VERSION, SUPPORTED_VERSIONS

REPOSITORY = Path(__file__).parents[2]
SNAPSHOT_DIRECTORY = REPOSITORY / "tests/schemas"
ROOT_TYPES = {
    "link hello": "cluster.peer_network:LinkHello",
    "peer frame": "router.runtime.peer_frames:PeerFrame",
    "conversation announcement": "scheduling.caches.keys:_Prompt",
    "backend crash announcement": "scheduling.trust.backend_crash_limiter:_Announcement",
    "quarantine announcement": "scheduling.trust.history:QuarantineWorker",
    "quarantine reduction": "scheduling.trust.history:QuarantineReduction",
    "shared worker history": "scheduling.trust.history:_SharedHistory",
    "saved shared tables": "router.runtime.shared_table_file:_SavedTables",
    "shared harms": "scheduling.trust.backend_crash_limiter:_SharedHarms",
    "shared unpaid work": "streams.admission.unpaid_work:_SharedCount",
    "demand announcement": "scheduling.slots.unmet_demand:UnmetDemand",
    "worker offer": "scheduling.workers.inquiries:WorkerOffer",
    "ledger request": "protocol.ledger:LedgerRequest",
    "ledger operation": "protocol.ledger:TransactionOperation",
    "ledger scan": "protocol.ledger:ScanOperation",
    "ledger response": "protocol.ledger:LedgerResponse",
    "ledger node status": "ledger.node.recovery:NodeStatus",
    "ledger node heartbeat": "ledger.node.peers:Heartbeat",
    "journal record": "streams.records:Record",
    "journal state": "journal.consensus.segment_log:_StateRecord",
    "journal configuration": "journal.consensus.voter_configuration:VoterConfiguration",
    "journal catalog": "journal.storage.catalog:Catalog",
    "journal snapshot": "journal.storage.snapshot:Snapshot",
    "stream snapshot": "streams.segments.snapshots:_StreamSnapshot",
    "archived stream": "streams.state:ArchivedStream",
    "receipt diagnosis": "protocol.diagnosis:StoredDiagnosis",
    "vocabulary file": "protocol.vocabulary:Vocabulary",
    "revocation file": "protocol.revocations:RevocationEntry",
}
CONSTANTS = {
    "peer service": "cluster.peer_network:PEER_SERVICE",
    "ledger service": "ledger.client:LEDGER_SERVICE",
    "link versions": "network.link:_VERSIONS.format",
    "journal format": "journal.storage.records:FORMAT_VERSION",
    "journal record header": "journal.storage.records:_RECORD_FIELDS.format",
    "archive slot": "journal.archive.archive_file:_SLOT.format",
    "snapshot timing": "streams.segments.snapshots:_TIMING_FIELDS",
}
GATED_CHANGES = {
    # Only the HTTP handlers raise it, so it is in no peer message.
    "streams.messages.Refusal.code has the ungated addition 'content_policy_violation'": 2,
    # Only the log, which needs version 2, has limits for keys.
    **{
        f"streams.messages.Refusal.code has the ungated addition {code!r}": 2
        for code in ("budget_exceeded", "model_not_allowed", "rate_limit_exceeded")
    },
    **{
        f"protocol.ledger.ReserveResult.status has the ungated addition {status!r}": 2
        for status in ("budget_exceeded", *get_args(KeyRefusal))
    },
    # Only `RestorePay` stores it.
    **{
        f"protocol.ledger.{name}.kind has the ungated addition 'restoration'": 3
        for name in ("Transfer", "ListTransfers")
    },
    # `upgrade finalize` sends the first only if every service supports version 3. An operator sends the second to a
    # service that has refused a router of that release.
    **{
        f"ledger operation has the ungated addition tag={tag}": 3 for tag in ("raise_cluster_version", "confirm_ledger")
    },
    # Only the log suspends a worker.
    **{
        f"{field} has the ungated addition {kind!r}": 2
        for field in (
            "router.admin.peer_calls.CheckRevocation.entry",
            "router.admin.peer_calls.RevocationPage.entries",
            "revocation file",
        )
        for kind in ("suspended", "reinstated")
    },
}
"""By a message of `find_incompatibilities`, the cluster version from which the source writes that change."""
_EXPANDING_STATEMENT = re.compile(r"\s*(CREATE (TABLE|INDEX|VIEW) (?!.*REFERENCES).*)?", re.DOTALL)


def describe_release():
    structs = {}
    migrations = {
        f"{dialect} {number}": describe_migration(script)
        for dialect in ("postgres", "sqlite")
        for number, script in read_migrations(dialect, 0, SUPPORTED_VERSIONS.newest)
    }
    description = {
        "versions": SUPPORTED_VERSIONS,
        "constants": {name: _import_value(path) for name, path in CONSTANTS.items()},
        "migrations": migrations,
        "roots": {name: describe_type(_import_value(path), structs) for name, path in ROOT_TYPES.items()},
        "structs": dict(sorted(structs.items())),
    }
    return json.loads(json.dumps(description))


def describe_migration(script):
    statements = " ".join(re.sub(r"--.*", "", script).split())
    return {
        "digest": hashlib.sha256(statements.encode()).hexdigest()[:16],
        "min_cluster_version": read_required_version(script),
        "only_expands": all(map(_EXPANDING_STATEMENT.fullmatch, statements.split(";"))),
    }


def describe_type(annotation, structs):
    """Return a string, or a list of a kind and its arguments. A struct is a name in `structs`, which this fills."""

    def describe(info):
        match info:
            case inspect.Metadata():
                return describe(info.type)
            case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
                name = f"{info.cls.__module__.removeprefix('nobleflow.')}.{info.cls.__name__}"
                if name not in structs:
                    structs[name] = struct = {
                        "tag": getattr(info, "tag", None),
                        "is_positional": getattr(info, "array_like", isinstance(info, inspect.NamedTupleType)),
                        "min_cluster_version": getattr(info.cls, "min_cluster_version", FIRST_VERSION),
                    }
                    struct["fields"] = [[item.encode_name, describe(item.type), item.required] for item in info.fields]
                return ["struct", name]
            case inspect.UnionType():
                return ["union", *map(describe, info.types)]
            case inspect.LiteralType():
                return ["union", *map(repr, info.values)]
            case inspect.EnumType():
                return ["union", *(repr(member.value) for member in info.cls)]
            case inspect.TupleType():
                return ["tuple", *map(describe, info.item_types)]
            case inspect.DictType():
                return ["dict", describe(info.key_type), describe(info.value_type)]
            case inspect.CollectionType():
                return [f"array({_format_constraints(info)})", describe(info.item_type)]
        return f"{type(info).__name__}({_format_constraints(info)})"

    return describe(inspect.type_info(annotation))


def find_incompatibilities(old, new):
    """Return the changes that break release `old`, or its data, at a cluster version that it supports."""
    messages, compared_names = [], set()
    newest_version = old["versions"][1]

    def index_members(union, release):
        structs = release["structs"]
        return {
            item
            if isinstance(item, str)
            else f"tag={structs[item[1]]['tag']}"
            if item[0] == "struct"
            else item[0]: item
            for item in union[1:]
        }

    def compare_types(path, before, after):
        if isinstance(before, str) or isinstance(after, str) or before[0] != after[0]:
            if before != after:
                messages.append(f"{path} is retyped")
        elif before[0] == "struct":
            if (before[1], after[1]) not in compared_names:
                compared_names.add((before[1], after[1]))
                compare_structs(before[1], old["structs"][before[1]], new["structs"][after[1]])
        elif before[0] == "union":
            old_members, new_members = index_members(before, old), index_members(after, new)
            messages.extend(f"{path} has lost {key}" for key in old_members if key not in new_members)
            for key, member in new_members.items():
                if key in old_members:
                    compare_types(path, old_members[key], member)
                elif member[0] != "struct" or new["structs"][member[1]]["min_cluster_version"] <= newest_version:
                    messages.append(f"{path} has the ungated addition {key}")
        elif len(before) != len(after):
            messages.append(f"{path} is retyped")
        else:
            for arguments in zip(before[1:], after[1:], strict=True):
                compare_types(path, *arguments)

    def compare_structs(path, before, after):
        if any(before[key] != after[key] for key in ("tag", "is_positional")):
            messages.append(f"{path} has another tag or layout")
        old_names, new_names = ([field[0] for field in struct["fields"]] for struct in (before, after))
        if before["is_positional"]:  # A new name for a field changes no byte.
            new_names[: len(old_names)] = [
                name if name in old_names or old_name in new_names else old_name
                for old_name, name in zip(old_names, new_names, strict=False)
            ]
        new_fields = dict(zip(new_names, after["fields"], strict=True))
        for index, (name, field_type, is_required) in enumerate(before["fields"]):
            if (field := new_fields.pop(name, None)) is None:
                messages.append(f"{path}.{name} is removed")
            elif before["is_positional"] and new_names.index(name) != index:
                messages.append(f"{path}.{name} is moved")
            elif field[2] and not is_required:
                messages.append(f"{path}.{name} has no default")
            else:
                compare_types(f"{path}.{name}", field_type, field[1])
        messages.extend(f"{path}.{name} has no default" for name, field in new_fields.items() if field[2])

    for name, root in old["roots"].items():
        compare_types(name, root, new["roots"][name])
    messages += [f"{name} is changed" for name, value in old["constants"].items() if new["constants"][name] != value]
    for name, migration in (old["migrations"] | new["migrations"]).items():
        if name in old["migrations"]:
            if new["migrations"].get(name) != old["migrations"][name]:
                messages.append(f"migration {name} is changed")
        elif not migration["only_expands"] and migration["min_cluster_version"] <= newest_version:
            messages.append(f"migration {name} does more than add tables, views and indexes, and is ungated")
    return [message for message in messages if GATED_CHANGES.get(message, FIRST_VERSION) <= newest_version]


def get_snapshot_path():
    version = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]["version"]
    return SNAPSHOT_DIRECTORY / f"{version}.json"


def write_snapshot(*, is_unreleased):
    path, release = get_snapshot_path(), describe_release()
    if (
        path.exists()
        and not is_unreleased
        and (messages := find_incompatibilities(json.loads(path.read_text()), release))
    ):
        sys.exit("\n".join([*messages, f"Give --unreleased if {path.stem} has not been released."]))
    # One line for each entry, so that a diff names what has changed.
    sections = [f'"versions": {json.dumps(release.pop("versions"))}']
    for name, entries in release.items():
        lines = ",\n".join(f" {json.dumps(key)}: {json.dumps(value)}" for key, value in entries.items())
        sections.append(f'"{name}": {{\n{lines}\n}}')
    path.write_text("{\n" + ",\n".join(sections) + "\n}\n")


def _format_constraints(info):
    values = msgspec.structs.asdict(info)
    return ", ".join(f"{key}={value}" for key, value in values.items() if isinstance(value, int | float | str))


def _import_value(path):
    return pkgutil.resolve_name(f"nobleflow.{path}")


if __name__ == "__main__":
    write_snapshot(is_unreleased="--unreleased" in sys.argv)
