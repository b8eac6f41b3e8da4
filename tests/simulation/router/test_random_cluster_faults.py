"""Fixed seeds of the random scenario, and defects that those seeds must expose."""

from hashlib import sha256

import pytest

from nobleflow.dataplane.readers import ReaderTable, TokenOutput
from nobleflow.journal.consensus.leadership import Leadership
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.worker import ClaimResult
from nobleflow.scheduling.handoff import job_proxy
from nobleflow.scheduling.messages import PrepareJob
from nobleflow.streams import service
from nobleflow.streams.leader import stream_leader as leader
from tests.simulation.cluster import routers
from tests.simulation.cluster.scenario import run_scenario
from tests.support.seed_sweeps import build_sweep

SEED_COUNTS = {
    "faults": (16, 25),
    "prices": (2, 15),
    "grammars": (2, 12),
    "caches": (2, 10),
    "busy": (1, 1),
    "workers": (2, 12),
    "clients": (2, 20),
    "overload": (1, 4),
    "large": (2, 2),
    "attrition": (2, 5),
    "models": (2, 4),
    "partitions": (2, 6),
}
"""For each kind of scenario, the number of tests and of seeds in each."""


@pytest.mark.parametrize(
    "scenario",
    [
        parameter
        for kind, (test_count, seed_count) in SEED_COUNTS.items()
        for parameter in build_sweep(
            [(kind, range(index * seed_count, (index + 1) * seed_count)) for index in range(test_count)],
            quick_count=1,
            format_id=lambda scenario: f"{scenario[0]}-{scenario[1].start}",
        )
    ],
)
def test_promises_hold_in_random_scenarios(scenario):
    kind, seeds = scenario
    token_count = 0
    for seed in seeds:
        try:
            token_count += run_scenario(kind, seed)["tokens"]
        except Exception as error:
            error.add_note(f"Reproduce: python -m tests.simulation.cluster {kind} {seed}")
            raise
    assert token_count > 0


@pytest.mark.parametrize(("kind", "seed"), [("faults", 7), ("workers", 13)])
def test_a_seed_reproduces_its_run(monkeypatch, kind, seed):
    encode_frame, frames = routers.encode_peer_frame, []

    def record_frame(*arguments):
        frames.append(bytes(frame := encode_frame(*arguments)))
        return frame

    def run_seed():
        frames.clear()
        return run_scenario(kind, seed), len(frames), sha256(b"".join(frames)).digest()

    monkeypatch.setattr(routers, "encode_peer_frame", record_frame)
    assert run_seed() == run_seed()


def commit_without_followers(self):
    if self._log.get_durable_index() >= self.first_index:
        self._replica.commit_index = self._log.get_durable_index()


def pay_last_worker_for_all_tokens(self):
    return (self.assignments[-1].worker_id, self.token_count) if self.assignments else (None, 0)


def reverse_prefix(receipt, worker_id, request, max_tokens, prefix_token_ids, *arguments):
    return PrepareJob(receipt, worker_id, request, max_tokens, prefix_token_ids[::-1], *arguments)


@pytest.mark.parametrize(
    ("target", "name", "defect"),
    [
        (Leadership, "advance_commit", commit_without_followers),
        (StreamSummary, "get_paid_tokens", pay_last_worker_for_all_tokens),
        (job_proxy, "PrepareJob", reverse_prefix),
        (leader.StreamLeader, "_settle_credits", lambda self, now, **_: None),
        (ReaderTable, "send_keepalives", lambda self, is_late: None),
        (TokenOutput, "hide_stop_strings", lambda self, strings: None),
        (
            service,
            "evaluate_claim",
            lambda worker_id, claim, outcome: ClaimResult(claim.receipt, "paid", 1, claim.epoch),
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_simulator_catches_a_defect(monkeypatch, target, name, defect):
    monkeypatch.setattr(target, name, defect)
    with pytest.raises(AssertionError):
        for seed in range(100):
            run_scenario("faults", seed)
