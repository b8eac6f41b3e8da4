from pathlib import Path

import pytest

from nobleflow.bench.workload import WorkloadError, override_workload, read_workload

WORKLOADS_DIRECTORY = Path(__file__).parents[3] / "workloads"
VALID_TEXT = (WORKLOADS_DIRECTORY / "mixed-faults.toml").read_text()
OVERSIZED_FLOOD = """[[floods]]
name = "flood"
start_s = 0
duration_s = 1
rate_per_s = 1
balance_tokens = 0
prompt_tokens = 131_072
answer_tokens = 1
"""


@pytest.mark.parametrize("path", sorted(WORKLOADS_DIRECTORY.glob("*.toml")), ids=lambda path: path.stem)
def test_every_workload_is_valid_and_documented(path):
    read_workload(path)
    assert f"| `{path.stem}` |" in (WORKLOADS_DIRECTORY / "README.md").read_text()


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_files_saved_on_windows_are_read(tmp_path, encoding):
    path = tmp_path / "workload.toml"
    path.write_text("# café\n" + VALID_TEXT, encoding=encoding, newline="\r\n")
    assert read_workload(path) == read_workload(WORKLOADS_DIRECTORY / "mixed-faults.toml")


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("jitter_ms = 5", "jitter_ms = 5\njiter_ms = 5", r"unknown field `jiter_ms` - at `\$.fleet`"),
        ("factor = 4", "factor = 4\ndisk = 'old'", r"unknown field `disk` - at `\$.faults\[3\]`"),
        ("idle_timeout_s = 5\n", "", "missing required field `idle_timeout_s`"),
        ('"worker_outage"', '"worker_melt"', "worker_melt"),
        ("duration_s = 30", "duration_s = inf", "duration_s"),
        ("duration_s = 30", "duration_s = nan", "duration_s"),
        ("warmup_s = 1", "warmup_s = 30", "warmup_s=30 must be less than duration_s=30"),
        ("share = 0.3,", "share = 0.4,", "sum to 1.1"),
        ("close = 0.2", "close = 0.1", "sum to 0.9"),
        ("notice_s = 1\n", "", "notice_s must be present"),
        ("resume_share = 0.15", "resume_share = 0.95", "must not exceed 1"),
        ("min = 8, max = 900", "min = 8, max = 1000", "less than context_tokens=1000"),
        ("min = 8, max = 900", "min = 901, max = 900", "min=901 must not exceed max=900"),
        ("{ median = 90, sigma = 0.7, min = 1, max = 250 }", "90", "answer_tokens"),
        ("[[0, 2000]]", "[[5, 1], [4, 1]]", "must not decrease"),
        ('worker_class = "laptop"', 'worker_class = "phone"', "worker_class='phone' must be one of"),
        ('name = "wifi"', 'name = "drop"', "name='drop' is already in use"),
        ('name = "wifi"', 'name = "unaffected"', "name='unaffected' is already in use"),
        ("idle_timeout_s = 5", "idle_timeout_s = 5\nhedge_after_s = 0", "hedge_after_s"),
        ("slots = 4,", "slots = 4, standby_slots = -1,", "standby_slots"),
        ('"worker_outage"', '"worker_misbehaviour"\nbehaviour = "sulk"', "sulk"),
        ("idle_timeout_s = 5", "idle_timeout_s = 5\nrouter_choice = 'nearest'", "nearest.*router_choice"),
        ("idle_timeout_s = 5", "idle_timeout_s = 5\npriority_share = 1.5", "priority_share"),
        ("idle_timeout_s = 5", "idle_timeout_s = 5\nconnection_reuse_share = -1", "connection_reuse_share"),
        ("factor = 4", "factor = 4\nworker_share = 0", "worker_share"),
        ('"router_pause"', '"router_pause"\nworker_share = 0.5', "unknown field `worker_share`"),
        ("slots = 4,", "slots = 4, cache_tokens = 9,", "class 'mid': cache_tokens=9 requires the fleet's `cache`"),
        ("[fleet]", OVERSIZED_FLOOD + "[fleet]", "must sum to at most 131072"),
        ("seed = 2101", "seed = ", "line 4"),
        ("seed = 2101", "seed = " + "[" * 5000, "nested too deeply"),
        ("seed = 2101", "#" * (1 << 20), "larger than"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_workload_is_refused_with_its_reason(tmp_path, old, new, expected_message):
    assert old in VALID_TEXT
    path = tmp_path / "workload.toml"
    path.write_text(VALID_TEXT.replace(old, new, 1))
    with pytest.raises(WorkloadError, match=expected_message):
        read_workload(path)


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("[0.41, 0.73]", "[]", "continue_shares"),
        ("[0.41, 0.73]", "[0.41, 1]", "holds for all further turns, and must not exceed 0.99"),
        ("min = 1, max = 3400", "min = 0, max = 3400", "message_tokens starts at 0"),
        ("min = 20, max = 1500", "min = 20, max = 3400", "system_prompt_tokens reaches 3400, and must be less than"),
        ("{ median = 250, sigma = 1.2, min = 8, max = 3400 }", "2000", "a second turn has at least 2002 tokens"),
        ("save_tokens_per_s = 20_000", "save_tokens_per_s = 0", "save_tokens_per_s"),
        ("slots = 2,", "slots = 2, standby_slots = 1,", "standby_slots=1 excludes extra_sequences=2"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_conversations_or_caches_are_refused_with_their_reason(tmp_path, old, new, expected_message):
    path = tmp_path / "workload.toml"
    path.write_text((WORKLOADS_DIRECTORY / "conversations.toml").read_text().replace(old, new, 1))
    with pytest.raises(WorkloadError, match=expected_message):
        read_workload(path)


def test_overrides_are_validated():
    workload = read_workload(WORKLOADS_DIRECTORY / "evening-peak.toml")
    assert override_workload(workload, seed=0, duration_seconds=None, warmup_seconds=None).seed == 0
    with pytest.raises(WorkloadError, match="warmup_s=60 must be less than duration_s=20"):
        override_workload(workload, seed=None, duration_seconds=20, warmup_seconds=None)
