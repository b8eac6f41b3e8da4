"""The auditor against a real ledger service, with routers that serve prepared streams."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nobleflow.auditor import auditor as auditor_module
from nobleflow.auditor import reversal
from nobleflow.auditor.simulated_scorer import SimulatedScorer
from nobleflow.ledger.audits.rules import CLEARING_PASS_COUNT, MAX_PENDING_ANSWERS, MAX_PENDING_REFUSALS
from nobleflow.ledger.audits.withheld_pay import IDLE_RELEASE_SECONDS
from nobleflow.ledger.client import LedgerError, LedgerUnavailableError
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.audits import (
    MAX_SAMPLE_AGE_SECONDS,
    PROBATION_PASS_COUNT,
    ModelAudit,
)
from nobleflow.router.admin import audit_routes
from nobleflow.router.admin.audit_routes import MAX_SAMPLE_WAIT_SECONDS, read_backlog
from tests.integration.ledger.audit_fleet import BALANCE, MODEL, TOKEN_COUNT

pytestmark = pytest.mark.parametrize("database", ["sqlite-log"], indirect=True)


async def test_new_worker_is_always_sampled_and_a_trusted_one_only_if_drawn(fleet):
    streams = await fleet.answer("ann", PROBATION_PASS_COUNT + 1)
    assert [is_sampled for _, is_sampled in streams] == [True] * PROBATION_PASS_COUNT + [False]

    await fleet.run_audits()

    assert (await fleet.get_account("ann")).audit_state == "trusted"
    assert not (await fleet.answer("ann"))[0][1]
    assert (await fleet.answer("ann", is_drawn=True))[0][1]


async def test_repeated_settlement_gets_the_same_answer_and_changes_nothing(fleet):
    await fleet.answer("ann")

    assert (await fleet.ledger.execute(fleet.settlement)).is_sampled
    assert len((await fleet.get_audit("ann")).samples) == 1
    assert (await fleet.get_account("ann")).withheld == TOKEN_COUNT


async def test_backlog_is_bounded_without_an_auditor_and_lists_new_workers_first(fleet):
    await fleet.pass_audits("ann", PROBATION_PASS_COUNT)
    await fleet.answer("ann", MAX_PENDING_ANSWERS + 3, is_drawn=True)
    for _ in range(MAX_PENDING_REFUSALS + 3):
        await fleet.settle_stream(("new", 0, False), is_refusal=True)

    page = await fleet.ledger.execute(protocol.ListDueAudits([MODEL.name]))

    counts = [(audit.worker_id, len(audit.samples)) for audit in page.audits]
    assert counts == [("new", MAX_PENDING_REFUSALS), ("ann", MAX_PENDING_ANSWERS)]
    assert page.backlog.sample_count == MAX_PENDING_ANSWERS + MAX_PENDING_REFUSALS
    assert page.backlog.oldest_sample_seconds >= MAX_PENDING_ANSWERS
    shards = [await fleet.ledger.execute(protocol.ListDueAudits([MODEL.name], 10, index, 4)) for index in range(4)]
    assert sorted(audit.worker_id for shard in shards for audit in shard.audits) == ["ann", "new"]


async def test_payout_lags_by_five_passes_and_an_idle_week_releases_the_rest(fleet):
    await fleet.pass_audits("ann", 8)
    assert (await fleet.get_account("ann")).withheld == 5 * TOKEN_COUNT
    with pytest.raises(LedgerError, match="awaits audits"):
        await fleet.ledger.execute(protocol.WithdrawEarnings("payout", "ann", "first", 3 * TOKEN_COUNT + 1))
    await fleet.ledger.execute(protocol.WithdrawEarnings("payout", "ann", "second", 3 * TOKEN_COUNT))

    fleet.advance_time(IDLE_RELEASE_SECONDS)
    assert (await fleet.get_account("ann")).withheld == 5 * TOKEN_COUNT, "a wrong date must release nothing"
    await fleet.advance_running_time(IDLE_RELEASE_SECONDS)

    assert (await fleet.get_account("ann")).withheld == 0
    await fleet.answer("ann")
    assert (await fleet.get_account("ann")).withheld == TOKEN_COUNT


@pytest.mark.parametrize("date_step_seconds", [3600, -3600])
async def test_one_failure_suspends_for_a_time_and_costs_nothing_once_passes_clear_it(fleet, date_step_seconds):
    streams = await fleet.answer("ann", is_lie=True)
    await fleet.run_audits()
    await fleet.run_audits()
    assert (await fleet.get_account("ann")).audit_state == "suspended"

    fleet.advance_time(date_step_seconds)
    await fleet.advance_running_time(0 if date_step_seconds > 0 else IDLE_RELEASE_SECONDS)
    await fleet.run_audits()

    revocations = await fleet.ledger.execute(protocol.ListRevocations())
    ((_, suspension_number),), ((_, reinstatement_number),) = revocations.suspensions, revocations.reinstatements
    assert int(suspension_number) < int(reinstatement_number)
    await fleet.pass_audits("ann", CLEARING_PASS_COUNT - 1)
    account = await fleet.get_account("ann")
    assert account.withheld == account.earnings
    await fleet.pass_audits("ann", 6)
    account = await fleet.get_account("ann")
    assert (account.audit_state, account.withheld, account.clawed_back) == ("trusted", 5 * TOKEN_COUNT, 0)
    assert await fleet.list_refunds(streams) == [0]


async def test_each_epoch_counts_against_its_own_worker_and_short_ones_are_pooled(fleet):
    streams = [await fleet.settle_stream(("liar", 6, True), ("ann", 4, False)) for _ in range(3)]
    await fleet.run_audits()

    honest_audit, account = await fleet.get_audit("ann"), await fleet.get_account("ann")
    assert (honest_audit.pass_count, honest_audit.suspension_count, account.balance) == (1, 0, 12)
    assert (await fleet.get_audit("liar")).state == "convicted"
    assert await fleet.list_refunds(streams) == [TOKEN_COUNT] * 3


class CrashingLedger:
    """Fails from the call with `crash_index` on. That call takes effect, and its answer is lost."""

    def __init__(self, ledger, crash_index):
        self._ledger, self._remaining_count = ledger, crash_index
        self.get_receipts, self.get_receipt_time = ledger.get_receipts, ledger.get_receipt_time

    async def execute(self, operation, timeout_seconds):
        remaining_count = self._remaining_count = self._remaining_count - 1
        result = await self._ledger.execute(operation) if remaining_count >= -1 else None
        if remaining_count < 0:
            raise LedgerUnavailableError("crashed")
        return result


async def test_conviction_reverses_the_streams_since_the_last_pass_once_despite_a_crash_at_every_call(
    fleet, monkeypatch
):
    monkeypatch.setattr(reversal, "PAGE_SIZE", 2)
    await fleet.pass_audits("liar", PROBATION_PASS_COUNT)
    lies = await fleet.answer("liar", 3, is_lie=True) + await fleet.answer("liar", 2, is_lie=True, is_drawn=True)

    for crash_index in itertools.count():
        try:
            await fleet.run_audits(CrashingLedger(fleet.ledger, crash_index))
            break
        except LedgerUnavailableError:
            pass
    lies += await fleet.answer("liar", is_lie=True)  # Its router was down at the conviction.
    await fleet.run_audits()

    assert crash_index > 10
    assert await fleet.list_refunds(lies) == [TOKEN_COUNT] * 6
    account = await fleet.get_account("liar")
    assert (account.audit_state, account.clawed_back, account.withheld) == ("convicted", 60, 50)
    assert (await fleet.ledger.get_wallets(["bob"]))[0].balance == BALANCE - PROBATION_PASS_COUNT * TOKEN_COUNT
    fleet.advance_time(IDLE_RELEASE_SECONDS)
    await fleet.advance_running_time(IDLE_RELEASE_SECONDS)
    await fleet.run_audits()
    assert await fleet.get_account("liar") == account


@pytest.mark.parametrize("is_pass_pending", [False, True])
async def test_conviction_follows_the_order_of_settlements_and_not_the_dates(fleet, is_pass_pending):
    """The lies have earlier times than the last pass, as long streams do, and all streams after a step of the date."""
    await fleet.pass_audits("liar", PROBATION_PASS_COUNT)
    honest_streams = await fleet.answer("liar") + await fleet.answer("liar", is_drawn=True)
    if not is_pass_pending:
        await fleet.run_audits()
    fleet.advance_time(-5000)
    lies = await fleet.answer("liar", 2, is_lie=True)
    fleet.advance_time(2500)
    lies += await fleet.answer("liar", 2, is_lie=True, is_drawn=True)

    await fleet.run_audits()

    assert await fleet.list_refunds(honest_streams + lies) == [0] * 2 + [TOKEN_COUNT] * 4
    assert (await fleet.get_account("liar")).clawed_back == 4 * TOKEN_COUNT


async def test_uncalibrated_model_only_reports(fleet, caplog):
    fleet.model = replace(MODEL, audit=ModelAudit())
    streams = await fleet.answer("liar", 3, is_lie=True)

    await fleet.run_audits()

    assert [record.message for record in caplog.records].count("audit failed") == 3
    account, audit = await fleet.get_account("liar"), await fleet.get_audit("liar")
    assert (account.balance, account.withheld, audit.suspension_count, audit.samples) == (30, 0, 0, [])
    assert await fleet.list_refunds(streams) == [0] * 3


async def test_reported_failures_release_no_pay_of_a_calibrated_model(fleet):
    await fleet.pass_audits("liar", 1)
    fleet.model = replace(MODEL, audit=ModelAudit())
    await fleet.answer("liar", PROBATION_PASS_COUNT, is_lie=True)

    await fleet.run_audits()

    account = await fleet.get_account("liar")
    assert (account.audit_state, account.withheld) == ("probation", TOKEN_COUNT)


async def test_worker_that_failed_during_the_calibration_is_audited_once_the_model_has_limits(fleet):
    fleet.model = replace(MODEL, audit=ModelAudit())
    await fleet.answer("liar", PROBATION_PASS_COUNT, is_lie=True)
    await fleet.run_audits()
    assert not (await fleet.answer("liar", is_lie=True))[0][1], "an uncalibrated model must not be sampled for ever"

    fleet.model = MODEL
    await fleet.answer("liar", is_lie=True)
    await fleet.run_audits()

    assert (await fleet.get_account("liar")).audit_state == "suspended"


async def test_step_of_the_date_does_not_end_a_suspension(fleet):
    fleet.model = replace(MODEL, audit=replace(MODEL.audit, suspension_seconds=600))
    await fleet.answer("liar", is_lie=True)
    await fleet.run_audits()

    fleet.advance_time(3600)
    for running_seconds, expected_state in (480, "suspended"), (60, "probation"):
        await fleet.advance_running_time(running_seconds)
        await fleet.run_audits()
        assert (await fleet.get_account("liar")).audit_state == expected_state


async def test_idle_week_releases_no_pay_whose_last_sample_was_never_scored(fleet):
    for worker_id in "ann", "ben":
        ((receipt, _),) = await fleet.answer(worker_id)
        del fleet.streams[receipt]
    await fleet.pass_audits("ben", 1)

    await fleet.advance_running_time(IDLE_RELEASE_SECONDS)

    assert (await fleet.get_audit("ann")).samples == []
    assert [(await fleet.get_account(worker_id)).withheld for worker_id in ("ann", "ben")] == [TOKEN_COUNT, 0]


async def test_status_has_an_error_once_a_sample_has_waited_for_longer_than_the_retention(fleet, monkeypatch):
    monkeypatch.setattr(audit_routes, "BACKLOG_TIMEOUT_SECONDS", 60)
    context = SimpleNamespace(models=[MODEL], ledger=fleet.ledger)
    await fleet.answer("ann")
    assert (await read_backlog(context))[1] is None

    fleet.advance_time(MAX_SAMPLE_WAIT_SECONDS + 2)
    assert "start or add an auditor" in (await read_backlog(context))[1]

    await fleet.run_audits()
    assert (await read_backlog(context))[1] is None


async def test_samples_of_a_model_without_an_auditor_displace_no_others_and_expire(fleet):
    fleet.model = replace(MODEL, name="removed")
    await fleet.answer("ann", MAX_PENDING_ANSWERS, is_drawn=True)
    fleet.model = MODEL
    await fleet.pass_audits("ann", 1)
    audit = await fleet.get_audit("ann")
    assert (audit.pass_count, len(audit.samples)) == (1, MAX_PENDING_ANSWERS)

    fleet.advance_time(MAX_SAMPLE_AGE_SECONDS + 1)
    await fleet.run_audits()
    assert len((await fleet.get_audit("ann")).samples) == MAX_PENDING_ANSWERS, "a wrong date must skip nothing"
    await fleet.advance_running_time(MAX_SAMPLE_AGE_SECONDS + 1)
    await fleet.run_audits()

    audit = await fleet.get_audit("ann")
    assert (audit.pass_count, audit.samples) == (1, [])


async def test_streams_of_several_workers_are_read_at_once_and_scored_one_at_a_time(fleet, monkeypatch):
    worker_ids, fetch_stream, calls = ["a", "b", "c"], fleet.fetch_stream, []
    barrier = asyncio.Barrier(len(worker_ids))

    async def fetch_together(receipt):
        await barrier.wait()
        return await fetch_stream(receipt)

    class YieldingScorer(SimulatedScorer):
        async def score_answer(self, answer):
            calls.append("start")
            await asyncio.sleep(0)
            calls.append("end")
            return await super().score_answer(answer)

    monkeypatch.setattr(fleet, "fetch_stream", fetch_together)
    for worker_id in worker_ids:
        await fleet.answer(worker_id)

    await fleet.create_auditor(scorer=YieldingScorer(MODEL)).run_round()

    assert calls == ["start", "end"] * 3
    assert [(await fleet.get_audit(worker_id)).pass_count for worker_id in worker_ids] == [1] * 3


class BrokenScorer:
    async def score_answer(self, answer):
        raise MemoryError


async def test_scorer_that_keeps_failing_stops_the_auditor_and_loses_no_sample(fleet):
    await fleet.answer("ann", auditor_module.MAX_SCORER_FAILURES)

    with pytest.raises(auditor_module.ScorerFailedError):
        await fleet.create_auditor(scorer=BrokenScorer()).run()

    assert len((await fleet.get_audit("ann")).samples) == auditor_module.MAX_SCORER_FAILURES


async def test_expired_stream_and_broken_scorer_give_no_verdict(fleet):
    (expired_receipt, _), (receipt, _) = await fleet.answer("ann", 2)
    del fleet.streams[expired_receipt]

    await fleet.create_auditor(scorer=BrokenScorer()).run_round()
    assert [sample.receipt for sample in (await fleet.get_audit("ann")).samples] == [receipt]
    fleet.advance_time(MAX_SAMPLE_AGE_SECONDS + 1)
    await fleet.advance_running_time(MAX_SAMPLE_AGE_SECONDS + 1)
    await fleet.create_auditor(scorer=BrokenScorer()).run_round()

    audit = await fleet.get_audit("ann")
    assert (audit.samples, audit.pass_count, audit.suspension_count) == ([], 0, 0)


async def test_refusal_fails_only_if_the_prompt_is_valid(fleet):
    await fleet.settle_stream(("ann", 0, False), is_refusal=True)
    await fleet.create_auditor(scorer=SimulatedScorer(replace(MODEL, context_tokens=3))).run_round()
    await fleet.settle_stream(("liar", 0, False), is_refusal=True)
    await fleet.run_audits()

    audit = await fleet.get_audit("ann")
    assert (audit.state, audit.samples, audit.pass_count) == ("probation", [], 0)
    assert (await fleet.get_audit("liar")).state == "suspended"
