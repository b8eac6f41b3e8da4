"""The read queue and eviction. The CPU clock is replaced, so that each read has a known cost."""

import asyncio
import time
from collections import Counter
from itertools import count
from types import SimpleNamespace

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from nobleflow.connections import batch_budget, causes, read_queue
from nobleflow.connections.batch_budget import MAX_BATCH_SECONDS, STARTUP_BATCH_SECONDS, BatchBudget
from nobleflow.connections.causes import CpuUsageBySender, build_source_name, charge_cause, is_over_share
from nobleflow.connections.read_queue import ReadQueue
from tests.support.waiting import wait_until
from tests.unit.connections.support import MemoryTlsClient, measure_last_waits, serve_echo


class CpuClock:
    seconds = 0.0


@pytest.fixture
def cpu_clock(monkeypatch):
    clock, start_time = CpuClock(), time.monotonic()
    monkeypatch.setattr(time, "thread_time", lambda: clock.seconds)
    table_clock = SimpleNamespace(
        time=time.time, thread_time=time.thread_time, monotonic=lambda: start_time + clock.seconds
    )
    monkeypatch.setattr("nobleflow.connections.table.time", table_clock)
    monkeypatch.setattr(batch_budget, "time", table_clock)
    monkeypatch.setattr(batch_budget, "STARTUP_SECONDS", 0)
    monkeypatch.setattr(read_queue, "MAX_QUEUED_SECONDS", 600)
    return clock


def record_reads(server, cpu_clock, read_seconds):
    def handle_data(protocol, data):
        cpu_clock.seconds += read_seconds
        reads.append(data)

    reads, server.handle_data = [], handle_data
    return reads


async def connect_sockets(server, count, source_host="127.0.0.1"):
    expected_count = len(server.protocols) + count
    sockets = [server.connect_socket(source_host) for _ in range(count)]
    await wait_until(lambda: len(server.protocols) == expected_count)
    return sockets


@pytest.mark.parametrize(
    ("host", "expected_name"),
    [("192.0.2.1", "192.0.2.1"), ("::ffff:192.0.2.1", "192.0.2.1"), ("2001:db8::1:2%eth0", "2001:0db8:0000:0000::/64")],
)
def test_source_is_an_ipv4_address_or_an_ipv6_network(host, expected_name):
    assert build_source_name(host) == f"source {expected_name}"


def test_debt_outlives_the_connections_until_it_is_repaid():
    table = CpuUsageBySender()
    cause = table.acquire_cause("wallet")
    assert charge_cause(cause, 1000.0, now=100.0)
    cause.connection_count -= 1
    table.remove_unused_causes(105.0)
    assert is_over_share(cause, 105.0) and len(table.table) == 1
    table.remove_unused_causes(100.1 + causes.MAX_DEBT_SECONDS / causes.CPU_SHARE)
    assert len(table.table) == 0


@pytest.mark.parametrize(("serves_newest_first", "expected_order"), [(False, "dab"), (True, "dba")])
def test_equal_ranks_are_ordered_by_arrival(serves_newest_first, expected_order):
    queue, cause = ReadQueue(serves_newest_first=serves_newest_first), CpuUsageBySender().acquire_cause("source")
    for item, rank in zip("abcda", (1, 1, 1, 0, 0), strict=True):
        queue.add_item(item, cause, rank, now=0.0)
    queue.remove_item("c")
    assert "".join(queue.take_items()) == expected_order


def test_queue_serves_its_newest_items_first_while_others_expire():
    queue, cause = ReadQueue(serves_newest_first=False), CpuUsageBySender().acquire_cause("source")

    def add_items(items, now):
        queue.take_expired_items(now, has_resumes=True)
        for item in items:
            queue.add_item(item, cause, 0, now)

    for items, now in (("x", 0), ("ab", 3), ("cd", 4.5)):
        add_items(items, now)
    assert "".join(queue.take_items()) == "dcab"
    add_items("ef", 9)
    assert "".join(queue.take_items()) == "ef"


def test_backlog_serves_a_connection_before_its_client_hedges():
    assert max(measure_last_waits()) < DEFAULT_HEDGE_AFTER_SECONDS
    assert min(measure_last_waits(is_flood=True)) > DEFAULT_HEDGE_AFTER_SECONDS


