"""The schedule of conversations, the routers of their turns, and the prompts that a load process builds."""

import heapq
from array import array
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from nobleflow.bench.load import chat_api, native_api
from nobleflow.bench.load.turns import TurnSequencer
from nobleflow.bench.schedule import REQUEST_DTYPE, RequestPlan, build_schedule, divide_requests
from nobleflow.bench.wallet_hashing import predict_end_times
from nobleflow.bench.workload import read_workload

WORKLOADS_DIRECTORY = Path(__file__).parents[3] / "workloads"
SCALE = 0.02


def read_named_workload(name="conversations"):
    return read_workload(WORKLOADS_DIRECTORY / f"{name}.toml")


@cache
def build_requests(name="conversations", router_count=4, router_choice="wallet_hash"):
    workload = read_named_workload(name)
    workload = replace(workload, clients=replace(workload.clients, router_choice=router_choice), faults=[])
    router_ids = [f"router-{index}" for index in range(router_count)]
    return build_schedule(workload, scale=SCALE, router_ids=router_ids, ledger_ids=[], id_prefix="test").requests


def pair_turns(requests):
    """Return each turn that has a successor in the schedule, and those successors."""
    turns = requests[requests["conversation_index"].argsort(kind="stable")]
    has_successor = turns["conversation_index"][1:] == turns["conversation_index"][:-1]
    assert np.array_equal(turns["has_next_turn"], [*has_successor, False])
    return turns[:-1][has_successor], turns[1:][has_successor]


def get_router_indexes(requests, router_count=4):
    return (requests["position"] * router_count).astype(int)


@pytest.mark.parametrize(
    ("name", "expected_prompt_lengths", "expected_history_share", "expected_answer_length"),
    [("conversations", (1230, 990, 3080), 0.67, 606), ("long-conversations", (2410, 1430, 8260), 0.65, 619)],
)
def test_turns_have_the_documented_distributions(
    name, expected_prompt_lengths, expected_history_share, expected_answer_length
):
    requests = build_requests(name)
    prompt_lengths, is_later = requests["prompt_token_count"], requests["turn_index"] > 0
    earlier, later = pair_turns(requests)
    message_length = (
        later["prompt_token_count"] - earlier["prompt_token_count"] - earlier["answer_token_count"]
    ).mean()
    history_share = (prompt_lengths[is_later] - message_length).sum() / prompt_lengths.sum()

    assert len(requests) == pytest.approx(4000 * SCALE * 960, rel=0.02)
    assert (is_later[:10_000].mean(), is_later[-10_000:].mean()) == pytest.approx((0.48, 0.48), abs=0.02)
    lengths = prompt_lengths.mean(), *np.percentile(prompt_lengths, [50, 95])
    assert lengths == pytest.approx(expected_prompt_lengths, rel=0.03)
    assert history_share == pytest.approx(expected_history_share, abs=0.02)
    assert requests["answer_token_count"].mean() == pytest.approx(expected_answer_length, rel=0.02)


def test_later_turn_extends_its_predecessor_in_the_same_wallet():
    requests = build_requests()
    earlier, later = pair_turns(requests)
    assert np.array_equal(later["turn_index"], earlier["turn_index"] + 1)
    assert np.array_equal(later["wallet_index"], earlier["wallet_index"])
    assert (later["arrival_time"] - earlier["arrival_time"]).min() == pytest.approx(10)
    assert (later["prompt_token_count"] > earlier["prompt_token_count"] + earlier["answer_token_count"]).all()
    assert (requests["system_token_count"] < requests["prompt_token_count"]).all()
    assert requests["prompt_token_count"].max() == 3400
    assert np.array_equal(requests["max_tokens"], np.minimum(2000, 4000 - requests["prompt_token_count"]))
    system_prompts = np.unique(requests[["wallet_index", "system_token_count"]])
    assert len(system_prompts) == len(np.unique(requests["wallet_index"]))
    assert (system_prompts["system_token_count"] > 0).mean() == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize("router_choice", ["random", "wallet_hash"])
def test_each_conversation_has_one_load_process(router_choice):
    requests = build_requests(router_choice=router_choice)
    parts = [part for index in range(4) for part in divide_requests(requests, (index / 4, (index + 1) / 4), 3)]
    assert np.array_equal(np.sort(np.concatenate(parts)["index"]), np.arange(len(requests)))
    assert sum(len(set(part["conversation_index"])) for part in parts) == len(set(requests["conversation_index"]))
    assert list(map(len, parts)) == pytest.approx([len(requests) / 12] * 12, rel=0.1)


