"""`nobleflow auditor` and `nobleflow audit`."""

import asyncio
import logging
import signal
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import aiohttp
import typer
from prometheus_client import start_http_server

from nobleflow.auditor.auditor import POLL_INTERVAL_SECONDS, Auditor, ScorerFailedError
from nobleflow.auditor.interface import Scorer
from nobleflow.auditor.llama_scorer import open_llama_scorer
from nobleflow.auditor.metrics import AuditorMetrics
from nobleflow.auditor.reversal import restore_reversed_pay
from nobleflow.auditor.routers import RouterClient, RoutersUnavailableError
from nobleflow.auditor.simulated_scorer import SimulatedScorer
from nobleflow.cli.account_options import IdArgument
from nobleflow.cli.common import (
    AllowPlaintextOption,
    CommandError,
    ForceOption,
    JsonOption,
    RouterUrlOption,
    declare_option,
    print_record,
    resolve_ledger_addresses,
    resolve_router_urls,
    resolve_secrets_file,
)
from nobleflow.cli.ledger_access import LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.network.addresses import parse_address
from nobleflow.network.certificates import watch_authorities
from nobleflow.network.errors import ConfigError
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.link import LinkOptions
from nobleflow.network.logs import configure_logging
from nobleflow.network.secrets_file import read_secrets, watch_secrets
from nobleflow.network.tasks import run_background_tasks
from nobleflow.network.tls import create_client_context, create_operator_context, require_tls_outside_loopback
from nobleflow.protocol.audits import WorkerAudit
from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig
from nobleflow.protocol.ledger import GetWorkerAudits, ReinstateWorker

app = typer.Typer()
audit_app = typer.Typer(no_args_is_help=True, help="Show a worker's audits, or pardon it.")
app.add_typer(audit_app, name="audit")

logger = logging.getLogger(__name__)

ScorerProgramOption = Annotated[
    str, declare_option("llama-server-program", "The llama-server whose library scores the answers.")
]
ScorerThreadsOption = Annotated[
    int | None, declare_option("threads", "The CPU threads of each scorer. Default: one for each core.", min=1)
]


@app.command("auditor")
@expand_option_groups
def run_auditor(
    ledger: LedgerAccess,
    router_url: RouterUrlOption = None,
    model_file: Annotated[
        list[str] | None, declare_option("model-file", "NAME=PATH of a model to audit and its GGUF file. Repeatable.")
    ] = None,
    simulate: Annotated[bool, declare_option("simulate", f"Audit {SIMULATED_MODEL.name}.")] = False,
    llama_server_program: ScorerProgramOption = "llama-server",
    threads: ScorerThreadsOption = None,
    shard_index: Annotated[int, declare_option("shard-index", "This auditor's part of the workers.", min=0)] = 0,
    shard_count: Annotated[int, declare_option("shard-count", "The auditors of these models.", min=1, max=1024)] = 1,
    metrics_address: Annotated[
        str | None, declare_option("metrics-address", "host:port on which to serve Prometheus metrics.")
    ] = None,
    allow_plaintext: AllowPlaintextOption = False,
    length_from_seed: Annotated[bool, typer.Option(hidden=True)] = False,
) -> None:
    """Score the sampled answers of audited models, and suspend the workers that fail."""
    model_files = _parse_model_files(model_file or [])
    if not (model_files or simulate):
        raise ConfigError("give --model-file NAME=PATH, or --simulate")
    if shard_index >= shard_count:
        raise ConfigError(f"{shard_index=} must be less than {shard_count=}")
    urls = resolve_router_urls(router_url, ledger.data_dir, allow_plaintext=allow_plaintext)
    addresses = resolve_ledger_addresses(ledger.ledger_addresses, ledger.data_dir)
    for host, _ in map(parse_address, addresses):
        require_tls_outside_loopback(host, has_tls=bool(ledger.tls_ca_file), allow_plaintext=allow_plaintext)
    secrets = read_secrets(secrets_file := resolve_secrets_file(ledger.secrets_file, ledger.data_dir))
    tls_context = create_client_context(ledger.tls_ca_file) if ledger.tls_ca_file else None
    router_context = create_operator_context(ledger.tls_ca_file)
    options = LinkOptions(LEDGER_SERVICE, secrets, tls_context)
    open_scorer = partial(open_llama_scorer, program=llama_server_program, thread_count=threads)
    metrics = _start_metrics(metrics_address)

    async def audit_workers() -> None:
        async with AsyncExitStack() as stack:
            stack.enter_context(run_background_tasks([partial(watch_secrets, secrets_file, secrets)]))
            if tls_context:
                watch_file = partial(watch_authorities, ledger.tls_ca_file, [tls_context, router_context])
                stack.enter_context(run_background_tasks([watch_file]))
            session = await stack.enter_async_context(aiohttp.ClientSession())
            routers = RouterClient(session, urls, secrets, router_context)
            models, scorers = await _wait_for_models(routers), {}
            for name in [*model_files, *[SIMULATED_MODEL.name] * simulate]:
                if name not in models:
                    raise ConfigError(f"model={name!r} must be one of the routers' {list(models)}")
                scorer: Scorer = SimulatedScorer(models[name], takes_length_from_seed=length_from_seed)
                if name in model_files:
                    scorer = await stack.enter_async_context(open_scorer(models[name], model_files[name]))
                scorers[name] = models[name], scorer
                if not models[name].audit:
                    logger.warning("model has no audit table, so nothing is sampled", extra={"model": name})
            client = await stack.enter_async_context(LedgerClient(addresses, options))
            logger.info("auditor started", extra={"models": list(scorers)})
            await Auditor(client, routers, scorers, metrics, (shard_index, shard_count)).run()

    async def audit_until_signal() -> None:
        task = asyncio.create_task(audit_workers())
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    configure_logging()
    try:
        run_event_loop(audit_until_signal())
    except ScorerFailedError as error:
        raise CommandError(str(error)) from error


