from itertools import pairwise
from random import Random

import pytest

from nobleflow.cli.worker_access import parse_router_urls
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.worker import (
    ROUTER_TIMEOUT_SECONDS,
    Assign,
    Hello,
    JobStatus,
    Move,
    Moved,
    Ping,
    Preparing,
    Refused,
    Rejected,
    Report,
    Welcome,
)
from nobleflow.worker.agent import UNASSIGNED_JOB_TIMEOUT_SECONDS
from nobleflow.worker.link import ATTEMPT_INTERVAL_SECONDS, MAX_BACKOFF_SECONDS, MIN_ATTEMPT_TIMEOUT_SECONDS
from nobleflow.worker.refusals import REFUSAL_TIMEOUT_SECONDS
from nobleflow.worker.routers import RouterDirectory
from nobleflow.worker.status import Connected, Disconnected, StatusObserver
from tests.unit.worker.support import ROUTER_URLS, FakeWorker


@pytest.fixture
def worker():
    """A worker that has been generating job "a" for 2 s."""
    worker = FakeWorker()
    worker.connect().start_job("a", max_tokens=1000)
    worker.time.advance(2)
    return worker


def test_lost_connection_is_replaced_at_once_and_tokens_are_resent_on_request(worker):
    old_router = worker.connections[0]
    old_router.disconnect()
    assert worker.connections[1].url != old_router.url
    worker.time.advance(0.1)
    new_router = worker.connect()
    worker.time.advance(1)
    (hello,) = new_router.list_frames(Hello)
    assert (hello.connection_number, hello.jobs) == (2, [JobStatus("a", 0, 1, 0, 100, False)])
    assert not new_router.list_runs("a")

    new_router.deliver(Assign("a", 1, 0, [], 10))
    assert new_router.list_token_ids("a") == worker.agent.jobs["a"].token_ids[10:]
    assert len(new_router.list_token_ids("a")) > len(old_router.list_token_ids("a")) + 30


def test_move_keeps_the_old_connection_until_welcome_and_ends_it_with_moved(worker):
    old_router = worker.connections[0]
    old_router.deliver(Move("ws://d"))
    new_router = worker.connections[1]
    new_router.open()
    token_count = len(old_router.list_token_ids("a"))
    old_router.prepare("b")
    worker.time.advance(0.15)
    assert new_router.url == "ws://d"
    assert len(old_router.list_token_ids("a")) > token_count
    assert old_router.list_frames(Refused) == [Refused("b", "full")]

    new_router.welcome()
    assert old_router.is_closed
    assert old_router.frames[-1] == Moved()


def test_silent_router_is_kept_if_it_answers_before_another_hello_was_sent(worker):
    router = worker.connections[0]
    router.is_silent = True
    worker.time.advance(ROUTER_TIMEOUT_SECONDS - 0.01)
    assert len(worker.connections) == 1
    worker.time.advance(0.02)
    assert len(worker.connections) == 2
    router.is_silent = False
    worker.time.advance(10)
    assert [connection for connection in worker.connections if not connection.is_closed] == [router]


def test_volunteer_is_told_when_a_silent_connection_works_again():
    events = []
    worker = FakeWorker(observer=StatusObserver(events.append))
    router = worker.connect()
    for router.is_silent in (True, False, True, False):
        worker.time.advance(ROUTER_TIMEOUT_SECONDS + 0.6)
    assert list(map(type, events)) == [Connected, Disconnected, Connected, Disconnected, Connected]
    assert events[-1] == events[0]


def test_worker_leaves_a_working_connection_once_hello_was_sent_elsewhere(worker):
    router = worker.connections[0]
    router.is_silent = True
    worker.time.advance(ROUTER_TIMEOUT_SECONDS + 0.01)
    unanswered = worker.connections[1]
    unanswered.open()
    router.is_silent = False
    worker.time.advance(5)
    assert unanswered.frames[-1] == Moved()
    assert worker.connect().list_frames(Hello)[0].connection_number == 3
    assert router.is_closed


def test_own_suspension_is_not_blamed_on_the_router(worker):
    worker.connections[0].is_silent = True
    worker.time.now += 30
    worker.time.advance(0.1)
    assert len(worker.connections) == 1
    worker.time.advance(0.5)
    assert len(worker.connections) == 2


def test_worker_with_jobs_tries_every_router_within_a_second_then_backs_off(worker):
    worker.connections[0].disconnect()
    worker.time.advance(0.7)
    assert len({connection.url for connection in worker.connections[1:]}) == 3
    worker.time.advance(60)
    attempt_count = len(worker.connections)
    worker.time.advance(60)
    assert len(worker.connections) - attempt_count <= 60 / (0.7 * MAX_BACKOFF_SECONDS) + 1


