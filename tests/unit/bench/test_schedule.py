from collections import Counter
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from nobleflow.bench.schedule import (
    BEHAVIOURS,
    build_schedule,
    divide_requests,
    draw_node_faults,
    get_position_index,
    get_position_range,
)
from nobleflow.bench.workload import WorkloadError, read_workload
from nobleflow.localcluster.node_factory import build_zone_options

WORKLOADS_DIRECTORY = Path(__file__).parents[3] / "workloads"
ROUTER_IDS = [f"router-{index}" for index in range(8)]
LEDGER_IDS = ["ledger-0", "ledger-1", "ledger-2"]


def build_named_schedule(name, scale=0.05, **changes):
    workload = replace(read_workload(WORKLOADS_DIRECTORY / f"{name}.toml"), **changes)
    return build_schedule(workload, scale=scale, router_ids=ROUTER_IDS, ledger_ids=LEDGER_IDS, id_prefix="test")


def test_seed_determines_the_schedule():
    first, second = build_named_schedule("router-crash"), build_named_schedule("router-crash")
    assert np.array_equal(first.requests, second.requests)
    assert (first.workers, first.node_fault_events) == (second.workers, second.node_fault_events)
    assert build_named_schedule("router-crash", seed=1).workers != first.workers


def test_faults_do_not_change_the_requests():
    with_faults, without_faults = build_named_schedule("game-release"), build_named_schedule("game-release", faults=[])
    assert np.array_equal(with_faults.requests, without_faults.requests)


def test_requests_follow_the_distributions_of_the_workload():
    requests = build_named_schedule("evening-peak").requests
    assert len(requests) == pytest.approx(4000 * 0.05 * 300, rel=0.02)
    assert requests["answer_token_count"].mean() == pytest.approx(600, rel=0.02)
    assert np.median(requests["prompt_token_count"]) == pytest.approx(850, rel=0.02)
    assert np.array_equal(requests["max_tokens"], np.minimum(2000, 4000 - requests["prompt_token_count"]))
    assert (requests["trigger_offset"] < requests["answer_token_count"]).all()
    assert (requests["answer_token_count"] <= requests["max_tokens"]).all()
    shares = dict(zip(BEHAVIOURS, np.bincount(requests["behaviour_index"]) / len(requests), strict=True))
    expected = {"normal": 0.945, "duplicate": 0.005, "resume": 0.02, "abandon": 0.005, "cancel": 0.02, "slow": 0.005}
    assert shares == pytest.approx(expected, rel=0.15)
    request_counts = np.bincount(requests["wallet_index"])
    assert request_counts[0] / request_counts[9] == pytest.approx(10**0.8, rel=0.2)


def test_arrival_rate_is_interpolated():
    counts, _ = np.histogram(build_named_schedule("overload").requests["arrival_time"], [0, 48, 50, 88, 90, 150])
    assert counts / np.array([48, 2, 38, 2, 60]) == pytest.approx([200, 300, 400, 300, 200], rel=0.1)


def test_wallets_and_classes_are_scaled_exactly():
    schedule = build_named_schedule("evening-peak", scale=0.0011)
    assert np.flatnonzero(schedule.wallet_balances != 11_000_000).tolist() == list(range(99, 1100, 100))
    class_counts = Counter(worker.worker_class.name for worker in schedule.workers)
    assert class_counts == {"high": 2, "mid": 3, "entry": 13, "laptop": 12, "apple": 3}


def test_worker_has_one_fault_at_a_time_and_of_its_class():
    workers = build_named_schedule("laptop-wake").workers
    for worker in workers:
        assert all(earlier.end_time < later.start_time for earlier, later in pairwise(worker.fault_events))
        assert all(event.fault.worker_class in (None, worker.worker_class.name) for event in worker.fault_events)
    event_counts = Counter(event.fault.name for worker in workers for event in worker.fault_events)
    assert event_counts == {"churn": 31, "wifi": 375, "sleep": 60, "short-sleep": 20, "group-sleep": 30}