@pytest.mark.parametrize(("wallet_count", "expected_share"), [(900, 3 / 7), (1, 0.28), (0, 0.2)])
async def test_backlog_gets_more_of_a_saturated_cpu_only_for_users(
    cpu_clock, monkeypatch, wallet_count, expected_share
):
    """One wallet counts as a user only for its own tenth of the CPU."""

    def handle_data(protocol, data):
        cpu_clock.seconds += 0.001
        if wallet_count:
            handshakes.append(protocol.connection)

    monkeypatch.setattr("nobleflow.connections.table.CHECK_INTERVAL_SECONDS", 600)
    handshakes, wallet_indexes = [], count()
    async with serve_echo() as server:
        server.handle_data, table = handle_data, server.table
        for client_socket in await connect_sockets(server, 900):
            client_socket.send(b"request")
        while not table.queued_count:
            await asyncio.sleep(0)
        for _ in range(4):
            started_at, queue_seconds = cpu_clock.seconds, table.queue_seconds
            while cpu_clock.seconds < started_at + 0.55:
                cpu_clock.seconds += 0.04
                await asyncio.sleep(0)
                while handshakes:
                    handshakes.pop().set_cause(f"wallet {next(wallet_indexes) % wallet_count}")
            table._check_timer.cancel()
            table._check_timeouts()
        share = (table.queue_seconds - queue_seconds) / (cpu_clock.seconds - started_at)
        assert table.queued_count
    assert share == pytest.approx(expected_share, abs=0.04)


@pytest.mark.parametrize("elapsed_per_cpu_second", [1, 2, 3])
async def test_queue_keeps_its_share_of_a_contended_cpu(cpu_clock, monkeypatch, elapsed_per_cpu_second):
    monkeypatch.setattr(batch_budget.time, "monotonic", lambda: cpu_clock.seconds * elapsed_per_cpu_second)
    monkeypatch.setattr("nobleflow.connections.table.CHECK_INTERVAL_SECONDS", 600)
    async with serve_echo() as server:
        reads = record_reads(server, cpu_clock, 0.0005)
        for client_socket in await connect_sockets(server, 500):
            client_socket.send(b"request")
        read_counts = []
        while len(reads) < 500:
            read_counts.append(len(reads))
            cpu_clock.seconds += 0.02
            await asyncio.sleep(0)
    assert read_counts[-1] - read_counts[-11] == pytest.approx(10 * 0.25 * 0.02 / 0.0005, rel=0.2)


async def test_other_causes_and_light_connections_of_the_same_source_precede_a_flood(cpu_clock):
    async with serve_echo() as server:
        reads = record_reads(server, cpu_clock, 0.004)
        wallet_socket, light_socket, *flooding_sockets = await connect_sockets(server, 102)
        [other_source_socket] = await connect_sockets(server, 1, "127.0.0.2")
        server.protocols[0].connection.set_cause("wallet")
        for round_index in range(2):
            await wait_until(lambda count=100 * round_index: len(reads) == count)
            for flooding_socket in flooding_sockets:
                flooding_socket.send(b"flood")
        light_socket.send(b"light")
        wallet_socket.send(b"other cause")
        other_source_socket.send(b"other cause")
        await wait_until(lambda: len(reads) == 203)
        assert reads[100:103] == [b"other cause", b"other cause", b"light"]
        assert server.table.excess_seconds > 0.5


@pytest.mark.parametrize("is_in_task", [False, True])
@pytest.mark.parametrize(
    ("startup_seconds", "is_delayed", "has_credentials", "other_seconds", "batch_seconds"),
    [
        (600, False, True, 0, STARTUP_BATCH_SECONDS),
        (600, False, False, 0.048, 0.012),
        (600, True, False, 0, 0),
        (0, True, False, 0, 0),
        (0, True, False, 0.048, 0.012),
        (0, True, False, 0.2, MAX_BATCH_SECONDS),
    ],
)
async def test_batch_is_as_long_as_the_other_work_of_a_pass(
    cpu_clock, monkeypatch, is_in_task, startup_seconds, is_delayed, has_credentials, other_seconds, batch_seconds
):
    def do_work(*_):
        cpu_clock.seconds += 0.003
        counts[pass_index] += 1

    async def run_task():
        do_work()

    def start_task(protocol, data):
        tasks.append(asyncio.create_task(protocol.connection.charge_coroutine(run_task())))

    monkeypatch.setattr(batch_budget, "STARTUP_SECONDS", startup_seconds)
    monkeypatch.setattr(batch_budget, "MAX_CREDIT_SECONDS", 0)
    counts, tasks, pass_index = Counter(), [], 0
    async with serve_echo() as server:
        server.table.is_startup_delayed = lambda: is_delayed
        server.handle_data = start_task if is_in_task else do_work
        for client_socket in await connect_sockets(server, 900 if startup_seconds and is_in_task else 300):
            client_socket.send(b"request")
        for index, protocol in enumerate(server.protocols if has_credentials else ()):
            protocol.connection.set_cause(f"wallet{index}")
        while counts.total() < len(server.protocols):
            pass_index += 1
            cpu_clock.seconds += other_seconds
            await asyncio.sleep(0)
    assert list(counts.values())[-2] == pytest.approx(batch_seconds / 0.003, abs=1)


