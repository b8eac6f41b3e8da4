"""`nobleflow status`, `drain`, `segment` and `upgrade`."""

import time
from collections.abc import Callable
from typing import Annotated
from urllib.parse import quote

import typer
from msgspec.structs import asdict, astuple

from nobleflow.api.operations import (
    MIN_ROUTER_COUNT,
    ClusterStatus,
    DrainResult,
    FinalizeResult,
    ForceCloseResult,
    SegmentMember,
    SegmentReport,
)
from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.cli.common import (
    CommandError,
    ExitCode,
    ForceOption,
    JsonOption,
    print_json,
    print_record,
    print_table,
    split_list,
)
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.cli.router_views import fetch_majority_status, find_answering_routers
from nobleflow.network.errors import ConfigError

QUORUM_TIMEOUT_SECONDS = 10.0
FORCE_CLOSE_TIMEOUT_SECONDS = 30.0
FINALIZE_TIMEOUT_SECONDS = 15.0

app = typer.Typer()
segment_app = typer.Typer(no_args_is_help=True, help="Inspect a journal segment, or close one that lost its quorum.")
app.add_typer(segment_app, name="segment")
upgrade_app = typer.Typer(no_args_is_help=True, help="Complete a rolling upgrade.")
app.add_typer(upgrade_app, name="upgrade")

SegmentArgument = Annotated[str, typer.Argument(help="A receipt of the segment, or its id from `status` or the log.")]


