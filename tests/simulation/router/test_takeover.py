"""A takeover costs the remaining members few messages, and waits for no tick."""

from collections import Counter

import pytest
from msgspec.structs import replace

from nobleflow.cluster.leader_hints import HINTED_ANSWER_SECONDS
from nobleflow.cluster.lease import Takeover
from nobleflow.cluster.reachability import Probe
from nobleflow.dataplane.batches import RUN_BYTES
from nobleflow.journal.messages import VoteRequest
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.router.core import router_core
from nobleflow.scheduling.messages import JobReport, RelayRuns
from nobleflow.streams.messages import Query, ReaderUpdate, Subscribe
from nobleflow.streams.segments import table
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.responses import Response
from tests.simulation.cluster.routers import RouterProcess
from tests.simulation.stored_streams import query_stream

STREAM_COUNT = 4


class Scenario:
    """Six busy routers, and streams of one segment whose workers are on a router that is no member of it."""

    def __init__(self, monkeypatch):
        monkeypatch.setattr(router_core, "compute_batching_share", lambda stream_count: 1.0)
        cluster = self.cluster = SimulatedCluster(router_count=6).start()
        self.leader = cluster.routers[0].processes[0]
        cluster.advance_time(1.5)
        segment, _ = self.leader.core._allocator.allocate_receipt("wallet", self.leader.machine.monotonic())
        segment.count_allocated_receipt(-1)
        member_ids = self.leader.core.journal.find_members(segment.segment_id)
        self.successor, self.follower = (cluster.network.processes[key] for key in member_ids[1:])
        self.outsider = next(item for item in cluster.list_processes() if item.info.process_id not in member_ids)
        cluster.add_worker(router=self.outsider.router, slot_count=STREAM_COUNT + 1, decode_tokens_per_second=40)
        cluster.advance_time(1.5)
        self.clients = [self.open_stream(400) for _ in range(STREAM_COUNT)]
        cluster.run_until(lambda: all(client.token_ids for client in self.clients))
        assert {parse_receipt(client.receipt).segment_id for client in self.clients} == {segment.segment_id}
        self.frames = []
        """Each as its sender, its receiver and its messages."""

        def record_frame(process, process_id, messages, send_messages=RouterProcess.send_messages):
            self.frames.append((process, cluster.network.processes[process_id], messages))
            send_messages(process, process_id, messages)

        monkeypatch.setattr(RouterProcess, "send_messages", record_frame)

    def open_stream(self, token_count, **fields):
        router = self.leader.router
        return self.cluster.open_stream(router=router, answer_length=token_count, max_tokens=token_count, **fields)

    def move_client(self, client):
        client.disconnect()
        client.connect(self.outsider.router)

    def connect_clients(self):
        for client in self.clients:
            client.connect(self.outsider.router)

    def count_receivers(self, message_type):
        return Counter(
            receiver for _, receiver, messages in self.frames for item in messages if type(item) is message_type
        )


@pytest.fixture
def scenario(monkeypatch):
    return Scenario(monkeypatch)


@pytest.fixture
def large_scenario(scenario, monkeypatch):
    """Its streams count as a takeover that takes 1 s. The clients have left, and the successor leads."""
    monkeypatch.setattr(table, "_TAKEOVER_SECONDS_PER_STREAM", 1 / STREAM_COUNT)
    for client in scenario.clients:
        client.disconnect()
    scenario.leader.router.kill()
    scenario.cluster.advance_time(0.15)
    return scenario


def test_link_reset_starts_the_election_without_waiting_for_a_frame_or_a_tick(scenario):
    scenario.successor.handle_link_reset(scenario.leader.info.process_id)

    assert scenario.count_receivers(VoteRequest)[scenario.follower] == 1


def test_first_follower_takes_over_all_streams(scenario):
    scenario.leader.router.kill()
    scenario.cluster.advance_time(0.1)

    assert scenario.successor.core.get_load().stream_count == STREAM_COUNT


@pytest.mark.parametrize(
    ("first_ratio", "second_ratio", "expected_name"),
    [(0.85, 0.6, "follower"), (0.7, 0.65, "successor"), (0.5, 0.1, "successor"), (0.6, 0.85, "successor")],
)
def test_follower_with_far_more_headroom_takes_over(scenario, first_ratio, second_ratio, expected_name):
    scenario.successor._membership.balancer.busy_ratio, scenario.follower._membership.balancer.busy_ratio = (
        first_ratio,
        second_ratio,
    )
    scenario.leader.router.kill()
    scenario.cluster.advance_time(0.1)

    assert getattr(scenario, expected_name).core.get_load().stream_count == STREAM_COUNT


