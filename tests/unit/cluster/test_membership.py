import zlib

import pytest

from nobleflow.cluster.pool_load import PoolLoad
from tests.unit.cluster.gossip_simulation import RETENTION_SECONDS, GossipCluster


def start_converged_cluster(router_count: int, processes_per_router: int = 1) -> GossipCluster:
    cluster = GossipCluster(router_count, processes_per_router)
    cluster.advance_time(4)
    assert cluster.is_converged()
    return cluster


@pytest.mark.parametrize(
    ("router_count", "processes_per_router", "max_staleness_seconds", "max_link_count"),
    [(3, 1, 0.3, 2), (3, 4, 0.5, 4), (16, 4, 0.6, 4), (64, 2, 1.0, 4)],
)
def test_loads_stay_fresh_over_few_links(
    router_count: int, processes_per_router: int, max_staleness_seconds: float, max_link_count: int
) -> None:
    cluster = start_converged_cluster(router_count, processes_per_router)
    for process in cluster.processes.values():
        process.linked_boots.clear()
    for _ in range(10):
        cluster.advance_time(0.13)
        assert max(cluster.list_staleness_seconds()) <= max_staleness_seconds
    assert {len(process.linked_boots) for process in cluster.processes.values()} == {max_link_count}


def test_message_loss_marks_no_live_process_dead() -> None:
    cluster = start_converged_cluster(8, 2)
    cluster.loss_ratio = 0.2
    for _ in range(100):
        cluster.advance_time(0.2)
        assert cluster.is_converged()


def test_failure_of_half_the_routers_leaves_the_rest_connected() -> None:
    cluster = start_converged_cluster(16)
    for index in range(8):
        del cluster.processes[f"r{index}:0"]
    cluster.advance_time(4)
    assert cluster.is_converged()


@pytest.mark.parametrize("clock_skew_seconds", [0, -86_400, 86_400])
def test_new_boot_replaces_the_old_one_whatever_its_clock(clock_skew_seconds: float) -> None:
    cluster = start_converged_cluster(5)
    for skew in (clock_skew_seconds, 0):
        cluster.start_process("r3", clock_skew_seconds=skew)
        cluster.advance_time(2)
        assert cluster.is_converged()


def test_boot_whose_clock_is_behind_joins_although_the_answers_to_its_links_are_lost(monkeypatch) -> None:
    cluster = start_converged_cluster(3)
    with monkeypatch.context() as patch:
        for process in cluster.processes.values():
            patch.setattr(process, "send_membership_message", lambda *_: None)
        cluster.start_process("r2", clock_skew_seconds=-3600)
        cluster.advance_time(3)
    cluster.advance_time(2)
    assert cluster.is_converged()


def test_partition_heals_without_seeds() -> None:
    cluster = start_converged_cluster(8)
    del cluster.processes["r0:0"], cluster.processes["r1:0"]
    cluster.isolated_router_ids = {"r2", "r3", "r4"}
    cluster.advance_time(10)
    assert cluster.processes["r2:0"].list_router_ids(is_alive=True) == {"r3", "r4"}
    cluster.isolated_router_ids = set()
    cluster.advance_time(2)
    assert cluster.is_converged()


def test_link_reset_marks_a_process_dead_until_its_next_heartbeat() -> None:
    cluster = start_converged_cluster(3)
    process = cluster.processes["r0:0"]
    process.membership.handle_link_reset(cluster.processes["r2:0"].info.process_id)
    assert process.list_router_ids(is_alive=False) == {"r2"}
    cluster.advance_time(0.5)
    assert cluster.is_converged()


def test_last_heartbeats_of_a_killed_process_do_not_revive_it_after_the_reset() -> None:
    cluster = start_converged_cluster(16)
    killed, process = cluster.processes.pop("r9:0"), cluster.processes["r0:0"]
    cluster.advance_time(0.02)
    process.membership.handle_link_reset(killed.info.process_id)
    cluster.advance_time(1)
    assert process.list_router_ids(is_alive=False) == {"r9"}