@pytest.mark.parametrize(("worker_class", "expected_worker_count"), [(None, 30), ("apple", 3)])
def test_worker_share_confines_a_fault_to_that_fraction_of_its_class(worker_class, expected_worker_count):
    [wifi] = [
        fault for fault in read_workload(WORKLOADS_DIRECTORY / "evening-peak.toml").faults if fault.name == "wifi"
    ]
    fault = replace(wifi, worker_share=0.02, worker_class=worker_class)
    workers = [worker for worker in build_named_schedule("evening-peak", faults=[fault]).workers if worker.fault_events]
    assert len(workers) == expected_worker_count
    assert all(worker_class in (None, worker.worker_class.name) for worker in workers)
    assert sum(len(worker.fault_events) for worker in workers) == pytest.approx(wifi.count * 0.05, rel=0.1)


def test_priority_and_reuse_mark_their_shares_and_change_no_other_draw():
    clients = read_workload(WORKLOADS_DIRECTORY / "evening-peak.toml").clients
    clients = replace(clients, priority_share=0.1, connection_reuse_share=0.7)
    plain = build_named_schedule("evening-peak").requests
    marked = build_named_schedule("evening-peak", clients=clients).requests
    assert (marked["is_priority"].mean(), marked["reuses_connection"].mean()) == pytest.approx((0.1, 0.7), abs=0.01)
    marked["is_priority"] = marked["reuses_connection"] = False
    assert np.array_equal(marked, plain)


def test_node_faults_take_nodes_in_cyclic_order():
    events = build_named_schedule("router-crash").node_fault_events
    router_ids = [node_id for event in events if event.fault.kind.startswith("router") for node_id in event.node_ids]
    assert len(set(router_ids)) == len(router_ids) == 7
    crashes = [event for event in events if event.fault.name == "ledger-crash"]
    assert [event.start_time for event in crashes] == [370, 395, 420]
    assert sorted(node_id for event in crashes for node_id in event.node_ids) == LEDGER_IDS


def test_excessive_scale_is_refused_before_any_allocation():
    with pytest.raises(WorkloadError, match="the limit is"):
        build_named_schedule("evening-peak", scale=1e9)


def test_floods_add_requests_of_their_own_wallets_and_change_no_other():
    flooded, plain = build_named_schedule("misbehaving-wallets"), build_named_schedule("misbehaving-wallets", floods=[])
    requests = flooded.requests
    assert np.array_equal(requests[requests["flood_number"] == 0], plain.requests)
    assert sorted(requests["index"]) == list(range(len(requests)))
    assert (np.diff(requests["arrival_time"]) >= 0).all()
    empty_wallet_requests = requests[requests["flood_number"] == 1]
    assert len(empty_wallet_requests) == 8000 * 0.05 * 15
    assert set(empty_wallet_requests["wallet_index"]) == {len(plain.wallet_balances)}
    assert flooded.wallet_balances[len(plain.wallet_balances) :].tolist() == [0, 0, 10**10, 10**10, 10**10]


def test_zone_fault_takes_the_routers_and_the_ledger_node_of_its_zone():
    workload = read_workload(Path(__file__).parents[3] / "workloads" / "zone-loss.toml")
    router_ids = [f"router-{index}" for index in range(8)]

    routers, ledger = draw_node_faults(workload, router_ids, ["ledger-0", "ledger-1", "ledger-2"])

    assert (routers.node_ids, ledger.node_ids) == (["router-1", "router-4", "router-7"], ["ledger-1"])
    assert routers.node_ids == [item for item in router_ids if build_zone_options(item, 3) == {"zone": "zone-1"}]
    assert draw_node_faults(workload, router_ids, ["ledger-0"]) == [routers]


def test_load_shares_divide_one_routers_load_between_two_hosts():
    requests = build_named_schedule("evening-peak").requests
    parts = [divide_requests(requests, get_position_range((2, 1, 1, 2), index), 1)[0] for index in range(4)]
    assert sorted(np.concatenate(parts)["index"]) == sorted(requests["index"])
    router_indexes = [{get_position_index(position, 3) for position in part["position"]} for part in parts]
    assert router_indexes == [{0}, {1}, {1}, {2}]
    assert [len(part) / len(requests) for part in parts] == pytest.approx([1 / 3, 1 / 6, 1 / 6, 1 / 3], abs=0.01)