def test_order_of_the_members_decides_against_a_follower_of_an_earlier_release(scenario, monkeypatch):
    def send_messages(process, process_id, messages, send=RouterProcess.send_messages):
        items = [replace(item, busy_ratio=None) if type(item) is VoteRequest else item for item in messages]
        send(process, process_id, items)

    monkeypatch.setattr(RouterProcess, "send_messages", send_messages)
    scenario.successor._membership.balancer.busy_ratio = 0.9
    scenario.leader.router.kill()
    scenario.cluster.advance_time(0.1)

    assert scenario.successor.core.get_load().stream_count == STREAM_COUNT


def test_readers_ask_only_the_announced_leader_and_check_for_a_deletion_in_the_same_frame(scenario):
    for client in scenario.clients:
        client.disconnect()
    scenario.leader.router.kill()
    scenario.cluster.advance_time(0.15)
    scenario.frames.clear()

    for client in scenario.clients:
        client.connect(scenario.outsider.router)
    scenario.cluster.advance_time(0.1)

    assert {client.response.status for client in scenario.clients} == {200}
    assert scenario.count_receivers(Query) == {scenario.successor: STREAM_COUNT}
    assert set(scenario.count_receivers(Subscribe)) == {scenario.successor}
    for _, _, messages in scenario.frames:
        first_requests = [item for item in messages if type(item) is Subscribe and item.is_searching]
        assert [item.receipt for item in first_requests] == [item.receipt for item in messages if type(item) is Query]


@pytest.mark.parametrize(("is_power_loss", "max_seconds"), [(False, HINTED_ANSWER_SECONDS / 2), (True, 0.9)])
def test_reader_finds_the_successor_of_a_hinted_leader(scenario, is_power_loss, max_seconds):
    first, second, *_ = scenario.clients
    scenario.move_client(first)
    scenario.cluster.advance_time(0.05)
    scenario.leader.kill(is_power_loss=is_power_loss)
    scenario.cluster.advance_time(0.005)

    scenario.move_client(second)
    scenario.cluster.advance_time(max_seconds)

    assert second.response.status == 200


def test_hinted_leader_does_not_serve_a_deleted_stream(scenario):
    cluster, deleted = scenario.cluster, scenario.open_stream(5, api="responses")
    cluster.run_until(lambda: deleted.is_finished)
    assert query_stream(cluster, scenario.leader.router, deleted, deletes=True) == "not_found"
    scenario.move_client(scenario.clients[0])
    cluster.advance_time(0.05)
    scenario.frames.clear()

    request = deleted.request.encode_read(deleted.receipt, -1)
    response = Response(scenario.outsider, request, handle_update=lambda _: None)
    cluster.run_until(lambda: response.status)

    assert response.status == 404
    assert set(scenario.count_receivers(Subscribe) + scenario.count_receivers(Query)) == {scenario.leader}


