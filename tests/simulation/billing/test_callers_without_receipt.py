"""A caller that reports its close by its idempotency key never got the receipt, and pays nothing.

The simulated client stands for a proxy, which reads a response that never reaches the caller behind it.
"""

from random import Random

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.wallets.refund_rules import BUDGET_ALLOWANCE, DEPOSIT_TO_BUDGET_RATIO
from nobleflow.protocol.identifiers import get_segment_time, parse_receipt
from nobleflow.protocol.ledger import CloseIdempotencyKey, Settle, WithdrawReservation
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS
from nobleflow.streams.records import End
from nobleflow.streams.segments.table import Segment
from tests.integration.ledger.support import build_reserve
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import WALLET_BALANCE, WALLET_ID, SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.cluster.responses import NativeResponse

TRANSPORT_FIELDS = {"idempotency_key": "key", "numbers_attempts": True}


def create_cluster(seed=0, tokens_per_second=20):
    cluster = SimulatedCluster(seed=seed).start()
    cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=tokens_per_second)
    cluster.advance_time(1.5)
    return cluster


def start_call(cluster, **fields):
    proxy = cluster.open_stream(
        router=cluster.routers[0], **{"api": "chat", "answer_length": 190, **TRANSPORT_FIELDS, **fields}
    )
    cluster.run_until(lambda: proxy.token_times or proxy.is_finished, step_seconds=0.005)
    return proxy


def report_close(cluster, proxy, *, ends_call=True):
    """Repeat the report after a 503, as our clients do."""
    for _ in range(10):
        response = proxy.report_close(ends_call=ends_call, router=cluster.routers[2])
        cluster.run_until(lambda response=response: response.status, step_seconds=0.005)
        if response.status != 503:
            break
    assert response.status == 204


def delay_settlements(monkeypatch, cluster, seconds):
    send_operation = LedgerLink.settle

    def delay_operation(link, operation, callback):
        cluster.events.schedule(seconds if type(operation) is Settle else 0, send_operation, link, operation, callback)

    monkeypatch.setattr(LedgerLink, "settle", delay_operation)


def wait_for_bill(cluster, receipt):
    """Return the receipt's charge, and what the wallet has paid."""
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), timeout_seconds=400, step_seconds=0.25)
    charged = cluster.ledger.get_record(receipt).charged
    assert charged == cluster.query_stream(receipt).token_count > 0
    return charged, WALLET_BALANCE - cluster.ledger.state.wallets[WALLET_ID].balance


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
@pytest.mark.parametrize("ends_call", [False, True])
@pytest.mark.parametrize("precedes_close", [False, True])
def test_call_that_is_aborted_before_its_response_pays_nothing(api, ends_call, precedes_close):
    cluster = create_cluster()
    proxy = start_call(cluster, api=api)
    if not precedes_close:
        proxy.disconnect()

    report_close(cluster, proxy, ends_call=ends_call)
    proxy.disconnect()

    assert wait_for_bill(cluster, proxy.receipt)[1] == 0


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
@pytest.mark.parametrize("request_delay_seconds", [-0.004, -0.002, -0.001, 0, 0.001, 0.002, 0.5])
def test_request_that_races_its_final_report_pays_nothing(api, request_delay_seconds):
    """The proxy forwards the request late, and reads the whole answer."""
    cluster = create_cluster()
    proxy = Client(cluster, cluster.build_request(api=api, answer_length=5, **TRANSPORT_FIELDS))
    cluster.events.schedule(0.01 + request_delay_seconds, proxy.connect, cluster.routers[0])
    cluster.advance_time(0.01)

    report_close(cluster, proxy)

    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 3)
    wallet = cluster.ledger.state.wallets[WALLET_ID]
    assert (wallet.balance, wallet.reserved) == (WALLET_BALANCE, 0)
    assert request_delay_seconds < 0.5 or proxy.error.code == "idempotency_conflict"