def test_process_whose_frames_arrive_late_waits_longer_for_heartbeats() -> None:
    cluster = start_converged_cluster(3)
    del cluster.processes["r2:0"]
    cluster.processes["r0:0"].membership.congestion.timeout_factor = 2
    cluster.advance_time(3)
    assert [process.list_router_ids(is_alive=False) for process in cluster.processes.values()] == [set(), {"r2"}]
    cluster.advance_time(1)
    assert cluster.is_converged()


def test_third_router_stays_known_while_it_is_down_and_the_others_restart() -> None:
    cluster = start_converged_cluster(3)
    del cluster.processes["r2:0"]
    cluster.advance_time(2 * RETENTION_SECONDS)
    del cluster.saved_members["r1:0"]
    survivors = [cluster.start_process("r0"), cluster.start_process("r1")]
    cluster.advance_time(2 * RETENTION_SECONDS)
    assert cluster.is_converged()
    assert [process.list_router_ids(is_alive=False) for process in survivors] == [{"r2"}, {"r2"}]


def test_removed_router_is_forgotten_everywhere_and_can_return() -> None:
    cluster = start_converged_cluster(5)
    del cluster.processes["r4:0"]
    cluster.advance_time(RETENTION_SECONDS + 2)
    assert not any(process.list_router_ids(is_alive=False) for process in cluster.processes.values())
    assert all(len(cluster.saved_members[address]) == 3 for address in cluster.processes)
    cluster.start_process("r4")
    cluster.advance_time(2)
    assert cluster.is_converged()


def test_router_id_with_a_colliding_hash_is_refused() -> None:
    assert zlib.crc32(b"plumless") == zlib.crc32(b"buckeroo")
    cluster = start_converged_cluster(3)
    cluster.start_process("plumless")
    cluster.advance_time(2)
    new_process = cluster.start_process("buckeroo")
    cluster.advance_time(5)
    assert new_process.refusals == {"router_id='buckeroo' has the same CRC-32 as 'plumless'; choose another id"}
    assert not new_process.membership.list_peers()
    del cluster.processes["buckeroo:0"]
    assert cluster.is_converged()


def test_duplicate_router_id_is_refused_until_the_first_is_dead() -> None:
    cluster = start_converged_cluster(3)
    duplicate = cluster.start_process("r2", host="other")
    cluster.advance_time(5)
    assert duplicate.refusals == {"router_id='r2' is in use by the live router at r2:0"}
    del cluster.processes["r2:0"]
    cluster.advance_time(4)
    assert cluster.is_converged()


def test_silent_failure_is_noticed_within_two_seconds_and_probed_by_few() -> None:
    cluster = start_converged_cluster(64, 2)
    del cluster.processes["r9:0"], cluster.processes["r9:1"]
    cluster.advance_time(2)
    assert cluster.is_converged()
    cluster.introduction_count = 0
    cluster.advance_time(2)
    assert 0 < cluster.introduction_count < len(cluster.processes) / 2


def test_loss_of_a_third_of_the_routers_marks_no_live_process_dead() -> None:
    cluster = start_converged_cluster(96)
    for index in range(2, 96, 3):
        del cluster.processes[f"r{index}:0"]
    live_router_ids = {process.info.router_id for process in cluster.processes.values()}
    for _ in range(60):
        cluster.advance_time(0.05)
        assert not any(
            live_router_ids & process.list_router_ids(is_alive=False) for process in cluster.processes.values()
        )
    assert cluster.is_converged()


def test_only_free_slot_and_the_fleet_totals_reach_every_process() -> None:
    cluster = start_converged_cluster(32)
    owner, *others = cluster.processes.values()
    for process in others:
        process.pools = {"full": PoolLoad(2, 0, 0)}
    owner.pools = {"full": PoolLoad(3, 1, 0), "empty": PoolLoad(0, 0, 0)}
    cluster.advance_time(0.6)
    for membership in (process.membership for process in others):
        peer = membership.get_peer(owner.info.process_id)
        assert peer.load.pools == owner.pools
        assert membership.list_peers_with_slots("full") == membership.list_serving_peers("empty") == [peer]
        assert membership.sum_peer_loads("full") == PoolLoad(63, 1, 0)
        assert not membership.list_peers_with_slots("unknown")
        assert not membership.list_serving_peers("unknown")