@pytest.mark.parametrize("costs_handshake", [False, True])
def test_worker_with_jobs_backs_off_later_from_refusals_than_from_failed_handshakes(worker, costs_handshake):
    for _ in range(800):
        if not (connection := worker.connections[-1]).is_closed:
            if costs_handshake:
                connection.listener.handle_tcp_connected()
            connection.disconnect()
        worker.time.advance(0.01)
    longest_gap = max(later.dialed_at - earlier.dialed_at for earlier, later in pairwise(worker.connections[1:]))
    assert longest_gap > 1 if costs_handshake else longest_gap <= 1.3 * ATTEMPT_INTERVAL_SECONDS


def test_hello_gets_a_full_timeout_after_a_slow_upgrade(worker):
    worker.connections[0].disconnect()
    busy_router = worker.connections[1]
    for advance_handshake in (busy_router.open, busy_router.welcome):
        worker.time.advance(0.9 * MIN_ATTEMPT_TIMEOUT_SECONDS)
        assert not busy_router.is_closed
        advance_handshake()
    assert worker.agent.is_connected


def test_no_dial_overlaps_an_established_tcp_connection_until_it_times_out(worker):
    worker.connections[0].disconnect()
    busy_router = worker.connections[1]
    busy_router.listener.handle_tcp_connected()
    worker.time.advance(MIN_ATTEMPT_TIMEOUT_SECONDS - 0.01)
    assert worker.connections[1:] == [busy_router]
    worker.time.advance(0.02)
    assert busy_router.is_closed
    assert worker.connections[2].url != busy_router.url


def test_worker_holds_one_connection_while_every_router_is_busy(worker):
    worker.connections[0].disconnect()
    for _ in range(2000):
        live_connections = [connection for connection in worker.connections if not connection.is_closed]
        assert len(live_connections) <= 1
        for connection in live_connections:
            connection.listener.handle_tcp_connected()
        worker.time.advance(0.01)
    assert len({connection.url for connection in worker.connections[-4:]}) > 1
    assert worker.connections[-1].dialed_at > worker.time.now - 10


def test_router_that_closes_every_connection_is_not_dialed_in_a_loop():
    worker = FakeWorker()
    for _ in range(600):
        if not worker.connections[-1].is_closed:
            worker.connect().disconnect()
        worker.time.advance(0.01)
    assert len(worker.connections) < 10


def test_handshake_longer_than_the_first_timeout_succeeds_later(worker):
    worker.connections[0].disconnect()
    for _ in range(200):
        worker.time.advance(0.1)
        for connection in worker.connections:
            if not connection.is_closed and worker.time.now - connection.dialed_at > 3:
                connection.welcome()
                assert worker.agent.is_connected
                return
    pytest.fail("no attempt lasted 3 s")


def test_only_unassigned_jobs_expire_without_a_connection(worker):
    worker.connections[0].prepare("standby")
    worker.connections[0].disconnect()
    worker.time.advance(600)
    assert list(worker.agent.jobs) == ["a"]
    assert len(worker.agent.jobs["a"].token_ids) == 1000


@pytest.mark.parametrize(
    ("router_url", "uses_discovery", "expected_urls"),
    [
        ("ws://a", True, {"ws://a", "ws://b", "wss://c"}),
        ("wss://a", True, {"wss://a", "wss://c"}),
        ("ws://a", False, {"ws://a"}),
    ],
)
def test_advertised_urls_never_downgrade_tls_and_can_be_ignored(router_url, uses_discovery, expected_urls):
    worker = FakeWorker(router_urls=[router_url], uses_discovery=uses_discovery)
    worker.connect(router_urls=["ws://b", "wss://c", "file:///d"]).deliver(Move("ws://b"))
    worker.time.advance(60)
    assert {connection.url for connection in worker.connections} == expected_urls


def refuse_attempts(worker, urls, seconds):
    """Refuse every connection to one of `urls` permanently, and leave the others unanswered."""
    for _ in range(int(seconds / 0.05)):
        while refused := [item for item in worker.connections if item.url in urls and not item.is_closed]:
            refused[0].deliver(Rejected("revoked", is_permanent=True))
        worker.time.advance(0.05)


@pytest.mark.parametrize("was_connected", [False, True])
def test_permanent_rejection_by_every_router_closes_the_agent(worker, was_connected):
    if was_connected:
        worker.connect()
    refuse_attempts(worker, ROUTER_URLS, 0.05)
    assert worker.rejections == ["revoked"]
    worker.time.advance(60)
    assert all(connection.is_closed for connection in worker.connections)
    assert not worker.time.timers


