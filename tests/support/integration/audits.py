"""Waits for the auditor."""

from nobleflow.protocol.ledger import ListDueAudits
from tests.support.waiting import wait_until


async def wait_for_verdicts(probe, *streams):
    async def is_backlog_empty():
        return not (await probe.cluster.ledger_client.execute(ListDueAudits([]), 30)).backlog.sample_count

    for stream in streams:
        await stream.wait_for_end()
        await probe.wait_for_settlement(stream.receipt)
    await wait_until(is_backlog_empty, 60, interval_seconds=0.2)
