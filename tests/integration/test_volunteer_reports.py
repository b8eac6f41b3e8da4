"""What operators and workers are told about pay is what the ledger holds."""

import pytest

from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, build_done
from tests.support.waiting import wait_until


async def test_no_view_says_paid_after_a_restored_ledger_refused_the_settlement(probe: Probe) -> None:
    cluster, (ledger_node,) = probe.cluster, probe.cluster.ledger_nodes
    worker = await probe.add_scripted_worker()
    await cluster.save_snapshot(ledger_node)
    stream = await probe.start_stream(ENDLESS)
    await cluster.restart(ledger_node, disk="snapshot")
    await probe.cancel_stream(stream)

    assert await worker.claim_payment(stream.receipt, 1) == ("refused", 0)
    await cluster.kill([await probe.find_leader(stream)])
    view = await probe.inspect_stream(stream.receipt)
    assert (view["is_settled"], view["is_settlement_refused"]) == (False, True)
    assert (view["paid_worker_id"], view["paid_amount"]) == (None, 0)
    assert (await probe.send_request("GET", f"/v1/receipts/{stream.receipt}")).status == 404
    assert await probe.get_earnings(worker.worker_id) == [0]
    await probe.verify_balance(charged_count=0)


async def test_workers_are_listed_with_speeds_handoffs_quarantines_and_earnings(start_probe: ProbeFactory) -> None:
    probe = await start_probe()
    cluster = probe.cluster
    hung_worker = await probe.add_scripted_worker()
    stream = await probe.start_stream(200)
    hung_worker.is_generating = False
    worker = await cluster.add_worker([2], {"decode_tokens_per_second": 50})
    assert await stream.wait_for_end() == build_done(200)
    receipt = await probe.wait_for_settlement(stream.receipt)
    await hung_worker.close_connection()

    async def list_workers_after_the_disconnect() -> list[dict] | None:
        rows = await run_json_command(cluster, "volunteer", "list")
        return rows if rows[0]["connection"] is None else None

    hung, working = await wait_until(list_workers_after_the_disconnect)
    assert (hung["worker_id"], hung["handoff_count"], hung["earnings"]) == (hung_worker.worker_id, 1, 0)
    assert hung["quarantine"]["count"] >= 1
    assert (working["worker_id"], working["handoff_count"], working["quarantine"]) == (worker.node_id, 0, None)
    assert working["earnings"] == working["balance"] == receipt["paid_amount"] > 0
    assert working["connection"]["model"] == cluster.model
    assert working["connection"]["decode_tokens_per_second"] == pytest.approx(50, rel=0.8)
    table = await run_command("volunteer", "list", "--data-dir", cluster.config.directory)
    assert [line.split()[0] for line in table.stdout.splitlines()] == ["WORKER", hung_worker.worker_id, worker.node_id]


async def test_cancelling_until_the_own_worker_is_assigned_is_reported(probe: Probe) -> None:
    other_worker = await probe.add_scripted_worker()
    other_worker.offset_limit = 1
    for _ in range(3):
        stream = probe.create_stream(100)
        await wait_until(lambda stream=stream: stream.token_ids)
        await probe.cancel_stream(stream)
        await probe.wait_for_settlement(stream.receipt)
    await other_worker.close_connection()
    own_worker = await probe.add_scripted_worker()
    await probe.wait_for_settlement(await probe.create_stream(100).wait_for_receipt())

    (row,) = await run_json_command(probe.cluster, "volunteer", "self-dealing", "--min-paid", 100)
    assert (row["wallet_id"], row["worker_id"]) == (probe.wallet.wallet_id, own_worker.worker_id)
    assert (row["paid"], row["other_charged"], row["other_cancelled_count"]) == (100, 3, 3)
