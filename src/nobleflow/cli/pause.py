"""`nobleflow pause` and `nobleflow resume`, for game launchers."""

import signal
import subprocess
import sys
from pathlib import Path
from typing import Annotated

import typer

from nobleflow.cli.common import CommandError, declare_option
from nobleflow.worker.pause import PauseRequests

DEFAULT_PAUSE_DIR = Path(typer.get_app_dir("nobleflow", roaming=False))

PauseDirOption = Annotated[
    Path, declare_option("pause-dir", "Where `nobleflow pause` leaves its request for the workers.")
]

app = typer.Typer()


@app.command("pause", context_settings={"allow_interspersed_args": False})
def pause_workers(
    command: Annotated[list[str] | None, typer.Argument(help="A program to run. The pause ends when it exits.")] = None,
    pause_dir: PauseDirOption = DEFAULT_PAUSE_DIR,
) -> None:
    """Make this user's workers hand off their answers and take no more, until `nobleflow resume`."""
    requests = PauseRequests(pause_dir)
    try:
        if command:
            with requests.hold_request():
                sys.exit(_run_program(command))
        requests.add_request()
    except OSError as error:
        raise CommandError(str(error)) from error


@app.command("resume")
def resume_workers(pause_dir: PauseDirOption = DEFAULT_PAUSE_DIR) -> None:
    """End every pause of this user's workers."""
    try:
        PauseRequests(pause_dir).remove_all_requests()
    except OSError as error:
        raise CommandError(str(error)) from error


def _run_program(command: list[str]) -> int:
    """Outlive the program, so that the pause ends with it. A terminal sends SIGINT to both processes."""
    with subprocess.Popen(command) as process:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
    return process.returncode if process.returncode >= 0 else 128 - process.returncode