def test_router_choice_changes_only_the_routers():
    hashed, random = build_requests(), build_requests(router_choice="random")
    names = [name for name in REQUEST_DTYPE.names if name != "position"]
    assert np.array_equal(hashed[names], random[names])
    hashed_share, random_share = (
        np.equal(*map(get_router_indexes, pair_turns(requests))).mean() for requests in (hashed, random)
    )
    assert (hashed_share > 0.85, random_share) == (True, pytest.approx(0.25, abs=0.02))


def test_wallet_hash_skips_a_router_above_the_load_bound():
    requests = build_requests()[:20_000]
    end_times = predict_end_times(read_named_workload().fleet, requests)
    open_streams, open_counts, routers_of_top_wallet = [], [0] * 4, []
    for row, end_time, router_index in zip(requests, end_times, get_router_indexes(requests), strict=True):
        while open_streams and open_streams[0][0] <= row["arrival_time"]:
            open_counts[heapq.heappop(open_streams)[1]] -= 1
        assert open_counts[router_index] <= 1.05 * sum(open_counts) / 4
        open_counts[router_index] += 1
        heapq.heappush(open_streams, (end_time, router_index))
        routers_of_top_wallet += [router_index] * (row["wallet_index"] == 0).item()
    assert len(set(routers_of_top_wallet)) > 1


def test_added_router_moves_few_wallets_between_the_others():
    before, after = get_router_indexes(build_requests()), get_router_indexes(build_requests(router_count=5), 5)
    assert (before == after)[after < 4].mean() > 0.85


def build_plan(request_index, prompt_token_count, **fields):
    plan = RequestPlan(*np.zeros(1, REQUEST_DTYPE)[0].item())
    return plan._replace(
        request_index=request_index, prompt_token_count=prompt_token_count, answer_token_count=5, **fields
    )


def tokenize_prompt(api, messages):
    fields, _ = api.draw_prompt(messages)
    if api is chat_api:
        return chat_api.tokenize_prompt(fields["messages"]).tolist()
    return msgspec.json.decode(fields["prompt_token_ids"])


@pytest.fixture
def started():
    return []


@pytest.fixture
def sequencer(started):
    return TurnSequencer(1, 100, lambda plan, messages: started.append((plan, messages)))


@pytest.mark.parametrize("api", [native_api, chat_api])
@pytest.mark.parametrize("delivered_count", [0, 3, 5])
def test_later_prompt_repeats_the_delivered_answer_at_the_scheduled_length(sequencer, started, api, delivered_count):
    answer = [70_001, 70_002, 127_999, 0, 4][:delivered_count]
    first = build_plan(0, 30, system_token_count=10, has_next_turn=True)
    sequencer.start_turn(first)
    sequencer.end_turn(first, array("I", answer).tobytes(), 1)
    sequencer.start_turn(build_plan(1, 42, system_token_count=10))

    first_prompt, second_prompt = (tokenize_prompt(api, messages) for _, messages in started)
    expected_answer = chat_api.retokenize_answer(answer) if api is chat_api else answer
    assert (len(first_prompt), len(second_prompt)) == (30, 42)
    assert second_prompt[: 30 + delivered_count] == first_prompt + expected_answer
    assert [message.role for message in started[1][1]] == ["system", "user", "assistant", "user"]


@pytest.mark.parametrize("api", [native_api, chat_api])
def test_only_the_conversations_of_one_wallet_share_a_system_prompt(sequencer, started, api):
    for index, wallet_index in enumerate([7, 7, 8]):
        sequencer.start_turn(
            build_plan(index, 30, conversation_index=index, wallet_index=wallet_index, system_token_count=10)
        )
    first, sibling, foreign = (np.array(tokenize_prompt(api, messages)) for _, messages in started)
    assert (first == sibling).tolist() == [True] * 10 + [False] * 20
    assert not (first == foreign).any()


def test_turn_waits_for_its_predecessor_until_the_end_of_the_arrivals(sequencer, started):
    for index in range(3):
        sequencer.start_turn(build_plan(index, 10 + 10 * index, arrival_time=index, has_next_turn=index < 2))
    assert len(started) == 1
    sequencer.end_turn(started[0][0], b"", 60)
    sequencer.end_turn(started[1][0], b"", 100)
    assert [plan.arrival_time for plan, _ in started] == [0, 60]