@audit_app.command("show")
@expand_option_groups
def show_audit(ledger: LedgerAccess, worker_id: IdArgument, as_json: JsonOption = False) -> None:
    """Show a worker's state, its failed receipts and its pending samples."""
    if (audit := _find_audit(ledger, worker_id)) is None:
        raise CommandError(f"{worker_id=} has never served an audited model")
    _print_audit(audit, as_json=as_json)


@audit_app.command("pardon")
@expand_option_groups
def pardon_worker(
    ledger: LedgerAccess, worker_id: IdArgument, force: ForceOption = False, as_json: JsonOption = False
) -> None:
    """End a worker's suspension or conviction, drop its failures and samples, and release and restore its pay."""
    if (audit := _find_audit(ledger, worker_id)) is None:  # A restore may have lost the row of a suspended worker.
        typer.echo(f"warning: the ledger has no audits of {worker_id=}, so check that you meant this id", err=True)
        audit = WorkerAudit(worker_id)
    if not force:
        typer.confirm(f"Pardon {worker_id=}, whose state is {audit.state!r}?", abort=True, err=True)
    pardon = ReinstateWorker(worker_id, audit.suspension_count, is_pardon=True, change_number=audit.change_number)
    (new_audit,) = ledger.execute(pardon).audits
    if new_audit.failed_receipts:
        state = new_audit.state
        raise CommandError(f"{worker_id=} has changed to {state=} meanwhile; check its audits, and repeat the command")
    _print_audit(new_audit, as_json=as_json)
    try:
        lost_pay = ledger.run_procedure(partial(restore_reversed_pay, audit=new_audit))
    except CommandError as error:
        message = f"{worker_id=} is pardoned, but repeat the command to restore its pay: {error}"
        raise CommandError(message, error.exit_code) from error
    if lost_pay:
        reason = "their receipts have expired, or their wallets' refund budgets are used up"
        typer.echo(f"warning: {lost_pay} credits stay clawed back, because {reason}", err=True)


def _find_audit(ledger: LedgerAccess, worker_id: str) -> WorkerAudit | None:
    return next(iter(ledger.execute(GetWorkerAudits([worker_id])).audits), None)


def _print_audit(audit: WorkerAudit, *, as_json: bool) -> None:
    record = {
        "worker_id": audit.worker_id,
        "state": audit.state,
        "pass_count": audit.pass_count,
        "suspension_count": audit.suspension_count,
        "suspension_ends_at": audit.suspended_until if audit.state == "suspended" else None,
        "failed_receipts": audit.failed_receipts,
        "pending_receipts": [sample.receipt for sample in audit.samples],
    }
    print_record(record, as_json=as_json)


def _parse_model_files(arguments: list[str]) -> dict[str, Path]:
    model_files = {}
    for argument in arguments:
        name, _, path = argument.partition("=")
        if not (name and Path(path).is_file()):
            raise ConfigError(f"model_file={argument!r} must be NAME=PATH, with the path of a file")
        model_files[name] = Path(path)
    return model_files


def _start_metrics(address: str | None) -> AuditorMetrics:
    metrics = AuditorMetrics()
    if address:
        host, port = parse_address(address)
        try:
            start_http_server(port, host, metrics.registry)
        except OSError as error:
            raise ConfigError(f"cannot listen on metrics_address={address!r}: {error}") from error
    return metrics


async def _wait_for_models(routers: RouterClient) -> dict[str, ModelConfig]:
    while True:
        try:
            return await routers.fetch_models()
        except RoutersUnavailableError as error:
            logger.warning("audits wait", extra={"reason": str(error)})
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