def test_final_report_is_confirmed_after_the_withdrawal_of_its_reservation():
    cluster = create_cluster()
    proxy = Client(cluster, cluster.build_request(answer_length=5, **TRANSPORT_FIELDS))
    reserve = build_reserve(wallet_id=WALLET_ID, idempotency_key="key")
    close = CloseIdempotencyKey(WALLET_ID, "key", get_segment_time(parse_receipt(reserve.receipt)[0]))
    operations = reserve, close, WithdrawReservation(reserve.receipt, WALLET_ID)
    statuses = [apply_operation(cluster.ledger.state, operation).status for operation in operations]
    assert statuses == ["reserved", "duplicate", "withdrawn"]

    report_close(cluster, proxy)


@pytest.mark.parametrize(("ends_call", "cluster_version"), [(False, 2), (True, 1)])
def test_other_report_leaves_the_key_open(ends_call, cluster_version):
    cluster = create_cluster()
    cluster.cluster_version.value = cluster_version
    proxy = Client(cluster, cluster.build_request(answer_length=5, **TRANSPORT_FIELDS))

    report_close(cluster, proxy, ends_call=ends_call)
    proxy.connect()

    cluster.run_until(lambda: proxy.is_finished)
    assert wait_for_bill(cluster, proxy.receipt) == (5, 5)


def test_close_that_is_reported_with_the_receipt_pays_the_journaled_count():
    cluster = create_cluster()
    caller = start_call(cluster)
    caller.disconnect()

    headers = {"Nobleflow-Closed": "true", "Nobleflow-Attempt": "0"}
    request = caller.request.encode_http("POST", f"/v1/streams/{caller.receipt}/cancel", headers)
    NativeResponse(cluster.routers[2].select_process(), request, handle_update=lambda _: None)

    charged, paid = wait_for_bill(cluster, caller.receipt)
    assert paid == charged < 190


@pytest.mark.parametrize("fails_after_end", [False, True])
def test_refund_survives_a_change_of_leader(monkeypatch, fails_after_end):
    cluster = create_cluster()
    proxy = start_call(cluster)
    proxy.disconnect()
    report_close(cluster, proxy)
    if fails_after_end:
        with monkeypatch.context() as patch:
            delay_settlements(patch, cluster, 1000)
            cluster.advance_time(CANCELLATION_DELAY_SECONDS + 1)
    assert (cluster.query_stream(proxy.receipt).end is not None) == fails_after_end
    assert cluster.ledger.count_open_reservations() == 1

    cluster.routers[0].kill()

    assert wait_for_bill(cluster, proxy.receipt)[1] == 0


@pytest.mark.parametrize("changes_leader", [False, True])
def test_retry_that_revokes_the_report_pays_for_what_it_reads(changes_leader):
    cluster = create_cluster()
    proxy = start_call(cluster)
    proxy.disconnect()
    report_close(cluster, proxy, ends_call=False)

    proxy.connect(cluster.routers[1])
    cluster.advance_time(1)
    proxy.disconnect()
    cluster.advance_time(0.5)
    if changes_leader:
        cluster.routers[0].kill()

    charged, paid = wait_for_bill(cluster, proxy.receipt)
    assert paid == charged


def test_repeat_that_collects_a_complete_answer_after_the_report_pays_for_it(monkeypatch):
    cluster, append_record = create_cluster(), Segment.append_record
    fields = {"api": "chat", "is_streaming": False, "answer_length": 10, "idempotency_key": "key"}
    proxy = cluster.open_stream(router=cluster.routers[0], **fields)
    cluster.advance_time(0.3)
    proxy.disconnect(is_half_open=True)
    cluster.advance_time(1)
    report_close(cluster, proxy, ends_call=False)
    ends = []

    def record_end(segment, record, *arguments):
        ends.extend([record] * (type(record) is End))
        append_record(segment, record, *arguments)

    monkeypatch.setattr(Segment, "append_record", record_end)
    proxy.connect(cluster.routers[0])

    cluster.run_until(lambda: proxy.is_finished)
    assert wait_for_bill(cluster, proxy.receipt) == (10, 10)
    assert [end.is_undelivered for end in ends] == [False]


