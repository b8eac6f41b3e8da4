"""How often audits of a real model catch liars and flag honest workers. See docs/audit-calibration.md.

    python -m benchmarks.audit_detection write DIRECTORY NAME COUNT [--full] -- llama-server FILE [OPTION]...
    python -m benchmarks.audit_detection forge DIRECTORY NAME COUNT
    python -m benchmarks.audit_detection score DIRECTORY llama-server FILE
    python -m benchmarks.audit_detection report DIRECTORY

DIRECTORY/entry.json is the output of `nobleflow fingerprint --json`. The sets whose NAME begins with `calibration` give
the limits, and the report joins those whose names agree up to a hyphen. Several `score` processes may run at once.
"""

import argparse
import asyncio
import time
from collections import defaultdict
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from nobleflow.auditor.answer_writer import open_answer_writer
from nobleflow.auditor.calibration import WINDOW_TOKENS, compute_calibration
from nobleflow.auditor.calibration_requests import CalibrationRequest, draw_request
from nobleflow.auditor.interface import AuditedAnswer
from nobleflow.auditor.llama_scorer import open_llama_scorer
from nobleflow.auditor.verdicts import compute_mean_margin, judge_margins
from nobleflow.protocol.audits import AuditLimits
from nobleflow.protocol.generation import ModelConfig
from nobleflow.protocol.vocabulary import VocabularyFile
from nobleflow.worker.llama_launch import create_server_directory, run_llama_server


class Record(msgspec.Struct):
    answer: AuditedAnswer
    handoff_offsets: list[int]
    margins: list[float] = []
    seconds: float = 0.0
    """The scorer's CPU time."""


def read_records(path: Path) -> list[Record]:
    return msgspec.json.Decoder(Record).decode_lines(path.read_bytes())


def append_record(arguments: argparse.Namespace, record: Record) -> None:
    with (arguments.directory / f"answers/{arguments.name}.jsonl").open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def draw_full_request(model: ModelConfig, random: Random) -> CalibrationRequest:
    """Its answer has exactly one window of tokens."""
    while (request := draw_request(model, [], WINDOW_TOKENS, random).request).grammar:
        pass
    return CalibrationRequest(replace(request, ignore_eos=True), WINDOW_TOKENS, [])


async def write_answers(arguments: argparse.Namespace, model: ModelConfig) -> None:
    program, model_file, *options = arguments.command
    random = Random(arguments.name)
    requests = (
        draw_full_request(model, random) if arguments.full else draw_request(model, [], arguments.max_tokens, random)
        for _ in range(arguments.count)
    )
    server = run_llama_server(program, Path(model_file), ["--cache-ram", "0", *options], create_server_directory())
    async with server as client, open_answer_writer(client, None) as writer:
        await writer.write_answers(
            requests, lambda request, answer: append_record(arguments, Record(answer, request.handoff_offsets))
        )


async def forge_answers(arguments: argparse.Namespace, model: ModelConfig) -> None:
    """The NAME `random` gives random text tokens, and `stop` ends each honest answer at a random earlier token."""
    random = Random(arguments.name)
    if arguments.name == "random":
        vocabulary = msgspec.json.decode(Path(model.vocabulary_file).read_bytes(), type=VocabularyFile)
        token_ids = sorted(set(range(len(vocabulary.tokens))) - set(vocabulary.control_token_ids))
        answers = [
            AuditedAnswer(draw_full_request(model, random).request, random.choices(token_ids, k=WINDOW_TOKENS), False)
            for _ in range(arguments.count)
        ]
    else:
        paths = sorted(arguments.directory.glob("answers/honest*"))
        answers = [record.answer for path in paths for record in read_records(path)]
        answers = [answer for answer in answers if len(answer.token_ids) > 1 and answer.request.grammar is None]
        answers = [
            replace(answer, token_ids=answer.token_ids[: random.randrange(len(answer.token_ids))], has_stop_token=True)
            for answer in random.sample(answers, arguments.count)
        ]
    for answer in answers:
        append_record(arguments, Record(answer, []))


async def score_answers(arguments: argparse.Namespace, model: ModelConfig) -> None:
    program, model_file = arguments.command
    async with open_llama_scorer(model, Path(model_file), program=program, thread_count=1) as scorer:
        for path in sorted(arguments.directory.glob("answers/*.jsonl")):
            for index, record in enumerate(read_records(path)):
                score_file = arguments.directory / f"scores/{path.stem}.{index}"
                try:
                    score_file.touch(exist_ok=False)
                except FileExistsError:
                    continue
                start_time = time.process_time()
                margins = [min(margin, 1e9) for margin in await scorer.score_answer(record.answer)]
                seconds = time.process_time() - start_time
                score_file.write_bytes(msgspec.json.encode(replace(record, margins=margins, seconds=seconds)))


def count_failed_pools(rows: list[list[float]], limits: AuditLimits) -> str:
    """Pool the answers in their order, as the auditor pools those of one worker."""
    verdicts, pool = [], []
    for row in rows:
        pool += row
        if (verdict := judge_margins(pool, limits)) != "undecided":
            verdicts.append(verdict)
            pool = []
    return f"{verdicts.count('failed')}/{len(verdicts)}"


async def print_report(arguments: argparse.Namespace, model: ModelConfig) -> None:
    sets = defaultdict(list)
    for path in sorted(arguments.directory.glob("scores/*"), key=lambda path: (path.stem, int(path.suffix[1:]))):
        for record in read_records(path):
            sets[group := path.stem.partition("-")[0]].append(record)
            if group == "honest":
                sets[path.stem].append(record)
                if record.answer.request.grammar:
                    sets["honest, with a grammar"].append(record)
                if any(offset < len(record.margins) for offset in record.handoff_offsets):
                    sets["honest, with a handoff"].append(record)
    calibration = compute_calibration([record.margins for record in sets["calibration"]])
    print(calibration)
    for name, records in sorted(sets.items()):
        rows = [record.margins for record in records]
        margins = [margin for row in rows for margin in row]
        means = [compute_mean_margin(row) for row in rows if len(row) >= WINDOW_TOKENS] or [0.0]
        print(
            f"{name}: failed={sum(judge_margins(row, calibration.limits) == 'failed' for row in rows)}/{len(rows)}",
            f"pools={count_failed_pools(rows, calibration.limits)} tokens={len(margins)}",
            f"mismatches={sum(margin > 0 for margin in margins) / len(margins):.3f}",
            f"mean={compute_mean_margin(margins):.4f} full_means={min(means):.4f}..{max(means):.4f}",
            f"max={max(margins):.2f} cpu_seconds={sum(record.seconds for record in records):.0f}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    for name, function in (
        ("write", write_answers),
        ("forge", forge_answers),
        ("score", score_answers),
        ("report", print_report),
    ):
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        command.add_argument("directory", type=Path)
        if name in ("write", "forge"):
            command.add_argument("name", choices=("random", "stop") if name == "forge" else None)
            command.add_argument("count", type=int)
        if name == "write":
            command.add_argument("--full", action="store_true", help="write plain answers of exactly 600 tokens")
            command.add_argument("--max-tokens", type=int, default=WINDOW_TOKENS)
        if name in ("write", "score"):
            command.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    for name in ("answers", "scores"):
        (arguments.directory / name).mkdir(exist_ok=True)
    model = msgspec.json.decode((arguments.directory / "entry.json").read_bytes(), type=ModelConfig)
    asyncio.run(arguments.function(arguments, model))


if __name__ == "__main__":
    main()
