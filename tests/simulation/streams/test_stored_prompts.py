"""A follow-up's query for a stored prompt moves few bytes between routers."""

import pytest

from nobleflow.cluster.outbox import Outbox
from nobleflow.streams.messages import QueryResult
from nobleflow.streams.readers import ended_streams
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import settle_stream


def fetch_prompt(
    monkeypatch, query_count, duration_seconds, *, has_dead_member=False, prompt_length=20, router_count=4, prepare=None
):
    """Return the outcomes of concurrent queries, and the copies of the prompt that members sent for them."""
    send, prompt_copies, summaries = Outbox.send, [], []

    def send_message(outbox, receiver_id, message):
        if isinstance(message, QueryResult) and message.summary.generation_request:
            prompt_copies.append(message)
        send(outbox, receiver_id, message)

    monkeypatch.setattr(Outbox, "send", send_message)
    cluster = SimulatedCluster(router_count=router_count).start(1)
    client = cluster.open_stream(answer_length=5, api="responses", prompt_length=prompt_length)
    settle_stream(cluster, client)
    cluster.advance_time(1)
    member_ids = cluster.list_processes()[0].core.stream_service.find_members(client.receipt)
    outsider = next(process for process in cluster.list_processes() if process.info.process_id not in member_ids)
    if has_dead_member:
        cluster.network.processes[member_ids[1]].router.kill()
    if prepare:
        prepare(cluster, member_ids, outsider)

    for _ in range(query_count):
        outsider.core.stream_service.query_stream(
            client.receipt, client.request.wallet_id, lambda summary, _: summaries.append(summary), includes_prompt=True
        )
    cluster.advance_time(duration_seconds)
    return summaries, prompt_copies


@pytest.mark.parametrize("has_dead_member", [False, True])
def test_query_moves_one_copy_of_a_stored_prompt(monkeypatch, has_dead_member):
    """Successive queries start with different members."""
    summaries, prompt_copies = fetch_prompt(monkeypatch, 3, 1, has_dead_member=has_dead_member)

    assert [bool(summary.generation_request) for summary in summaries] == [True] * 3
    assert len(prompt_copies) == 3


def test_long_prompts_take_a_limited_share_of_each_link(monkeypatch):
    """A member may send two at once, and then one in every 0.7 s."""
    monkeypatch.setattr(ended_streams, "_SMALL_PROMPT_BYTES", 1000)
    monkeypatch.setattr(ended_streams, "PROMPT_BYTES_PER_SECOND", 3000)

    summaries, prompt_copies = fetch_prompt(monkeypatch, 32, 2, prompt_length=500)

    assert len(summaries) == 32
    assert 3 * 2 <= len(prompt_copies) <= 3 * 4


def test_query_skips_a_member_that_is_known_to_be_dead(monkeypatch):
    summaries, _ = fetch_prompt(
        monkeypatch, 3, 0.12, has_dead_member=True, prepare=lambda cluster, *_: cluster.advance_time(0.5)
    )

    assert [bool(summary.generation_request) for summary in summaries] == [True] * 3


def test_lag_of_an_unrelated_router_does_not_postpone_a_retry(monkeypatch):
    def stall_unrelated_router(cluster, member_ids, outsider):
        [process_id] = cluster.network.processes.keys() - {outsider.info.process_id, *member_ids}
        cluster.network.processes[process_id].router.pause()
        cluster.advance_time(0.02)
        outsider.core._congestion.record_peer_lag(process_id, 0.45)
        cluster.network.processes[member_ids[1]].router.pause()

    summaries, _ = fetch_prompt(monkeypatch, 3, 0.4, router_count=5, prepare=stall_unrelated_router)

    assert [bool(summary.generation_request) for summary in summaries] == [True] * 3