def test_backlogs_of_streams_that_resume_together_reach_the_leader_as_one_batch(scenario):
    for client in scenario.clients:
        client.disconnect()
    scenario.cluster.advance_time(0.5)
    scenario.frames.clear()

    for client in scenario.clients:
        client.connect(scenario.leader.router)
    scenario.cluster.advance_time(0.05)

    batches = [item.batch for _, _, messages in scenario.frames for item in messages if type(item) is RelayRuns]
    [backlog] = [batch for batch in batches if len(batch.token_ids) // 4 > 15]
    assert len(backlog.runs) >= STREAM_COUNT * RUN_BYTES


def test_frames_that_arrive_together_get_one_reply(scenario):
    for _ in range(3):
        scenario.follower.core.receive_messages(scenario.outsider.info.process_id, [Probe(is_reply=False)])
    scenario.cluster.advance_time(0.002)

    reply_counts = [messages.count(Probe(is_reply=True)) for _, _, messages in scenario.frames]
    assert list(filter(None, reply_counts)) == [3]


def test_large_takeover_is_announced_to_every_process(large_scenario):
    survivors = set(large_scenario.cluster.list_processes()) - {large_scenario.leader, large_scenario.successor}

    assert large_scenario.count_receivers(Takeover) == dict.fromkeys(survivors, 1)


def test_readers_of_a_large_takeover_ask_the_ledger_for_deletions(large_scenario):
    token_counts = {client: len(client.token_ids) for client in large_scenario.clients}
    large_scenario.connect_clients()
    large_scenario.cluster.advance_time(0.25)

    assert all(len(client.token_ids) > count for client, count in token_counts.items())
    assert not large_scenario.count_receivers(Query)


def test_readers_of_a_large_takeover_resume_without_the_ledger(large_scenario):
    large_scenario.cluster.ledger.outage_started_at = large_scenario.cluster.events.now
    large_scenario.connect_clients()
    large_scenario.cluster.advance_time(HINTED_ANSWER_SECONDS + 0.2)

    assert {client.response.status for client in large_scenario.clients} == {200}


def test_first_tokens_replace_the_answer_of_a_slow_ledger(large_scenario):
    token_counts = {client: len(client.token_ids) for client in large_scenario.clients}
    large_scenario.cluster.ledger.outage_started_at = large_scenario.cluster.events.now
    large_scenario.connect_clients()
    large_scenario.cluster.advance_time(HINTED_ANSWER_SECONDS / 3)

    assert all(len(client.token_ids) > count for client, count in token_counts.items())
    assert not large_scenario.count_receivers(Query)


def test_tokens_that_were_proposed_before_a_subscription_do_not_confirm_the_leader(scenario):
    cluster, client = scenario.cluster, scenario.clients[0]
    for process in (scenario.successor, scenario.follower):
        process.router.pause()
    cluster.advance_time(0.1)
    scenario.frames.clear()
    scenario.move_client(client)
    cluster.advance_time(0.03)
    token_count = len(client.token_ids)
    assert client.response.status is None

    for process in (scenario.successor, scenario.follower):
        process.router.resume()
    cluster.advance_time(0.1)

    updates = [item for _, _, messages in scenario.frames for item in messages if type(item) is ReaderUpdate]
    assert [update.is_confirmed for update in updates if update.info is None][:1] == [False]
    assert len(client.token_ids) > token_count


def test_resume_that_a_leader_without_a_quorum_refuses_is_not_charged(scenario):
    cluster, client = scenario.cluster, scenario.clients[0]
    client.disconnect()
    cluster.advance_time(1)
    token_count = cluster.query_stream(client.receipt).token_count
    for process in (scenario.successor, scenario.follower):
        process.router.pause()

    request = client.request.encode_read(client.receipt, len(client.token_ids) - 1)
    response = Response(scenario.leader, request, handle_update=lambda _: None)
    cluster.run_until(lambda: response.status)
    for process in (scenario.successor, scenario.follower):
        process.router.resume()
    cluster.advance_time(3)

    assert (response.status, cluster.query_stream(client.receipt).token_count) == (503, token_count)


def test_busy_leader_does_not_serve_a_deleted_stream(scenario):
    cluster, deleted = scenario.cluster, scenario.open_stream(5, api="responses")
    cluster.run_until(lambda: deleted.is_finished)
    assert query_stream(cluster, scenario.leader.router, deleted, deletes=True) == "not_found"
    takeover = Takeover(parse_receipt(deleted.receipt).segment_id, busy_seconds=1.0)
    scenario.outsider.core.receive_messages(scenario.leader.info.process_id, [takeover])
    scenario.frames.clear()

    request = deleted.request.encode_read(deleted.receipt, -1)
    response = Response(scenario.outsider, request, handle_update=lambda _: None)
    cluster.run_until(lambda: response.status)

    assert response.status == 404
    assert not scenario.count_receivers(Query)


def test_search_is_not_repeated_while_it_waits_in_a_busy_leaders_queue(large_scenario):
    large_scenario.successor.router.pause()
    large_scenario.connect_clients()
    large_scenario.cluster.advance_time(HINTED_ANSWER_SECONDS + 0.15)

    assert large_scenario.count_receivers(Subscribe) == {large_scenario.successor: STREAM_COUNT}


def test_job_on_a_new_connection_is_granted_its_lease_with_its_first_commands(scenario):
    scenario.outsider.router.kill()
    scenario.cluster.advance_time(1.5)

    reports = [item for _, receiver, items in scenario.frames if receiver is scenario.leader for item in items]
    assert sum(type(item) is JobReport for item in reports) == STREAM_COUNT


@pytest.mark.parametrize("member_name", ["successor", "follower"])
def test_one_followers_link_reset_is_enough_for_an_early_election(scenario, member_name):
    scenario.leader.kill(is_power_loss=True)
    getattr(scenario, member_name).handle_link_reset(scenario.leader.info.process_id)
    scenario.cluster.advance_time(0.3)

    assert sum(item.core.get_load().stream_count for item in (scenario.successor, scenario.follower)) == STREAM_COUNT


def test_one_followers_link_reset_does_not_depose_a_running_leader(scenario):
    for _ in range(10):
        scenario.successor.handle_link_reset(scenario.leader.info.process_id)
        scenario.cluster.advance_time(0.31)

        assert scenario.leader.core.get_load().stream_count == STREAM_COUNT
