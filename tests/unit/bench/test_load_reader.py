"""How the benchmark's client treats the refusal of a new request that it has hedged."""

from unittest.mock import Mock

import pytest

from nobleflow.bench.history import ResponseRecord
from nobleflow.bench.load import reader


class FakeResponse:
    def __init__(self, context, listener, router, request, **_) -> None:
        self.router, self.listener = router, listener
        self.record = ResponseRecord(router_id=router.url, method="create", sent_at=context.now)
        self.next_offset, self.silent_since, self.suggested_urls = 0, context.now, ()
        context.responses.append(self)

    def finish(self, outcome: str) -> None:
        self.record.outcome = outcome
        self.listener.handle_outcome(self)

    def receive_refusal(self) -> None:
        self.record.status = 429
        self.finish("error")


def run_last_timer(context: Mock) -> None:
    context.now += 2
    _, callback = context.timers.method_calls[-1].args
    callback()


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch) -> Mock:
    """A client whose new request and first hedge are in flight."""
    urls = [f"http://127.0.0.1:{port}" for port in (1, 2, 3)]
    context = Mock(now=0, start_time=0, handshake_round_trip_count=1, responses=[])
    context.routers = [Mock(url=url) for url in urls]
    context.draw_router_urls.return_value = urls
    context.settings.workload.clients.hedge_after_s = 1.2
    context.counts = {"retries": 0}
    monkeypatch.setattr(reader, "Response", FakeResponse)
    monkeypatch.setattr(reader, "time", Mock(monotonic=lambda: context.now))
    client = Mock(context=context, plan=Mock(rtt_seconds=0, reuses_connection=False))
    reader.Reader(client, context.routers[0], 0, is_first=True)
    run_last_timer(context)
    run_last_timer(context)
    return client


@pytest.mark.parametrize(("idle_socket", "expected_delays"), [(Mock(), [0.05]), (None, [0.05, 0.2])])
def test_only_a_new_connection_waits_for_its_handshakes(client: Mock, idle_socket, expected_delays) -> None:
    context = client.context
    context.responses.clear()
    context.timers.reset_mock()
    context.handshake_round_trip_count, context.settings.workload.clients.hedge_after_s = 2, None
    context.connection_pool.take_socket.return_value = idle_socket
    client.plan = Mock(rtt_seconds=0.1, reuses_connection=True)
    reader.Reader(client, context.routers[0], 0, is_first=True)
    while not context.responses:
        run_last_timer(context)
    assert [call.args[0] for call in context.timers.method_calls] == pytest.approx(expected_delays)


def test_refusal_is_final_once_the_hedge_is_refused_too(client: Mock) -> None:
    first, hedge = client.context.responses
    first.receive_refusal()
    assert (hedge.record.outcome, client.remove_reader.called) == ("unfinished", False)
    hedge.receive_refusal()
    assert client.remove_reader.called


def test_accepted_hedge_replaces_a_refusal_whose_body_is_incomplete(client: Mock) -> None:
    first, hedge = client.context.responses
    first.record.status, first.silent_since = 429, client.context.now + 1
    hedge.record.status = 200
    hedge.listener.handle_success(hedge)
    assert (first.record.outcome, hedge.record.outcome) == ("superseded", "unfinished")


def test_late_hedge_can_still_win_and_closes_the_others(client: Mock) -> None:
    run_last_timer(client.context)
    _, hedge, _ = responses = client.context.responses
    hedge.record.status = 200
    hedge.listener.handle_success(hedge)
    assert [response.record.outcome for response in responses] == ["superseded", "unfinished", "superseded"]


def test_refusal_after_a_hedge_timeout_is_repeated_once_without_hedges(client: Mock) -> None:
    first, hedge = client.context.responses
    hedge.finish("idle_timeout")
    first.receive_refusal()
    assert not client.remove_reader.called
    for _ in range(3):
        run_last_timer(client.context)
    [repeat] = client.context.responses[2:]
    repeat.receive_refusal()
    assert (repeat.router, client.remove_reader.called) == (first.router, True)