@pytest.mark.parametrize(("has_failing_peer", "expected_share"), [(True, 0.6), (False, 0.2)])
def test_one_burst_exceeds_the_usual_share_only_after_a_peer_has_failed(cpu_clock, has_failing_peer, expected_share):
    def measure_queue_share(queue_seconds):
        started_at, used_seconds = cpu_clock.seconds, 0.0
        while used_seconds < queue_seconds:
            cpu_clock.seconds += 0.02
            batch_seconds = budget.choose_batch_seconds(0.02, batch_budget.time.monotonic(), lambda: False)
            budget.record_queue_work(batch_seconds)
            cpu_clock.seconds += batch_seconds
            used_seconds += batch_seconds
        return used_seconds / (cpu_clock.seconds - started_at)

    budget = BatchBudget(lambda: has_failing_peer)
    for _ in range(2):
        cpu_clock.seconds += 60
        assert measure_queue_share(1.0) == pytest.approx(expected_share)
        measure_queue_share(0.3)
        assert measure_queue_share(5.0) == pytest.approx(0.2, abs=0.005)


@pytest.mark.parametrize(("awaits_election", "expected_seconds"), [(True, 0.001), (False, 0.06)])
def test_burst_starts_only_after_the_election(cpu_clock, awaits_election, expected_seconds):
    budget = BatchBudget(lambda: True, lambda: awaits_election)
    cpu_clock.seconds += 60

    assert budget.choose_batch_seconds(0.1, batch_budget.time.monotonic(), lambda: False) == expected_seconds


async def test_batch_of_one_table_does_not_lengthen_that_of_another(cpu_clock):
    budget = BatchBudget()
    async with serve_echo(budget=budget) as first_server, serve_echo(budget=budget) as second_server:
        reads = record_reads(first_server, cpu_clock, 0.003)
        record_reads(second_server, cpu_clock, 0.1)
        for client_socket in await connect_sockets(first_server, 50) + await connect_sockets(second_server, 50):
            client_socket.send(b"request")
        pass_count = 0
        while len(reads) < 50:
            pass_count += 1
            await asyncio.sleep(0)
    assert pass_count >= 49


async def test_connection_that_is_queued_for_too_long_is_closed(cpu_clock, monkeypatch):
    def handle_data(protocol, data):
        cpu_clock.seconds += 0.1
        protocol.connection.used_seconds = 0.0
        protocol.connection.queue_buffered_input()

    monkeypatch.setattr(read_queue, "MAX_QUEUED_SECONDS", 1.0)
    async with serve_echo() as server:
        server.handle_data = handle_data
        for client_socket in await connect_sockets(server, 2):
            client_socket.send(b"request")
        server.protocols[1].connection.used_seconds = 1.0
        await wait_until(lambda: server.protocols[1].events == [TimeoutError])
        assert "excess" in server.protocols[0].events


async def test_silent_and_departed_clients_get_no_handshake(tmp_path):
    async with serve_echo(tmp_path) as server:
        _, departed_client, waiting_client = (
            MemoryTlsClient(server.connect_socket(), server.client_context) for _ in range(3)
        )
        departed_client.send_hello()
        departed_client.socket.close()
        await waiting_client.run_operation(waiting_client.session.do_handshake)
        await wait_until(lambda: len(server.table) == 2)
        assert [protocol.connection.row.session != 0 for protocol in server.protocols] == [False, False, True]


async def test_burst_beyond_the_limit_evicts_no_connection_before_its_first_read(cpu_clock):
    async with serve_echo(max_connections=100) as server:
        reads = record_reads(server, cpu_clock, 0.003)
        for _ in range(300):
            server.connect_socket().send(b"request")
        await wait_until(lambda: len(reads) == 300)
        assert server.table.drop_counts["evicted"] == 200


async def test_queued_flood_does_not_delay_accepts_while_idle_connections_fill_the_table(cpu_clock):
    async with serve_echo(max_connections=400) as server:
        reads = record_reads(server, cpu_clock, 0.003)
        await connect_sockets(server, 400)
        for _ in range(150):
            server.connect_socket().send(b"flood")
        server.connect_socket("127.0.0.2").send(b"other cause")
        await wait_until(lambda: len(reads) == 151)
        assert reads.index(b"other cause") < 20


async def test_full_table_evicts_the_oldest_unused_connection_of_the_largest_cause():
    async with serve_echo(max_connections=5) as server:
        await connect_sockets(server, 1, "127.0.0.2")
        await connect_sockets(server, 4)
        server.protocols[1].is_in_use = True
        await connect_sockets(server, 2)
        assert [index for index, protocol in enumerate(server.protocols) if protocol.events] == [2, 3]
        for protocol in server.protocols:
            protocol.is_in_use = True
        assert await asyncio.to_thread(server.connect_socket().recv, 1) == b""
        assert +server.table.drop_counts == {"evicted": 2, "refused": 1}


def test_flood_does_not_reverse_the_queue():
    queue, cause = ReadQueue(serves_newest_first=False), CpuUsageBySender().acquire_cause("source")
    queue.add_item("x", cause, 0, now=0.0)
    assert queue.take_expired_items(4.5, is_flood=True) == ["x"]
    for item in "ab":
        queue.add_item(item, cause, 0, now=4.5)
    assert "".join(queue.take_items()) == "ab"
