"""`nobleflow calibrate`."""

import asyncio
from collections.abc import Iterator
from contextlib import AsyncExitStack, aclosing
from pathlib import Path
from random import Random
from typing import Annotated, BinaryIO

import msgspec
import typer
from rich.console import Console
from rich.progress import Progress, TaskID

from nobleflow.auditor.answer_writer import open_answer_writer
from nobleflow.auditor.calibration import WINDOW_TOKENS, Calibration, CalibrationError, compute_calibration
from nobleflow.auditor.calibration_requests import CalibrationRequest, draw_request
from nobleflow.auditor.interface import AuditedAnswer, UnscorableAnswerError
from nobleflow.auditor.llama_scorer import open_llama_scorer
from nobleflow.cli.auditor import ScorerProgramOption, ScorerThreadsOption
from nobleflow.cli.common import CommandError, JsonOption, declare_option, print_json
from nobleflow.cli.worker import LLAMA_API_KEY_FILE_OPTION, load_llama_api_key
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.protocol.generation import ModelConfig
from nobleflow.router.config_sources import read_config_file
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.runner import find_first_error

app = typer.Typer()


@app.command("calibrate")
def calibrate_limits(
    config: Annotated[
        Path, declare_option("config", "A router's TOML file, or the output of `nobleflow fingerprint`.")
    ],
    model: Annotated[str, declare_option("model", "The name of the entry in that file.")],
    model_file: Annotated[Path, declare_option("model-file", "The model's GGUF file.", exists=True, dir_okay=False)],
    llama_server: Annotated[
        list[str] | None, declare_option("llama-server", "URL of a trusted server that writes answers. Repeatable.")
    ] = None,
    llama_api_key_file: Annotated[Path | None, LLAMA_API_KEY_FILE_OPTION] = None,
    answer_count: Annotated[int, declare_option("answer-count", "The answers that each server writes.", min=1)] = 200,
    prompts_file: Annotated[
        Path | None, declare_option("prompts-file", "One prompt on each line. Default: built-in prompts.")
    ] = None,
    answers_file: Annotated[
        Path | None, declare_option("answers-file", "Keeps the new answers. Those that it already has count too.")
    ] = None,
    llama_server_program: ScorerProgramOption = "llama-server",
    threads: ScorerThreadsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score honest answers of a model, and print the limits for its audits. Run it on the auditor's machine."""
    entry, prompts = _read_entry(config, model), _read_prompts(prompts_file) if prompts_file else []
    answers = _read_answers(answers_file) if answers_file and answers_file.exists() else []
    if not (llama_server or answers):
        raise ConfigError("give --llama-server, or an --answers-file that has answers")
    api_key, random = load_llama_api_key(llama_api_key_file), Random(len(answers))

    def draw_requests() -> Iterator[CalibrationRequest]:
        return (draw_request(entry, prompts, WINDOW_TOKENS, random) for _ in range(answer_count))

    async def write_answers(url: str, file: BinaryIO | None, progress: Progress, task_id: TaskID) -> None:
        def keep_answer(_: CalibrationRequest, answer: AuditedAnswer) -> None:
            answers.append(answer)
            progress.advance(task_id)
            if file:
                file.write(msgspec.json.encode(answer) + b"\n")

        async with (
            aclosing(LlamaClient(url, api_key)) as client,
            open_answer_writer(client, entry, model_file) as writer,
        ):
            await writer.write_answers(draw_requests(), keep_answer)

    async def measure_margins() -> list[list[float]]:
        async with AsyncExitStack() as resources:
            scorer = await resources.enter_async_context(
                open_llama_scorer(entry, model_file, program=llama_server_program, thread_count=threads)
            )
            file = resources.enter_context(answers_file.open("ab", 0)) if answers_file and llama_server else None
            progress = resources.enter_context(Progress(console=Console(stderr=True), transient=True))
            async with asyncio.TaskGroup() as tasks:
                for index, url in enumerate(llama_server or ()):
                    task_id = progress.add_task(f"Writing on server {index + 1}", total=answer_count)
                    tasks.create_task(write_answers(url, file, progress, task_id))
            return [await scorer.score_answer(answer) for answer in progress.track(answers, description="Scoring")]

    try:
        calibration = compute_calibration(asyncio.run(measure_margins()))
    except* (WorkerError, CalibrationError, UnscorableAnswerError, OSError) as group:
        error = find_first_error(group)
        raise CommandError(str(error)) from error
    if as_json:
        print_json(calibration)
    else:
        _print_limits(calibration)


def _read_entry(config: Path, name: str) -> ModelConfig:
    try:
        entries = msgspec.convert(read_config_file(config)[1].get("models", []), list[ModelConfig], strict=False)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{config=!s} has invalid `models`: {error}") from error
    for entry in entries:
        if entry.name == name:
            return entry
    raise ConfigError(f"model={name!r} must be one of {[entry.name for entry in entries]} in {config=!s}")


def _read_prompts(prompts_file: Path) -> list[str]:
    try:
        prompts = [line for line in read_text_file(prompts_file).split("\n") if line.strip()]
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read {prompts_file=!s}: {error}") from error
    if not prompts:
        raise ConfigError(f"{prompts_file=!s} has no prompt")
    return prompts


def _read_answers(answers_file: Path) -> list[AuditedAnswer]:
    try:
        return msgspec.json.Decoder(AuditedAnswer).decode_lines(answers_file.read_bytes())
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {answers_file=!s}: {error}") from error


def _print_limits(calibration: Calibration) -> None:
    statistics = msgspec.structs.asdict(calibration)
    limits = msgspec.structs.asdict(statistics.pop("limits"))
    print(*(f"# {name}: {value}" for name, value in statistics.items()), sep="\n")
    print(*(f"audit.limits.{name} = {value}" for name, value in limits.items()), sep="\n")
