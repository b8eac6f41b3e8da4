"""Load, verification and role lookup for fault tests of the replicated ledger."""

import asyncio
import bisect
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import AsyncIterator
from functools import partial
from random import Random

from nobleflow.ledger.client import LEDGER_SERVICE, LedgerClient
from nobleflow.ledger.node.config import Member, parse_members
from nobleflow.ledger.node.recovery import NodeStatus, is_fully_replicated
from nobleflow.ledger.node.status import fetch_statuses, open_operator_session
from nobleflow.localcluster import LocalCluster
from nobleflow.localcluster.node import LedgerNode
from nobleflow.network.link import LinkOptions
from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.ledger import Audit, Deposit, Reserve, ReserveResult, Settle, SettleResult

TIMEOUT_SECONDS = 120.0

_INITIAL_BALANCE = 10**12
_WALLET_IDS = [f"load-{index}" for index in range(1000)]
_PINNED_WALLET_ID = "pinned"
_WORKER_ID = "load-worker"
_TICK_SECONDS = 0.01


async def fetch_node_statuses(cluster: LocalCluster) -> dict[str, NodeStatus]:
    """Return the status of each ledger node that responds, by node id."""
    async with open_operator_session(cluster.read_ledger_secrets()) as session:
        statuses = await fetch_statuses(session, parse_members(cluster.ledger_addresses))
    names = {node.node_id: Member(node.host, node.port).name for node in cluster.ledger_nodes}
    return {node_id: statuses[name] for node_id, name in names.items() if name in statuses}


async def wait_until_fully_replicated(cluster: LocalCluster) -> list[LedgerNode]:
    """Return the primary and then its two synchronous standbys."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not is_fully_replicated(statuses := await fetch_node_statuses(cluster)):
            await asyncio.sleep(0.2)
    return sorted(cluster.ledger_nodes, key=lambda node: statuses[node.node_id].role != "primary")


async def replace_damaged_database(cluster: LocalCluster, node: LedgerNode) -> None:
    """Follow the runbook: once `node` is marked and the other two are healthy, move its database away."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            statuses = await fetch_node_statuses(cluster)
            status = statuses.pop(node.node_id, None)
            healthy_roles = sorted(other.role for other in statuses.values() if not other.find_fault())
            if status and status.has_damaged_page and healthy_roles == ["primary", "synchronous_standby"]:
                break
            await asyncio.sleep(0.2)
    await cluster.kill([node])
    (node.data_directory / "servers/postgres").rename(node.data_directory / "damaged")
    await cluster.restart(node)


