"""Work is charged to its cause: a source address before authentication, and a credential after it.

A cause is a leaky bucket of CPU time. See journal/work-accounting.md.
"""

import socket
from random import Random

from nobleflow.dataplane.kernels import compile_helper
from nobleflow.dataplane.tables import Table, TableRow, define_row

CPU_SHARE = 0.1
"""The rate at which a cause repays its debt."""
BURST_SECONDS = 0.02
"""With more debt a cause is over its share."""
MAX_DEBT_SECONDS = 1.0

_IPV4_MAPPED_PREFIX = "::ffff:"
_IPV6_NETWORK_BYTES = 8


@define_row
class SenderRow(TableRow):
    repaid_at: float
    connection_count: int


@compile_helper
def charge_cause(cause: SenderRow, cpu_seconds: float, now: float) -> bool:
    """Return whether the debt has reached its limit."""
    repaid_at, latest_time = max(cause.repaid_at, now) + cpu_seconds / CPU_SHARE, now + MAX_DEBT_SECONDS / CPU_SHARE
    cause.repaid_at = min(repaid_at, latest_time)
    return repaid_at >= latest_time


@compile_helper
def is_over_share(cause: SenderRow, now: float) -> bool:
    return cause.repaid_at > now + BURST_SECONDS / CPU_SHARE


def build_source_name(host: str) -> str:
    """One subscriber has a whole IPv6 network."""
    host = host.removeprefix(_IPV4_MAPPED_PREFIX) if "." in host else host
    if ":" in host:
        host = socket.inet_pton(socket.AF_INET6, host.partition("%")[0])[:_IPV6_NETWORK_BYTES].hex(":", 2) + "::/64"
    return f"source {host}"


class CpuUsageBySender:
    def __init__(self) -> None:
        self.table: Table[SenderRow, str] = Table(SenderRow, Random())
        self._rows: dict[str, SenderRow] = {}

    def acquire_cause(self, name: str) -> SenderRow:
        """The caller decrements `connection_count` to release it."""
        if (cause := self._rows.get(name)) is None:
            cause = self._rows[name] = self.table.allocate_row(name)
        cause.connection_count += 1
        return cause

    def remove_unused_causes(self, now: float) -> None:
        """A debt outlives the connections, so reconnecting does not clear it."""
        is_unused = (self.table.get_column("connection_count") == 0) & (self.table.get_column("repaid_at") < now)
        for name in self.table.list_owners(is_unused.nonzero()[0]):
            self.table.release_row(self._rows.pop(name))
