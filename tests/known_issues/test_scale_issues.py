"""Open bugs of work that has no bound. Each test asserts the desirable behavior. See journal/bugs."""

import pytest

from nobleflow.cluster.outbox import Outbox
from nobleflow.streams.messages import QueryResult
from tests.integration.ledger.conftest import start_service  # noqa: F401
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
