"""Checks invitations, the verdicts of audits, and the money that those move. See docs/audits.md."""

import math
from collections import defaultdict

from audit.applications.answer_checker import assign_receipts, needs_version_2
from audit.applications.records import ApplicationRecord
from audit.records import JsonObject
from audit.safety_checker import Verdict

MIN_LIE_TOKENS = 8


def list_reversible_receipts(record: ApplicationRecord) -> set[str]:
    """Return the streams whose pay was clawed back, or in which a convicted worker had an epoch but earned nothing."""
    convicted_ids = {key for key, account in record.volunteers.items() if account["audit_state"] == "convicted"}
    kept_receipts = {
        receipt
        for receipt, row in record.ledger_receipts.items()
        if row["paid_amount"] and row["paid_worker_id"] in convicted_ids
    }
    kept_receipts -= {transfer["transfer_id"].removeprefix("audit:") for transfer in record.clawbacks}
    return {
        receipt
        for receipt, final in record.final_streams.items()
        if final.details and any(entry["worker_id"] in convicted_ids for entry in final.details["assignments"])
    } - kept_receipts


class VolunteerChecker:
    def __init__(self, record: ApplicationRecord, verdict: Verdict) -> None:
        self.record = record
        self.require = verdict.require
        self.calls = assign_receipts(record)

    def check_all(self) -> None:
        if self.record.invitation:
            self.check_invitation()
        for worker_id, account in self.record.volunteers.items():
            rows = [row for row in self.record.ledger_receipts.values() if row["paid_worker_id"] == worker_id]
            rows = [row for row in rows if row["paid_amount"]]
            self.check_clawbacks(worker_id, account, rows)
            if worker_id in self.record.lies:
                self.check_liar(worker_id, account, rows)
            elif audit := self.record.audits.get(worker_id):
                is_unharmed = account["audit_state"] in ("probation", "trusted") and not audit["failed_receipts"]
                self.require("honest_workers", is_unharmed, worker_id, account=account, audit=audit)

    def check_invitation(self) -> None:
        invitation, outcomes = self.record.invitation, defaultdict(set)
        for join in self.record.joins:
            outcomes[join.secret].add(join.worker_id or join.error)
        for secret, found in outcomes.items():
            self.require("invitation", len(found) == 1, secret, outcomes=found)
        joined = {join.secret: join.worker_id for join in self.record.joins if join.worker_id}
        counts = {len(joined), len(set(joined.values())), invitation["volunteer_count"]}
        expected = min(len(outcomes), invitation["max_volunteers"])
        self.require("invitation", counts == {expected}, invitation["invitation_id"], counts=counts, expected=expected)

    def check_clawbacks(self, worker_id: str, account: JsonObject, rows: list[JsonObject]) -> None:
        """Each takes back the pay of one stream of a convicted worker, whose user has the whole charge back."""
        transfers = [transfer for transfer in self.record.clawbacks if transfer["account_id"] == worker_id]
        unused_rows = {f"audit:{row['receipt']}": row for row in rows}
        for transfer in transfers:
            row = unused_rows.pop(transfer["transfer_id"], None)
            is_exact = row and transfer["amount"] == row["paid_amount"] and row["refunded"] == row["charged"]
            is_exact = is_exact and account["audit_state"] == "convicted"
            self.require("reversal", is_exact, worker_id, transfer=transfer, row=row, account=account)
        total = sum(transfer["amount"] for transfer in transfers)
        if total or account["clawed_back"]:
            self.require("reversal", account["clawed_back"] == total, worker_id, account=account, expected=total)
        reversed_calls = [self.calls[transfer["transfer_id"].removeprefix("audit:")] for transfer in transfers]
        first_time = min((call.settlement_time for call in reversed_calls if call.settlement_time), default=math.inf)
        garbage_time = self.record.garbage_times.get(worker_id, math.inf)
        for row in unused_rows.values() if account["audit_state"] == "convicted" else []:
            call = self.calls[row["receipt"]]
            assigned_time = self.record.final_streams[row["receipt"]].details["assignments"][-1]["assigned_at"]
            if not call.attempts[0].start_time < assigned_time < call.attempts[-1].end_time:  # A clock is wrong.
                assigned_time = call.attempts[0].start_time
            is_earlier = assigned_time < min(first_time, garbage_time)
            times = {"assigned": assigned_time, "first_reversed": first_time, "garbage": garbage_time}
            self.require("reversal", is_earlier, worker_id, times=times, kept_row=row)

    def check_liar(self, worker_id: str, account: JsonObject, rows: list[JsonObject]) -> None:
        """One that only ever wrote garbage gets no payout, and loses all its pay after two scored answers."""
        if self.record.lies[worker_id] != "garbage":
            return
        self.require("liars", account["paid_out"] == 0, worker_id, account=account)
        scored_count = sum(
            not needs_version_2(self.calls[row["receipt"]].body)
            and row["token_count"]
            - self.record.final_streams[row["receipt"]].details["assignments"][-1]["start_offset"]
            >= MIN_LIE_TOKENS
            for row in rows
        )
        audit = self.record.audits.get(worker_id, {})
        evidence = {"scored_count": scored_count, "account": account, "audit": audit}
        if scored_count:
            self.require("liars", audit.get("failed_receipts"), worker_id, **evidence)
        if scored_count > 1:
            self.require(
                "liars", (account["audit_state"], account["balance"]) == ("convicted", 0), worker_id, **evidence
            )