@pytest.mark.parametrize("keeps_connection", [False, True])
def test_permanent_rejection_by_other_routers_keeps_the_worker_and_its_jobs(worker, keeps_connection):
    router = worker.connect()
    router.start_job("a", max_tokens=50_000)
    router.deliver(Move(None)) if keeps_connection else router.disconnect()

    refuse_attempts(worker, set(ROUTER_URLS) - {router.url}, 60)

    assert not worker.rejections and "a" in worker.agent.jobs


def test_unreachable_router_delays_the_exit_of_a_refused_worker_only_until_the_timeout(worker):
    worker.connect().disconnect()
    refuse_attempts(worker, ROUTER_URLS[1:], REFUSAL_TIMEOUT_SECONDS + 60)
    assert worker.rejections == ["revoked"]


def test_agent_after_a_pause_waits_for_an_unreachable_router():
    directory = RouterDirectory(ROUTER_URLS, uses_discovery=True, random=Random(1))
    FakeWorker(directory=directory).connect()
    worker = FakeWorker(directory=directory)
    refuse_attempts(worker, ROUTER_URLS[1:], 60)
    assert not worker.rejections


@pytest.mark.parametrize("seed", range(100))
def test_worker_settles_on_the_connection_with_the_highest_number(seed):
    random = Random(seed)
    worker = FakeWorker(seed=seed)
    worker.connect().start_job("a", max_tokens=5000)
    welcomed = {worker.connections[0]}

    def advance_handshake(connection):
        if not connection.is_open:
            connection.open()
        elif connection not in welcomed and connection.list_frames(Hello):
            welcomed.add(connection.welcome())

    def list_live_connections():
        return [connection for connection in worker.connections if not connection.is_closed]

    for _ in range(60):
        worker.time.advance(random.expovariate(3))
        for connection in list_live_connections():
            action = random.choice(["handshake", "handshake", "disconnect", "silence", "frame", "none", "none"])
            if connection.is_closed:
                continue
            if action == "handshake":
                advance_handshake(connection)
            elif action == "disconnect":
                connection.disconnect()
            elif action == "silence":
                connection.is_silent = not connection.is_silent
            elif action == "frame" and connection in welcomed:
                connection.deliver(random.choice([Move(None), Ping(1, 0, 1), Rejected("busy", False)]))
    for _ in range(200):
        worker.time.advance(0.05)
        for connection in list_live_connections():
            connection.is_silent = False
            if not connection.is_closed:
                advance_handshake(connection)

    (connection,) = list_live_connections()
    numbers = [hello.connection_number for other in worker.connections for hello in other.list_frames(Hello)]
    assert len(set(numbers)) == len(numbers)
    assert connection.list_frames(Hello)[0].connection_number == max(numbers)


def test_plaintext_outside_loopback_needs_the_explicit_flag():
    with pytest.raises(ConfigError, match="--allow-plaintext"):
        parse_router_urls(["ws://127.0.0.1:1,ws://router.invalid:1"], allow_plaintext=False)
    assert parse_router_urls(["ws://router.invalid:1"], allow_plaintext=True) == ["ws://router.invalid:1"]


def test_router_that_advertises_only_itself_does_not_strand_the_worker():
    worker = FakeWorker(router_urls=["ws://a"])
    router = worker.connect()
    router.start_job("a")
    router.deliver(Welcome("worker-1", "a", ["ws://a", "ws://b"]))
    router.deliver(Welcome("worker-1", "a", ["ws://a"]))
    worker.time.advance(2)
    assert len(router.list_token_ids("a")) == 50
    router.disconnect()
    assert worker.connections[-1].url == "ws://b"


@pytest.mark.parametrize("reads_preparing", [False, True])
def test_frame_that_arrives_slowly_keeps_the_connection(reads_preparing):
    worker = FakeWorker()
    [connection] = worker.connections
    connection.open()
    connection.deliver(Welcome("worker-1", "a", [], None, reads_preparing))
    connection.deliver(Ping(1, 0.0, 1.0))
    for _ in range(30):
        connection.listener.handle_partial_data()
        worker.time.advance(0.15)

    assert worker.connections == [connection]
    assert len(connection.list_frames(Report)) >= 44
    assert len(connection.list_frames(Preparing)) == 30 * reads_preparing


def test_job_without_an_epoch_does_not_expire_while_a_hello_lists_it(worker):
    router = worker.connect()
    router.prepare("a")
    router.disconnect()
    worker.time.advance(UNASSIGNED_JOB_TIMEOUT_SECONDS - 0.1)
    attempt = worker.connections[-1]
    attempt.open()
    worker.time.advance(0.3)
    attempt.welcome()

    assert "a" in worker.agent.jobs