def test_largest_secrets_digest_reaches_every_process_exactly() -> None:
    cluster = start_converged_cluster(12)
    owner, *others = cluster.processes.values()
    owner.membership.publish_secrets_digest((1 << 24) - 1)
    cluster.advance_time(0.6)
    assert {process.membership.get_secrets_digest(owner.info.process_id) for process in others} == {(1 << 24) - 1}


def test_announcement_reaches_every_other_process_once() -> None:
    cluster = start_converged_cluster(16, 2)
    sender, *others = cluster.processes.values()
    payloads = {process: [] for process in cluster.processes.values()}
    for process, received in payloads.items():
        process.membership.subscribe_to_topic("topic", received.append)
    sender.membership.announce_to_peers("topic", b"news")
    sender.membership.announce_to_peers("topic of a later release", b"ignored")
    cluster.advance_time(1)
    assert payloads == {sender: [], **{process: [b"news"] for process in others}}


def test_digest_mismatches_spread_a_set_to_every_process_and_then_end() -> None:
    cluster = start_converged_cluster(16, 2)
    digests: dict[int, int] = {}
    mismatches = []

    def watch_digest(process) -> None:
        process_id = process.membership.get_own_record().info.process_id
        digests[process_id] = 0

        def pull_entries(sender_id: int) -> None:
            mismatches.append(sender_id)
            digests[process_id] |= digests[sender_id]

        process.membership.watch_digest(lambda: digests[process_id], pull_entries)

    for process in cluster.processes.values():
        watch_digest(process)
    cluster.advance_time(1)
    assert not mismatches

    digests[min(digests)], digests[max(digests)] = 0b01, 0b10
    cluster.advance_time(1)
    assert set(digests.values()) == {0b11}

    watch_digest(cluster.processes["r2:0"])  # It has lost its copy, and no other process has a new entry.
    cluster.advance_time(1)
    assert set(digests.values()) == {0b11}
    mismatches.clear()
    cluster.advance_time(1)
    assert not mismatches


def test_router_that_moves_to_another_address_joins_although_its_clock_is_behind() -> None:
    cluster = start_converged_cluster(3)
    del cluster.processes["r2:0"]
    cluster.start_process("r2", host="other", clock_skew_seconds=-3600)
    cluster.advance_time(5)
    assert cluster.is_converged()


@pytest.mark.parametrize("direction", [-1, 1], ids=["sources", "targets"])
def test_process_that_loses_its_gossip_links_sees_all_peers_and_is_seen_by_them(direction: int) -> None:
    cluster = start_converged_cluster(7)
    processes = sorted(cluster.processes.values(), key=lambda process: process.info.process_id)
    cluster.cut_links = [{processes[0], processes[direction * distance]} for distance in (1, 2, 4)]
    for _ in range(100):
        cluster.advance_time(0.1)
        assert cluster.is_converged()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_sides_that_have_forgotten_each_other_merge_without_seeds(is_restarted: bool) -> None:
    cluster = start_converged_cluster(8)
    del cluster.processes["r0:0"], cluster.processes["r1:0"]
    cluster.isolated_router_ids = {"r2", "r3", "r4"}
    cluster.advance_time(RETENTION_SECONDS + 5)
    assert len(cluster.processes["r2:0"].membership.list_peers()) == 2
    for index in range(2, 8) if is_restarted else ():
        cluster.start_process(f"r{index}")
    cluster.isolated_router_ids = set()
    cluster.advance_time(10)
    assert cluster.is_converged()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replacement_gets_its_id_back_from_the_boot_that_it_superseded(is_restarted: bool) -> None:
    cluster = start_converged_cluster(3)
    *peers, superseded = cluster.processes.values()
    cluster.cut_links = [{superseded, peer} for peer in peers]
    cluster.advance_time(4)
    replacement = cluster.start_process("r2", host="other")
    cluster.advance_time(4)
    cluster.cut_links = [{replacement, peer} for peer in peers]
    cluster.advance_time(4)
    cluster.cut_links = []
    if is_restarted:
        replacement = cluster.start_process("r2", host="other")
    cluster.advance_time(4)

    for peer in peers:
        member = peer.membership.get_peer(replacement.info.process_id)
        assert member is not None and member.info == replacement.info and member.is_alive
