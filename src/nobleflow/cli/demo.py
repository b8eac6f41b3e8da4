"""`nobleflow demo`: one answer that survives the death of its worker and of its router, with every claim checked."""

import asyncio
import itertools
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import typer
from rich import box
from rich.console import Console
from rich.table import Table

from nobleflow.cli.common import CommandError, escape_control_characters
from nobleflow.cli.dev import run_until_signal
from nobleflow.client import AsyncClient, AsyncStream, NobleflowError
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.protocol.client_api import Assignment
from nobleflow.protocol.ledger import Audit

app = typer.Typer()

_PROMPT = "Tell me about the tides."
_INITIAL_BALANCE = 1000
_MAX_TOKENS = 200
_WORKER_KILL_OFFSET = 60
_ROUTER_KILL_OFFSET = 130
_TIMEOUT_SECONDS = 120
_WORKER_COLORS = ("cyan", "magenta")


@dataclass
class _Answer:
    """What the client received, in the order of arrival."""

    receipt: str = ""
    offsets: list[int] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)
    arrival_times: list[float] = field(default_factory=list)

    def get_longest_stall_ms(self, first_offset: int, end_offset: int) -> int:
        times = self.arrival_times[first_offset - 1 : end_offset]
        return round(1000 * max((later - earlier for earlier, later in itertools.pairwise(times)), default=0))


class _Demo:
    def __init__(self, cluster: LocalCluster, client: AsyncClient, console: Console) -> None:
        self._cluster = cluster
        self._client = client
        self._console = console
        self._answer = _Answer()
        self._kill_offsets: dict[str, int] = {}
        """For each killed node, the number of tokens that the client had when it died."""

    async def stream_answer(self) -> None:
        self._console.print(f"\n> {_PROMPT}\n", style="bold")
        stream = self._client.create_stream(
            model=self._cluster.model,
            messages=[{"role": "user", "content": _PROMPT}],
            max_tokens=_MAX_TOKENS,
            ignore_eos=True,
        )
        async with asyncio.TaskGroup() as tasks:
            async for tokens in stream:
                answer = self._answer
                earlier_count = len(answer.texts)
                answer.receipt = stream.receipt or ""
                answer.offsets += range(tokens.offset, tokens.offset + len(tokens.texts))
                answer.texts += tokens.texts
                answer.arrival_times += [time.monotonic()] * len(tokens.texts)
                self._print_text(tokens.text)
                if earlier_count < _WORKER_KILL_OFFSET <= len(answer.texts):
                    tasks.create_task(self._kill_worker())
                if earlier_count < _ROUTER_KILL_OFFSET <= len(answer.texts):
                    tasks.create_task(self._kill_router(stream))

    async def verify_outcome(self) -> bool:
        """Print the outcome, read from the surviving routers and the ledger. Return whether every check passed."""
        answer, client = self._answer, self._client
        stored_texts = [text async for tokens in client.resume_stream(answer.receipt) for text in tokens.texts]
        receipt = await client.wait_for_settlement(answer.receipt)
        wallet = await client.get_wallet()
        assignments = await client.get_assignments(answer.receipt)
        earnings = await self._cluster.ledger_client.get_earnings([entry.worker_id for entry in assignments])
        audit = await self._cluster.ledger_client.execute(Audit(), timeout_seconds=10)

        self._print_heading("The answer, read again from the journal of a surviving router")
        end_offsets = [entry.start_offset for entry in assignments[1:]] + [len(stored_texts)]
        for entry, end_offset in zip(assignments, end_offsets, strict=True):
            self._print_text("".join(stored_texts[entry.start_offset : end_offset]), _get_color(entry))
        self._print_heading("Receipt")
        self._console.print(answer.receipt)
        self._console.print(f"{receipt.state}: reserved {receipt.reserved} credits, charged {receipt.charged}")
        self._console.print(f"wallet: {_INITIAL_BALANCE} credits before, {wallet.balance} after", end="")
        self._print_heading("Earnings")
        self._print_earnings(assignments, end_offsets, earnings)

        own_token_count = _MAX_TOKENS - assignments[-1].start_offset
        checks = {
            "A worker and a router were killed mid-answer, and another worker continued": (
                len(self._kill_offsets) == 2
                and max(self._kill_offsets.values()) < _MAX_TOKENS
                and assignments[-1].worker_id not in self._kill_offsets
            ),
            f"The client received tokens 0 to {_MAX_TOKENS - 1} in order, none repeated, none skipped": (
                answer.offsets == list(range(_MAX_TOKENS))
            ),
            "The journal holds exactly the text that the client received": stored_texts == answer.texts,
            f"The wallet was charged once, for exactly {len(answer.texts)} tokens": (
                receipt.charged == len(answer.texts) == _INITIAL_BALANCE - wallet.balance and wallet.reserved == 0
            ),
            "The killed worker earned nothing; the last one earned a credit for each of its own tokens": (
                earnings == [0] * (len(assignments) - 1) + [own_token_count]
            ),
            "The ledger's audit balances: deposits = balances + earnings + operator revenue": not audit.violations,
        }
        self._console.print("\nChecks", style="bold")
        for description, has_passed in checks.items():
            self._console.print(
                "  ok    " if has_passed else "  FAILED", style="green" if has_passed else "red", end=""
            )
            self._console.print(f" {description}")
        self._print_stalls()
        return all(checks.values())

    async def _kill_worker(self) -> None:
        assignments = await self._client.get_assignments(self._answer.receipt)
        await self._kill_node(assignments[-1].worker_id, "which is writing this answer")

    async def _kill_router(self, stream: AsyncStream) -> None:
        router = next(router for router in self._cluster.routers if router.url == stream.router_url)
        await self._kill_node(router.node_id, "which leads this stream and holds our connection")

    async def _kill_node(self, node_id: str, role: str) -> None:
        node = self._cluster.get_node(node_id)
        self._kill_offsets[node_id] = len(self._answer.texts)
        self._console.print(f"\n\n  [kill -9 {node_id}, {role}]\n", style="bold red")
        await self._cluster.kill([node])

    def _print_earnings(self, assignments: list[Assignment], end_offsets: list[int], earnings: list[int]) -> None:
        table = Table("epoch", "worker", "tokens", "outcome", "credits", box=box.SIMPLE_HEAD, show_edge=False)
        for entry, end_offset, amount in zip(assignments, end_offsets, earnings, strict=True):
            outcome = "finished" if entry is assignments[-1] else "replaced"
            token_range = f"{entry.start_offset} to {end_offset - 1}"
            table.add_row(str(entry.epoch), entry.worker_id, token_range, outcome, str(amount), style=_get_color(entry))
        self._console.print(table)

    def _print_stalls(self) -> None:
        self._console.print()
        offsets = [*self._kill_offsets.values(), _MAX_TOKENS]
        for node_id, (first_offset, end_offset) in zip(self._kill_offsets, itertools.pairwise(offsets), strict=True):
            stall_ms = self._answer.get_longest_stall_ms(first_offset, end_offset)
            self._console.print(f"Longest wait for a token after {node_id} died: {stall_ms} ms")

    def _print_heading(self, heading: str) -> None:
        self._console.print(f"\n\n{heading}", style="bold")

    def _print_text(self, text: str, style: str | None = None) -> None:
        self._console.print(escape_control_characters(text, keep="\n"), style=style, end="")