@pytest.mark.parametrize("answer_length", [30, 190])
def test_report_beside_a_reader_that_has_the_receipt_refunds_nothing(answer_length):
    cluster = create_cluster()
    proxy = start_call(cluster, api="native", answer_length=answer_length)
    reader = Client(cluster, proxy.request, proxy.receipt)
    reader.connect(cluster.routers[1])
    cluster.advance_time(0.5)
    proxy.disconnect()

    report_close(cluster, proxy)

    assert wait_for_bill(cluster, proxy.receipt) == (answer_length, answer_length)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(("ends_call", "expected_payment"), [(True, 0), (False, 5)])
def test_report_after_the_settlement_is_refunded_once_if_no_repeat_can_follow(
    is_streaming, ends_call, expected_payment
):
    cluster = create_cluster()
    proxy = start_call(cluster, answer_length=5, is_streaming=is_streaming)
    assert wait_for_bill(cluster, proxy.receipt) == (5, 5)

    for _ in range(2):
        report_close(cluster, proxy, ends_call=ends_call)

    assert wait_for_bill(cluster, proxy.receipt) == (5, expected_payment)


def test_report_between_end_and_the_settlement_is_not_confirmed_before_its_refund(monkeypatch):
    cluster = create_cluster()
    delay_settlements(monkeypatch, cluster, 3)
    proxy = start_call(cluster, answer_length=5, is_streaming=False)

    response = proxy.report_close(ends_call=True, router=cluster.routers[2])
    cluster.run_until(lambda: response.status)
    report_close(cluster, proxy)

    assert (response.status, wait_for_bill(cluster, proxy.receipt)) == (503, (5, 0))


@pytest.mark.parametrize("answer_length", [5, 190])
def test_background_stream_is_charged_despite_a_report(answer_length):
    cluster = create_cluster()
    proxy = start_call(cluster, api="native", is_background=True, answer_length=answer_length)
    proxy.disconnect()
    cluster.advance_time(1)

    report_close(cluster, proxy)

    assert wait_for_bill(cluster, proxy.receipt) == (answer_length, answer_length)


@pytest.mark.parametrize("reads_to_the_end", [False, True])
def test_false_reports_gain_at_most_the_budget(reads_to_the_end):
    cluster, balance = create_cluster(tokens_per_second=200), 20_000
    cluster.checker.disk_search_interval = 1000
    cluster.ledger.create_wallet("liar", balance)
    budget, charged = BUDGET_ALLOWANCE + balance // DEPOSIT_TO_BUDGET_RATIO, 0

    for index in range(7):
        fields = {"wallet_id": "liar", "idempotency_key": f"key-{index}", "answer_length": 1000, "max_tokens": 1000}
        liar = start_call(cluster, api="native", **fields)
        cluster.run_until(lambda liar=liar: liar.is_finished if reads_to_the_end else len(liar.token_ids) > 900)
        liar.disconnect()
        report_close(cluster, liar)
        charged += wait_for_bill(cluster, liar.receipt)[0]

    assert balance - cluster.ledger.state.wallets["liar"].balance == charged - budget > 0


@pytest.mark.parametrize("seed", range(40))
def test_confirmed_report_is_refunded_whenever_the_leader_fails(seed):
    random, cluster = Random(seed), create_cluster(seed)
    proxy = start_call(cluster, api=random.choice(["native", "chat"]), answer_length=random.choice([2, 4, 190]))
    delays = [0, 0.001, 0.002, 0.004, 0.05, 0.1, 0.2, CANCELLATION_DELAY_SECONDS]
    fault = random.choice([cluster.routers[0].kill, lambda: cluster.isolate_router(cluster.routers[0])])
    cluster.events.schedule(random.choice(delays) + random.choice(delays), fault)
    cluster.advance_time(random.choice(delays))
    proxy.disconnect(is_half_open=random.random() < 0.3)

    report_close(cluster, proxy)

    cluster.advance_time(5)
    cluster.network.blocked_links.clear()
    assert wait_for_bill(cluster, proxy.receipt)[1] == 0
