"""Open bugs of work that has no bound. Each test asserts the desirable behavior. See journal/bugs."""

from unittest.mock import Mock

import pytest

from nobleflow.cluster.outbox import Outbox
from nobleflow.ledger.log import reports
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.revocations import RevocationList
from nobleflow.router.runtime import revocation_sync
from nobleflow.streams.messages import QueryResult
from tests.integration.ledger.conftest import start_service  # noqa: F401
from tests.integration.ledger.services import start_log
from tests.integration.ledger.support import Database, build_reserve
from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import settle_stream


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-2: every member sends the prompt to each query")
def test_review_2_query_moves_one_copy_of_a_stored_prompt(monkeypatch):
    send, prompt_copies, summaries = Outbox.send, [], []

    def send_message(outbox, receiver_id, message):
        if isinstance(message, QueryResult) and message.summary.generation_request:
            prompt_copies.append(message)
        send(outbox, receiver_id, message)

    monkeypatch.setattr(Outbox, "send", send_message)
    with check_setup():
        cluster = SimulatedCluster(router_count=4).start(1)
        client = cluster.open_stream(answer_length=5, api="responses")
        settle_stream(cluster, client)
        cluster.advance_time(1)
        member_ids = cluster.list_processes()[0].core.stream_service.find_members(client.receipt)
        outsider = next(process for process in cluster.list_processes() if process.info.process_id not in member_ids)
        outsider.core.stream_service.query_stream(
            client.receipt, client.request.wallet_id, lambda summary, _: summaries.append(summary), includes_prompt=True
        )
        cluster.advance_time(1)
        assert summaries

    assert len(prompt_copies) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-5: each pass decodes every receipt")
async def test_review_5_self_dealing_report_reads_each_page_once(start_service, tmp_path, monkeypatch):  # noqa: F811
    with check_setup():
        service = await start_log(start_service, Database(tmp_path, has_log=True))
        await service.commit(protocol.CreateWallets(["wallet"], 1000))
        for _ in range(20):
            reserve = build_reserve(5, wallet_id="wallet")
            await service.commit(reserve, protocol.Settle(reserve.receipt, 5, "worker", 5))
        monkeypatch.setattr(reports, "MAX_PAGES_PER_PASS", 5)
        monkeypatch.setattr(reports, "scan_records", scan_records := Mock(wraps=reports.scan_records))
        assert [pair.paid for pair in (await service.scan(protocol.ListSelfDealing(0, 3))).pairs] == [100]

    page_names = [name for call in scan_records.call_args_list for name in call.args[1]]
    assert len(page_names) == len(set(page_names))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="review-6: each change rewrites the whole list")
async def test_review_6_one_revocation_writes_few_bytes(tmp_path, monkeypatch):
    revocations = RevocationList(generate_secrets())
    revocations.add_entries([("key", f"wallet-{index}", "key") for index in range(10_000)])
    sync = revocation_sync.RevocationSync(revocations, tmp_path / "revocations", Mock(), Mock(), Mock())
    sync.confirm_by_ledger(0)
    await sync.store_entries()
    monkeypatch.setattr(revocation_sync, "replace_file", replace_file := Mock(wraps=revocation_sync.replace_file))

    revocations.add_entries([("key", "another-wallet", "key")])
    await sync.store_entries()

    assert sum(len(call.args[1]) for call in replace_file.call_args_list) < 1000
