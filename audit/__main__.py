"""Check Nobleflow's promises from outside. Exit code 1 means a violation. See audit/README.md."""

import argparse
import asyncio
import dataclasses
import sys
from pathlib import Path

from audit.load import LoadOptions, run_load
from audit.local import run_in_namespaces, run_local_cluster
from audit.mutated_records import check_mutated_applications, check_mutated_records
from audit.release import check_release
from audit.report import check_directories
from audit.scenarios.runner import run_scenario, run_scenarios
from audit.tokens import export_models


def parse_arguments() -> argparse.Namespace:
    def split_list(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster, inject faults under load, and check; needs root")
    load = commands.add_parser("load", help="generate load on a running cluster, and check this host's record")
    for command in (local, load):
        command.add_argument("--seed", type=int, required=True, help="the same on all hosts, and new for each run")
        command.add_argument("--duration", type=float, default=120, help="seconds of new requests, at most 400")
        command.add_argument("--output-directory", type=Path, required=True)
        command.add_argument("--client-count", type=int, default=80, help="concurrent users of one load process")
        command.add_argument("--final-read-delay-seconds", type=float, default=0, help="tests the retention")
        command.add_argument("--audits", action="store_true", help="with --applications: add liars and an auditor")
        command.add_argument("--record-only", action="store_true", help="do not check the record")
    local.add_argument("--commit", default="HEAD", help="empty for the importable package, as without a repository")
    local.add_argument("--ledger", choices=["sqlite", "postgres"], default="postgres")
    local.add_argument("--routers", type=int, default=3)
    local.add_argument("--processes", type=int, default=1, help="processes of each router")
    local.add_argument("--load-processes", type=int, default=2)
    local.add_argument("--no-node-faults", action="store_true", help="only workers and clients fail")
    local.add_argument("--changes", action="store_true", help="models, wall clocks, disks and members change too")
    local.add_argument("--procedures", action="store_true", help="follow the runbooks instead of injecting faults")
    local.add_argument("--tls", action="store_true", help="on every connection")
    local.add_argument("--applications", action="store_true", help="add SDKs behind HAProxy, tools, prices and limits")
    local.add_argument("--upgrade", action="store_true", help="begin on release 0.5.0, and upgrade before the faults")
    local.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    load.add_argument("--host-index", type=int, choices=range(32), metavar="0..31", default=0)
    load.add_argument("--router-urls", type=split_list, required=True, help="http://HOST:PORT,...")
    load.add_argument("--worker-urls", type=split_list, required=True, help="ws://HOST:PORT/v1/worker,...")
    load.add_argument("--ledger-addresses", required=True, help="HOST:PORT,...")
    load.add_argument("--secrets-file", type=Path, required=True)
    load.add_argument("--resume-window-seconds", type=float, default=30, help="the routers' setting")
    load.add_argument("--proxy-url", help=argparse.SUPPRESS)  # Runs the applications instead.
    check = commands.add_parser("check", help="check the records of all hosts together")
    mutate = commands.add_parser("mutate", help="show that each check fails on a mutated copy of a passing record")
    for command in (check, mutate):
        command.add_argument("directories", type=Path, nargs="+")
    mutate.add_argument("--applications", action="store_true", help="mutate the record of the applications instead")
    release = commands.add_parser("release", help="run all features, faults and an upgrade, and judge each promise")
    release.add_argument("--seed", type=int, required=True)
    release.add_argument("--commit", default="HEAD")
    release.add_argument("--output-directory", type=Path, required=True)
    scenarios = commands.add_parser("scenarios", help="run directed checks, each on a new cluster; needs root")
    scenarios.add_argument("patterns", nargs="*", default=["*"], help="such as 'billing.*'")
    scenarios.add_argument("--output-directory", type=Path, required=True)
    scenarios.add_argument("--jobs", type=int, default=2)
    scenarios.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    models = commands.add_parser("models", help="write the vocabulary, and print the routers' `models` setting")
    models.add_argument("vocabulary_file", type=Path)
    options = parser.parse_args()
    if options.command == "local" and options.applications and not (options.tls and options.routers == 3):
        parser.error("--applications needs --tls and --routers 3, as deploy/haproxy.cfg does")
    if options.command == "local" and options.upgrade and options.ledger != "postgres":
        parser.error("--upgrade needs --ledger postgres")
    return options


def run_main() -> int:
    options = parse_arguments()
    if options.command == "models":
        print(export_models(options.vocabulary_file, has_prices=True))
        return 0
    if options.command == "scenarios" and options.is_isolated:
        return 0 if asyncio.run(run_scenario(options.patterns[0], options.output_directory)) else 1
    if options.command == "scenarios":
        return 0 if run_scenarios(options.patterns, options.output_directory, options.jobs) else 1
    if options.command == "mutate":
        check_mutations = check_mutated_applications if options.applications else check_mutated_records
        return 0 if check_mutations(options.directories) else 1
    if options.command == "release":
        return 0 if check_release(options) else 1
    if options.command == "local":
        if not options.is_isolated:
            return run_in_namespaces(options)
        asyncio.run(run_local_cluster(options))
    if options.command == "load":
        values = {field.name: getattr(options, field.name) for field in dataclasses.fields(LoadOptions)}
        if options.proxy_url:
            from audit.applications.load import run_application_load  # The SDK takes a second to import.

            asyncio.run(run_application_load(LoadOptions(**values), options.proxy_url, has_audits=options.audits))
            return 0
        asyncio.run(run_load(LoadOptions(**values)))
    if options.command != "check" and options.record_only:
        return 0
    verdict = check_directories(options.directories if options.command == "check" else [options.output_directory])
    return 1 if verdict.violations else 0


sys.exit(run_main())