def _get_color(assignment: Assignment) -> str:
    return _WORKER_COLORS[(assignment.epoch - 1) % len(_WORKER_COLORS)]


@app.command("demo")
def run_demo() -> None:
    """Stream an answer from a temporary cluster, kill its worker and its router, and check the text and the bill."""
    with tempfile.TemporaryDirectory(prefix="nobleflow-demo-") as directory:
        if not run_until_signal(_run_demo(Path(directory))):
            raise CommandError("the demo was interrupted")


async def _run_demo(directory: Path) -> None:
    console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
    config = ClusterConfig(directory=directory, worker_count=4)
    console.print(
        f"Starting {config.router_count} routers, a ledger and {config.worker_count} simulated workers,"
        " each a process of its own..."
    )
    async with LocalCluster(config) as cluster:
        wallet = await cluster.create_wallet(_INITIAL_BALANCE)
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS), AsyncClient(cluster.router_urls, wallet.api_key) as client:
                demo = _Demo(cluster, client, console)
                await demo.stream_answer()
                has_passed = await demo.verify_outcome()
        except* (NobleflowError, TimeoutError) as errors:
            for node in cluster.nodes:
                console.print(f"\n{node.node_id}:\n{node.read_log_tail(10)}", style="dim")
            raise CommandError(f"the demo failed: {errors.exceptions[0]!r}") from errors
    if not has_passed:
        raise CommandError("a check of the demo failed")
    console.print(
        "\nNext: `make dev` or `nobleflow dev` keeps a cluster running, with a web page to try this yourself."
    )
