"""The production ledger rules in memory, behind a link that delays, repeats and loses operations."""

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.identifiers import decode_receipt, encode_receipt
from nobleflow.protocol.ledger import CreateWallets, Reserve, SettleResult

RETRY_SECONDS = 0.3


class SimulatedLedger:
    def __init__(self, events, random):
        self.events = events
        self.random = random
        self.state = LedgerState()
        self.outage_started_at = None
        self.loss_probability = 0.0
        self.key_ids = {}
        """By receipt, the API key of its reservation."""
        self.reservation_times = {}

    def create_wallet(self, wallet_id, balance):
        self.apply_operation(CreateWallets([wallet_id], balance))

    def apply_operation(self, operation):
        if isinstance(operation, Reserve):
            self.key_ids[operation.receipt] = operation.key_id
            self.reservation_times.setdefault(operation.receipt, self.events.now)
        result = apply_operation(self.state, operation)
        assert result != SettleResult("conflict"), f"{operation} contradicts an earlier settlement"
        wallets = self.state.wallets.values()
        assert all(0 <= wallet.reserved <= wallet.balance for wallet in wallets), f"overdrawn: {list(wallets)}"
        total = sum(wallet.balance for wallet in wallets) + sum(self.state.earnings.values())
        assert total + self.state.totals.operator_revenue == self.state.totals.deposits
        return result

    def get_record(self, receipt):
        return self.state.receipts[decode_receipt(receipt)]

    def list_accepted_receipts(self):
        return [encode_receipt(key) for key, record in self.state.receipts.items() if record.is_accepted]

    def count_open_reservations(self):
        return sum(wallet.open_count for wallet in self.state.wallets.values())


class LedgerLink:
    """Implements LedgerPort for one boot of a router process. An operation in flight outlives that boot."""

    def __init__(self, ledger, machine):
        self._ledger = ledger
        self._machine = machine

    def get_outage_seconds(self):
        started_at = self._ledger.outage_started_at
        return 0.0 if started_at is None else self._ledger.events.now - started_at

    def reserve(self, operation, callback):
        self._ledger.events.schedule(self._draw_delay(), self._deliver_operation, operation, callback)

    settle = read_wallets = reserve

    def _deliver_operation(self, operation, callback):
        ledger = self._ledger
        if ledger.outage_started_at is None:
            result = ledger.apply_operation(operation)
            if ledger.random.random() >= ledger.loss_probability:
                self._machine.call_later(self._draw_delay(), callback, result)
                return
        self._machine.call_later(RETRY_SECONDS, self.reserve, operation, callback)

    def _draw_delay(self):
        is_late = self._ledger.random.random() < self._ledger.loss_probability
        return self._ledger.random.uniform(0.001, 2 if is_late else 0.01)