@app.command("status")
@expand_option_groups
def show_status(
    admin: AdminAccess,
    ignore_config: Annotated[
        bool, typer.Option("--ignore-config", help="Exit with 0 despite differing settings, as in a rolling change.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show every router, the capacity for each model, and the cluster's totals.

    Exit with 4 unless all routers serve, no model is down, the ledger and audits work and streams have three copies.
    Also exit with 4 if routers differ in a setting that must be equal, or if one cannot apply its configuration file.
    """
    status = AdminClient(admin).send_request("GET", "/admin/status?ledger_nodes=true", ClusterStatus)
    if as_json:
        print_json(status)
    else:
        print_table(
            ["router", "zone", "url", "state", "processes", "workers", "free slots", "streams", "cpu", "failed checks"],
            [
                [
                    router.router_id,
                    router.zone or None,
                    router.url,
                    router.state,
                    f"{router.alive_process_count}/{router.process_count}",
                    router.worker_count,
                    router.free_slot_count,
                    router.stream_count,
                    f"{router.cpu_utilization:.0%}",
                    ",".join(router.failed_checks) or None,
                ]
                for router in status.routers
            ],
        )
        print()
        if status.models:
            headers = ["model", "state", "workers", "slots", "used slots", "spare slots", "denials"]
            print_table(headers, map(astuple, status.models))
            print()
        nodes = [(router.router_id, router.versions) for router in status.routers]
        nodes += [(f"ledger {node.address}", node.versions) for node in status.ledger_nodes]
        print_table(["node", "supported versions"], [[name, versions and str(versions)] for name, versions in nodes])
        print()
        stalls = {"stall_p50_seconds": status.stall_seconds.p50, "stall_p99_seconds": status.stall_seconds.p99}
        print_record({"cluster_version": status.cluster_version} | asdict(status.totals) | stalls, as_json=False)
        if status.audits:
            print()
            print_record({f"audit_{name}": value for name, value in asdict(status.audits).items()}, as_json=False)
        if status.audit_error:
            print(f"\naudits do not run: {status.audit_error}")
        if status.unavailable_segments:
            print()
            print_table(["unavailable segment"], [[segment] for segment in status.unavailable_segments])
        _print_config_problems(status)
    if not status.is_healthy() or (status.has_config_problem() and not ignore_config):
        raise typer.Exit(ExitCode.UNHEALTHY)


def _print_config_problems(status: ClusterStatus) -> None:
    if status.differing_settings:
        print()
        rows = [[item.setting, ",".join(item.router_ids), item.value] for item in status.differing_settings]
        print_table(["differing setting", "routers", "value"], rows)
    for router in status.routers:
        if router.config_error:
            print(f"\n{router.router_id} has not applied its configuration: {router.config_error}")
        if router.restart_settings:
            print(f"\n{router.router_id} needs a restart to apply: {', '.join(router.restart_settings)}")


@app.command("drain")
@expand_option_groups
def drain_router(
    admin: AdminAccess,
    router_id: Annotated[str | None, typer.Argument(help="Default: the router at --router-url.")] = None,
    timeout_seconds: Annotated[float, typer.Option(min=0, help="How long to wait for the exit and the copies.")] = 3660,
    powered_off: Annotated[
        str,
        typer.Option(
            help="Comma-separated ids of other routers that are powered off. Needed if half or more are down."
        ),
    ] = "",
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Retire a router: move its streams and workers to the others, stop it, and wait until they have copied its data.

    It also retires a router that is already down. Starting the router again undoes this.
    """
    client = AdminClient(admin)
    if router_id is None and len(client.router_urls) > 1:
        raise ConfigError("name the router to drain, or give exactly one --router-url")
    status = _get_status(client)
    router_id = router_id or status.answering_router_id
    client.add_router_urls(router.url for router in status.routers if router.router_id != router_id)
    powered_off_ids = split_list(powered_off)
    excluded_ids = [router_id, *powered_off_ids]
    status = fetch_majority_status(client, excluded_ids)
    others = [router for router in status.routers if router.router_id != router_id]
    if not force:
        serving_count = sum(router.state == "serving" for router in others)
        prompt = f"{serving_count} of the {len(others)} other routers are serving. Drain and stop {router_id!r}?"
        typer.confirm(prompt, abort=True, err=True)
    path = f"/admin/routers/{quote(router_id, safe='')}"
    deadline = time.monotonic() + timeout_seconds

    def wait_for_status(
        is_expected: Callable[[ClusterStatus], bool], failure: str, *, needs_quorum: bool = True
    ) -> ClusterStatus:
        had_quorum_at = time.monotonic()
        while not is_expected(status := fetch_majority_status(client, excluded_ids)):
            if not (needs_quorum and status.totals.unavailable_segment_count):
                had_quorum_at = time.monotonic()
            if time.monotonic() > had_quorum_at + QUORUM_TIMEOUT_SECONDS:
                raise CommandError(
                    f"unavailable_segment_count={status.totals.unavailable_segment_count}: these segments cannot be "
                    "copied without a quorum; start their members again, or use `nobleflow segment force-close`"
                )
            if time.monotonic() > deadline:
                raise CommandError(f"{failure} after {timeout_seconds=}")
            time.sleep(0.2)
        return status

    def wait_for_verified_state() -> bool:
        """Return whether the router runs. Raise CommandError if it answers this command, but the others miss it."""
        rejoin_deadline = time.monotonic() + QUORUM_TIMEOUT_SECONDS
        while not _is_running(status := fetch_majority_status(client, excluded_ids), router_id):
            if not find_answering_routers(client, status, excluded_ids).keys() - _list_running_ids(status):
                return False
            if time.monotonic() > rejoin_deadline:
                raise CommandError(
                    f"one of router_ids={excluded_ids} is running, but router_id={status.answering_router_id!r} does "
                    "not reach it; restore the network or power it off, keep its disk, and repeat this"
                )
            time.sleep(0.2)
        return True

    while wait_for_verified_state():
        status = wait_for_status(
            lambda status: _can_stop(status, router_id), f"{router_id=} keeps running, because the others lack copies"
        )
        if _is_running(status, router_id):
            client.send_request("POST", f"{path}/drain", DrainResult)
        wait_for_status(
            lambda status: not _is_running(status, router_id), f"{router_id=} is still running", needs_quorum=False
        )
    result = client.send_request("DELETE", f"{path}?powered_off={_join_ids(powered_off_ids)}", DrainResult)
    status = wait_for_status(lambda status: _is_independent(status, router_id), f"some streams still need {router_id=}")
    if _count_running_routers(status) < MIN_ROUTER_COUNT:
        typer.echo(f"Fewer than {MIN_ROUTER_COUNT} routers serve, so streams lack a copy until one starts.", err=True)
    print_record(result, as_json=as_json)


@upgrade_app.command("finalize")
@expand_option_groups
def finalize_upgrade(admin: AdminAccess, force: ForceOption = False, as_json: JsonOption = False) -> None:
    """Raise the cluster version to the newest that the installed release supports. No node can turn back afterwards.

    Every router that is not retired and every ledger node must run that release. Otherwise nothing changes.
    Exit code 4 means that a node failed meanwhile, and that the version may have risen.
    """
    client = AdminClient(admin)
    if not force:
        typer.confirm("Earlier releases will refuse to start. Raise the cluster version?", abort=True, err=True)
    try:
        result = client.send_request("POST", "/admin/upgrade/finalize", FinalizeResult, FINALIZE_TIMEOUT_SECONDS)
    except CommandError as error:
        if not client.has_unknown_outcome:
            raise
        advice = "an attempt that got no result may still raise the version, so turn no node back, and repeat this"
        raise CommandError(f"{advice} (last attempt: {error})", ExitCode.UNHEALTHY) from error
    print_record(result, as_json=as_json)
    if result.unconfirmed_nodes:
        raise typer.Exit(ExitCode.UNHEALTHY)


@segment_app.command("show")
@expand_option_groups
def show_segment(admin: AdminAccess, segment: SegmentArgument, as_json: JsonOption = False) -> None:
    """Show what each of the segment's present members holds."""
    client = AdminClient(admin)
    report = client.send_request("GET", _build_segment_path(segment), SegmentReport)
    if as_json:
        print_json(report)
    else:
        print_table(SegmentMember.__struct_fields__, map(astuple, report.members))


@segment_app.command("force-close")
@expand_option_groups
def force_close_segment(
    admin: AdminAccess, segment: SegmentArgument, force: ForceOption = False, as_json: JsonOption = False
) -> None:
    """End the streams of a segment whose missing members are powered off.

    The command names those members and asks you to confirm that they are off, which --force does for you.
    The best remaining copy interrupts its open streams and settles them. With no copy, the reservations are released.
    """
    client, path = AdminClient(admin), f"{_build_segment_path(segment)}/force-close"
    result = client.send_request("POST", path, ForceCloseResult, FORCE_CLOSE_TIMEOUT_SECONDS)
    while result.outcome == "needs_confirmation":
        question = "Interrupt the segment's open streams?"
        if missing_ids := result.missing_router_ids:
            _refuse_running_members(client, missing_ids)
            typer.echo(
                f"Missing members: {', '.join(missing_ids)}. They must be powered off, not paused or cut off, "
                "or a stream can get two endings.",
                err=True,
            )
            question = "Are they powered off, and should the segment's open streams be interrupted?"
        if not force:
            typer.confirm(question, abort=True, err=True)
        confirmed_path = f"{path}?powered_off={_join_ids(missing_ids)}"
        result = client.send_request("POST", confirmed_path, ForceCloseResult, FORCE_CLOSE_TIMEOUT_SECONDS)
    print_record(result, as_json=as_json)


def _refuse_running_members(client: AdminClient, missing_ids: list[str]) -> None:
    """Only a member that the answering router reports as down is probed. That router refuses for the others itself."""
    status = _get_status(client)
    if urls := find_answering_routers(client, status, set(missing_ids) - _list_running_ids(status)):
        raise CommandError(
            f"router_ids={sorted(urls)} are running, but router_id={status.answering_router_id!r} does not reach them; "
            f"nothing was changed; restore the network, power them off, or use --router-url {min(urls.values())}"
        )


def _join_ids(router_ids: list[str]) -> str:
    return quote(",".join(router_ids), safe="")


def _count_running_routers(status: ClusterStatus) -> int:
    return sum(router.state not in ("down", "draining") for router in status.routers)


def _can_stop(status: ClusterStatus, router_id: str) -> bool:
    """Return whether two other routers, or all if there are fewer, have a complete copy of every segment."""
    other_count = sum(
        router.router_id != router_id and router.state not in ("down", "draining") for router in status.routers
    )
    required_count = min(other_count, MIN_ROUTER_COUNT - 1)
    return all(
        router.min_other_copy_count >= required_count for router in status.routers if router.router_id == router_id
    )


def _is_independent(status: ClusterStatus, retired_id: str) -> bool:
    """With too few routers for three copies, each must have every segment, and the retired one must be no voter."""
    if _is_running(status, retired_id):
        return False
    if any(router.state == "draining" for router in status.routers):
        return False  # `status.totals` counts the copies of that router, which is about to exit.
    if (running_count := _count_running_routers(status)) < MIN_ROUTER_COUNT:
        totals = status.totals
        has_fault = totals.unavailable_segment_count or totals.repairing_segment_count or totals.missing_copy_count
        return not has_fault and totals.min_copy_count >= running_count
    return status.is_redundant() and all(router.router_id != retired_id for router in status.routers)


def _is_running(status: ClusterStatus, router_id: str) -> bool:
    return router_id in _list_running_ids(status)


def _list_running_ids(status: ClusterStatus) -> set[str]:
    return {router.router_id for router in status.routers if router.state != "down"}


def _get_status(client: AdminClient) -> ClusterStatus:
    return client.send_request("GET", "/admin/status", ClusterStatus)


def _build_segment_path(segment: str) -> str:
    return f"/admin/segments/{quote(segment, safe='')}"
