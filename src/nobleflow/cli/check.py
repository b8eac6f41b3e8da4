"""`nobleflow check`: checks a recorded history."""

from pathlib import Path
from typing import Annotated

import typer

from nobleflow.bench.checker import CheckResult, check_history
from nobleflow.bench.checker.results import PROMISES, RULE_PROMISES
from nobleflow.bench.history import HistoryError
from nobleflow.cli.common import CommandError, ExitCode, JsonOption, escape_control_characters, print_json, print_table

app = typer.Typer()

RouterSettingOption = Annotated[
    float | None, typer.Option(min=0, help="The routers' setting during the run. Default: the one in the history.")
]


@app.command("check")
def run_check(
    history_dir: Annotated[Path, typer.Argument(help="A directory written by `nobleflow bench --history`.")],
    resume_window_seconds: RouterSettingOption = None,
    retention_seconds: RouterSettingOption = None,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: by the size of the history.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Check what clients and workers recorded against the promises. Exit 1 on a violation."""
    try:
        result = check_history(
            history_dir,
            resume_window_seconds=resume_window_seconds,
            retention_seconds=retention_seconds,
            process_count=processes,
        )
    except HistoryError as error:
        raise CommandError(str(error), ExitCode.INVALID) from error
    if as_json:
        print_json(result)
    else:
        _print_summary(result)
    if result.violation_count:
        raise typer.Exit(ExitCode.FAILURE)


def _print_summary(result: CheckResult) -> None:
    print(
        f"Checked {result.request_count:,} requests, {result.stream_count:,} streams "
        f"({result.interrupted_stream_count:,} interrupted), {result.token_count:,} tokens, "
        f"{result.handoff_count:,} handoffs, {result.claim_count:,} claims, {result.wallet_count:,} wallets and "
        f"{result.worker_count:,} workers.\n"
    )
    counts = dict.fromkeys(PROMISES, 0)
    for rule, count in result.violation_counts_by_rule.items():
        counts[RULE_PROMISES[rule]] += count
    print_table(
        ["promise", "", "violations"], [(number or None, text, counts[number]) for number, text in PROMISES.items()]
    )
    for rule, count in sorted(result.violation_counts_by_rule.items()):
        print(f"\n{rule} ({count:,})")
        for violation in result.violations:
            if violation.rule == rule:
                print(escape_control_characters(f"  {violation.subject}: {violation.message}"))