class LedgerLoad:
    """Reserves at a constant rate, settles each reservation, deposits, and records every acknowledgement.

    One more client per node never leaves that node, so an acknowledgement by a deposed primary is noticed too.
    """

    def __init__(self, cluster: LocalCluster, operations_per_second: int, client_count: int = 8) -> None:
        self.reservation_times: list[float] = []
        """When reservations were acknowledged, in `time.monotonic()`."""
        self._cluster = cluster
        self._reservations_per_tick = operations_per_second / 2 * _TICK_SECONDS
        self._client_count = client_count
        self._random = Random(1)
        self._segment_id = build_segment_id((1, 2, 3), time.time(), self._random)
        self._stream_indexes = itertools.count()
        self._pending_count = 0
        self._charges: dict[str, int] = {}
        self._balance_changes: Counter[str] = Counter()
        self._pinned_receipts: list[str] = []
        self._violations: list[str] = []

    @contextlib.asynccontextmanager
    async def run(self) -> AsyncIterator[None]:
        """Offer the load during the block. Then wait until every operation is answered."""
        addresses = self._cluster.ledger_addresses
        options = LinkOptions(LEDGER_SERVICE, self._cluster.secrets)
        await self._cluster.ledger_client.create_wallets([*_WALLET_IDS, _PINNED_WALLET_ID], _INITIAL_BALANCE)
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            clients = [
                await stack.enter_async_context(LedgerClient(addresses, options)) for _ in range(self._client_count)
            ]
            tasks = [group.create_task(self._send_reservations(clients))]
            for address in addresses:
                pinned_client = await stack.enter_async_context(LedgerClient([address], options))
                tasks.append(group.create_task(self._send_pinned_reservations(pinned_client)))
            stop_deposits = asyncio.Event()
            deposits = group.create_task(self._send_deposits(clients[0], stop_deposits))
            yield
            for task in tasks:
                task.cancel()
            stop_deposits.set()
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await deposits
                while self._pending_count:
                    await asyncio.sleep(0.05)

    async def wait_for_progress(self, duration_seconds: float = 1.0) -> None:
        """Wait until a reservation has been acknowledged, and then until another is `duration_seconds` later."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            for delay_seconds in (0, duration_seconds):
                deadline = time.monotonic() + delay_seconds
                while not self.reservation_times or self.reservation_times[-1] < deadline:
                    await asyncio.sleep(0.05)

    def get_longest_outage(self, start_time: float, end_time: float) -> float:
        """Return the longest wait between acknowledged reservations that overlaps the interval."""
        first_index = bisect.bisect(self.reservation_times, start_time) - 1
        times = self.reservation_times[first_index : bisect.bisect(self.reservation_times, end_time) + 1]
        return max(later - earlier for earlier, later in itertools.pairwise([*times, max(times[-1], end_time)]))

    async def find_violations(self, audit_timeout_seconds: float = TIMEOUT_SECONDS) -> list[str]:
        """Compare the ledger with what it acknowledged. Call it after `run`."""
        ledger = self._cluster.ledger_client
        violations = list(self._violations)
        receipts = list(self._charges)
        for receipt, stored in zip(receipts, await ledger.get_receipts(receipts), strict=True):
            if stored is None or (stored.state, stored.charged) != ("settled", self._charges[receipt]):
                violations.append(f"{receipt=} was settled for {self._charges[receipt]} but is {stored=}")
        if lost_count := (await ledger.get_receipts(self._pinned_receipts)).count(None):
            violations.append(f"{lost_count=} reservations that a single node acknowledged")
        for wallet_id, wallet in zip(_WALLET_IDS, await ledger.get_wallets(_WALLET_IDS), strict=True):
            expected_balance = _INITIAL_BALANCE + self._balance_changes[wallet_id]
            if wallet is None or (wallet.balance, wallet.reserved) != (expected_balance, 0):
                violations.append(f"{wallet_id=} has {expected_balance=} but is {wallet=}")
        if (earnings := await ledger.get_earnings([_WORKER_ID])) != [sum(self._charges.values())]:
            violations.append(f"{earnings=} differ from charges={sum(self._charges.values())}")
        return violations + (await ledger.execute(Audit(), audit_timeout_seconds)).violations

    def _build_reservation(self, wallet_id: str) -> Reserve:
        receipt = build_receipt(self._segment_id, next(self._stream_indexes), wallet_id)
        return Reserve(receipt, wallet_id, "key", 1000, False, None, b"", False)

    async def _send_reservations(self, clients: list[LedgerClient]) -> None:
        start_time, sent_count = time.monotonic(), 0
        while True:
            while sent_count < (time.monotonic() - start_time) / _TICK_SECONDS * self._reservations_per_tick:
                client = clients[sent_count % len(clients)]
                reservation = self._build_reservation(self._random.choice(_WALLET_IDS))
                client.reserve(reservation, partial(self._settle_reservation, client, reservation))
                sent_count += 1
                self._pending_count += 1
            await asyncio.sleep(_TICK_SECONDS)

    def _settle_reservation(self, client: LedgerClient, reservation: Reserve, result: ReserveResult) -> None:
        self.reservation_times.append(time.monotonic())
        if result.status != "reserved":
            self._violations.append(f"{reservation=} got {result=}")
        token_count = self._random.randint(1, reservation.max_tokens)

        def record_settlement(result: SettleResult) -> None:
            if result.status != "settled":
                self._violations.append(f"the settlement of {reservation=} got {result=}")
            self._charges[reservation.receipt] = token_count
            self._balance_changes[reservation.wallet_id] -= token_count
            self._pending_count -= 1

        client.settle(Settle(reservation.receipt, token_count, _WORKER_ID, token_count), record_settlement)

    async def _send_deposits(self, client: LedgerClient, stop: asyncio.Event) -> None:
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            wallet_id = self._random.choice(_WALLET_IDS)
            await client.execute(Deposit(wallet_id, f"deposit-{index}", 7), timeout_seconds=None)
            self._balance_changes[wallet_id] += 7

    async def _send_pinned_reservations(self, client: LedgerClient) -> None:
        while True:
            reservation = self._build_reservation(_PINNED_WALLET_ID)
            await client.execute(reservation, timeout_seconds=None)
            self._pinned_receipts.append(reservation.receipt)
