"""Checks the applications' charges, limits and reports against the formulas of docs/prices.md."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from audit.applications.answer_checker import assign_receipts, list_faults
from audit.applications.records import LOST_ERRORS, ApplicationRecord, Call, KeyRecord
from audit.applications.volunteer_checker import list_reversible_receipts
from audit.records import FaultRecord, Interval, JsonObject
from audit.safety_checker import (
    DEFAULT_PRICE,
    USAGE_SUMS,
    Verdict,
    compute_charge,
    list_token_ids,
    merge_resumed_epochs,
)
from audit.timing_checker import FAULT_AFTERMATH_SECONDS

RELOAD_SECONDS = 4  # "Within about two seconds"
CLOCK_CACHE_SECONDS = 2  # A node reads its offset every second.


def count_prompt_tokens(body: JsonObject) -> int:
    messages = body["messages"]
    calls = [call["function"] for message in messages for call in message.get("tool_calls", [])]
    functions = [tool["function"] for tool in body.get("tools", [])]
    tools = [
        {"type": "function", "function": {"name": item["name"], "description": "", "parameters": item["parameters"]}}
        for item in functions
    ]
    tool_text = json.dumps(tools, separators=(",", ":")) if tools else ""
    tool_text += "".join(call["name"] + call["arguments"] for call in calls)
    text = "".join(message["content"] for message in messages)
    return len(text.encode()) // 4 + 4 * len(messages) + len(tool_text.encode()) // 4


def compute_net_charge(rows: list[JsonObject]) -> int:
    return sum(row["charged"] - row["refunded"] for row in rows)


def list_clock_changes(record: FaultRecord) -> list[Interval]:
    """Return the intervals in which the ledger's clock may have stepped. A failover replaces it by another node's."""
    step_times = record.ledger_clock_step_times
    faults = list_faults(record, min(step_times, default=math.inf), math.inf, "ledger")
    changes = [(step_time - CLOCK_CACHE_SECONDS, step_time + CLOCK_CACHE_SECONDS) for step_time in step_times]
    return changes + [(fault.start_time, fault.end_time + FAULT_AFTERMATH_SECONDS) for fault in faults]


def find_rate_excess(
    uses: list[tuple[float, float, int]], limit: int, clock_changes: Sequence[Interval]
) -> tuple[float, float, int] | None:
    """Each use happened between its two times. Return an interval that certainly had more than the limit allows."""
    uses = sorted(uses, key=lambda use: use[1])
    for first_time in {use[0] for use in uses}:
        total = 0
        for start_time, end_time, amount in uses:
            total += amount * (start_time >= first_time)
            burst_count = 1 + sum(start < end_time and first_time < end for start, end in clock_changes)
            if total > limit * (burst_count + max(0, end_time - first_time) / 60):
                return first_time, end_time, total
    return None


class BillingChecker:
    def __init__(self, record: ApplicationRecord, faults: FaultRecord, verdict: Verdict) -> None:
        self.record = record
        self.faults = faults
        self.verdict = verdict
        self.require = verdict.require
        self.rows = list(record.ledger_receipts.values())
        self.calls = assign_receipts(record)
        self.reversible_receipts = list_reversible_receipts(record)
        self.rows_by_call: dict[str, list[JsonObject]] = defaultdict(list)
        for row in self.rows:
            if call := self.calls.get(row["receipt"]):
                self.rows_by_call[call.call_id].append(row)

    def check_all(self) -> None:
        for row in self.rows:
            self.check_receipt(row)
        for call in self.record.calls:
            if call.attempts and call.attempts[-1].end_time:
                self.check_call(call)
        for key in self.record.keys:
            self.check_key(key)
        self.check_wallets()
        self.check_usage()
        self.check_volunteers()

    def list_possible_prices(self, call: Call) -> list[JsonObject]:
        """Return each price that a router may have had when a request of `call` arrived."""
        changes = [(0.0, {})] * self.faults.is_upgrade + self.faults.price_changes
        prices = []
        for index, (start_time, price_list) in enumerate(changes):
            end_time = changes[index + 1][0] + RELOAD_SECONDS if index + 1 < len(changes) else math.inf
            faults = list_faults(self.faults, end_time - RELOAD_SECONDS, end_time, "router")
            end_time = max([end_time, *(fault.end_time + RELOAD_SECONDS for fault in faults)])
            if (not index or start_time < call.attempts[-1].end_time) and call.attempts[0].start_time < end_time:
                price = dict(price_list.get(call.body["model"], DEFAULT_PRICE))
                if call.body.get("service_tier") == "priority":
                    price["output_credits_per_token"] = price.get("priority_output_credits_per_token", 1)
                prices.append(price)
        return prices

    def find_price(self, call: Call, row: JsonObject) -> JsonObject | None:
        prompt_token_count = count_prompt_tokens(call.body)
        is_in_log = self.faults.upgrade_time < call.attempts[0].start_time
        is_counted = row["prompt_token_count"] == prompt_token_count or not (is_in_log or row["prompt_token_count"])
        self.require("prompt_count", is_counted, call.call_id, row=row, expected=prompt_token_count)
        for price in self.list_possible_prices(call):
            prompt_credits = compute_charge(price, prompt_token_count, 1) - price["output_credits_per_token"]
            names = ("output_credits_per_token", "worker_share_percent")
            if row["prompt_credits"] == prompt_credits and all(row[name] == price[name] for name in names):
                return price
        return None

    def check_receipt(self, row: JsonObject) -> None:
        receipt, call = row["receipt"], self.calls.get(row["receipt"])
        if not self.require("settled_once", row["state"] == "settled", receipt, row=row):
            return
        final = self.record.final_streams.get(receipt)
        if not (final and final.reading.end and final.details):
            self.require("retention", not row["charged"], receipt, row=row)
            return
        if call is None:  # Before the log, a receipt has no `user`.
            self.require("no_extra_receipt", self.faults.is_upgrade and not row["user"], receipt, row=row)
            price, prompt_token_count = DEFAULT_PRICE, 0
        else:
            price, prompt_token_count = self.find_price(call, row), count_prompt_tokens(call.body)
            if not self.require("price", price, call.call_id, row=row, expected=self.list_possible_prices(call)):
                return
            is_own = (row["wallet_id"], row["key_id"], row["model"]) == (
                call.wallet_id,
                call.key_id,
                call.body["model"],
            )
            if "max_tokens" in call.body:
                is_own &= row["reserved"] == compute_charge(price, prompt_token_count, call.body["max_tokens"])
            self.require("reservation", is_own and row["charged"] <= row["reserved"], call.call_id, row=row)
        token_count = len(list_token_ids(final.reading))
        expected = compute_charge(price, prompt_token_count, token_count), token_count
        self.require("charge", (row["charged"], row["token_count"]) == expected, receipt, row=row, expected=expected)
        last = merge_resumed_epochs(final.details["assignments"])[-1] if final.details["assignments"] else None
        own_count = token_count - last["start_offset"] if last and "reason" in final.reading.end else 0
        amount = compute_charge(price, prompt_token_count, own_count) * price["worker_share_percent"] // 100
        is_right = (row["paid_amount"] or 0) == amount and (not amount or row["paid_worker_id"] == last["worker_id"])
        self.require("payee", is_right, receipt, row=row, last=last, end=final.reading.end)

    def check_call(self, call: Call) -> None:
        """A call pays for the answer that it got, and for nothing else, however often the SDK has sent it."""
        rows = self.rows_by_call[call.call_id]
        received = {answer.receipt for answer in call.answers} - {""}
        for receipt in received:
            row = self.record.ledger_receipts.get(receipt)
            if self.require("reservation", row, receipt, call=call.call_id) and call.settlement:
                is_unchanged = all(row[name] == value for name, value in call.settlement.items() if name != "refunded")
                self.require("settled_once", is_unchanged, receipt, earlier=call.settlement, final=row)
        is_reversed = any(
            row["receipt"] in received & self.reversible_receipts and row["refunded"] == row["charged"] for row in rows
        )
        expected = 0 if is_reversed else sum(row["charged"] for row in rows if row["receipt"] in received)
        is_exact = compute_net_charge(rows) == expected and all(0 <= row["refunded"] <= row["charged"] for row in rows)
        evidence = {"attempts": call.attempts, "has_key": call.has_idempotency_key, "rows": rows}
        if not is_exact and not received and self.may_keep_lost_charge(call, rows):
            self.verdict.inconclusive["one_bill"].append(f"{call.call_id} {evidence}")
        else:
            self.require("one_bill", is_exact, call.call_id, **evidence)

    def may_keep_lost_charge(self, call: Call, rows: list[JsonObject]) -> bool:
        """docs/guarantees.md: the charge of one lost response stays if no later retry reaches a router.

        With a key, it stays until a repeat gets the answer, so a router's 503 does not refund it.
        """
        retried_receipts = [] if call.has_idempotency_key else self.record.router_responses.get(call.call_id, [])[:-1]
        charged_rows = [row for row in rows if row["refunded"] != row["charged"]]
        return (
            len(charged_rows) == 1
            and 0 <= charged_rows[0]["refunded"] < charged_rows[0]["charged"]
            and charged_rows[0]["receipt"] not in retried_receipts
            and call.attempts[-1].error in LOST_ERRORS
            and bool(list_faults(self.faults, call.attempts[0].start_time, call.attempts[-1].end_time, "router"))
        )

    def check_key(self, key: KeyRecord) -> None:
        calls = [call for call in self.record.calls if call.key_id == key.key_id and call.attempts]
        rows = [row for row in self.rows if (row["wallet_id"], row["key_id"]) == (key.wallet_id, key.key_id)]
        if key.limits:
            expected = {"spent": compute_net_charge(rows), "reserved": 0}
            self.require(
                "budget", expected.items() <= key.final.items(), key.key_id, final=key.final, expected=expected
            )
        if key.budget_changes:
            self.check_budget(key, calls)
        if "models" in key.limits:
            for call in calls:
                is_allowed = call.body["model"] in key.limits["models"]
                is_refused = any(attempt.error == "model_not_allowed" for attempt in call.attempts)
                is_right = not is_refused if is_allowed else not self.rows_by_call[call.call_id]
                self.require("allowed_models", is_right, call.call_id, attempts=call.attempts)
        changes = list_clock_changes(self.faults)
        if limit := key.limits.get("requests_per_minute"):
            uses = [
                (call.attempts[0].start_time, call.attempts[-1].end_time, 1)
                for call in calls
                if call.answers[-1].receipt
            ]
            self.require("rates", not (excess := find_rate_excess(uses, limit, changes)), key.key_id, excess=excess)
        if limit := key.limits.get("tokens_per_minute"):
            uses = [
                (call.attempts[0].start_time, call.settlement_time, row["prompt_token_count"] + row["token_count"])
                for call in calls
                if (row := call.settlement).get("token_count")
            ]
            self.require("rates", not (excess := find_rate_excess(uses, limit, changes)), key.key_id, excess=excess)

    def check_budget(self, key: KeyRecord, calls: list[Call]) -> None:
        for sample in key.samples:
            is_within = sample["spent"] + sample["reserved"] <= sample["limits"]["budget"]
            self.require(
                "budget", is_within and min(sample["spent"], sample["reserved"]) >= 0, key.key_id, sample=sample
            )
        is_kept = key.final["limits"]["budget"] == key.budget_changes[-1].budget
        self.require("budget", is_kept, key.key_id, final=key.final, last_change=key.budget_changes[-1])
        end_times = [change.sent_time for change in key.budget_changes[1:]] + [math.inf]
        for change, end_time in zip(key.budget_changes, end_times, strict=True):
            paid = sum(
                compute_net_charge([self.record.ledger_receipts[call.answers[-1].receipt]])
                for call in calls
                if call.attempts[-1].end_time < end_time and call.answers[-1].receipt in self.record.ledger_receipts
            )
            self.require("budget", paid <= change.budget, key.key_id, change=change, paid=paid)

    def check_wallets(self) -> None:
        for wallet in self.record.wallets:
            rows = [row for row in self.rows if row["wallet_id"] == wallet.wallet_id]
            expected = {"balance": wallet.deposited - compute_net_charge(rows), "reserved": 0}
            is_exact = expected.items() <= wallet.final.items()
            self.require("balance", is_exact, wallet.wallet_id, expected=expected, final=wallet.final)
            for sample in wallet.samples:
                is_covered = 0 <= sample["reserved"] <= sample["balance"] and sample["available"] >= 0
                self.require("non_negative", is_covered, wallet.wallet_id, sample=sample)

    def check_usage(self) -> None:
        def add_up(rows: list[JsonObject]) -> dict[tuple[str, ...], Counter[str]]:
            sums = defaultdict(Counter)
            for row in rows:
                values = {name: row[name] or 0 for name in USAGE_SUMS} | {"request_count": row.get("request_count", 1)}
                sums[row["wallet_id"], row["key_id"], row["user"], row["model"]].update(values)
            return sums

        expected, reported = add_up(self.rows), add_up(self.record.usage_rows)
        for group in expected.keys() | reported.keys():
            self.require(
                "usage", expected[group] == reported[group], str(group), rows=expected[group], usage=reported[group]
            )

    def check_volunteers(self) -> None:
        record = self.record
        for first, repeat in zip(record.payouts, record.payout_repeats, strict=False):
            self.require("payouts", first["status"] == repeat["status"], first["worker_id"], first=first, repeat=repeat)
        for worker_id, account in record.volunteers.items():
            earnings = sum(row["paid_amount"] or 0 for row in self.rows if row["paid_worker_id"] == worker_id)
            self.require("earnings", account["earnings"] == earnings, worker_id, account=account, expected=earnings)
            paid = sum(
                item["amount"] for item in record.payouts if (item["worker_id"], item["status"]) == (worker_id, "paid")
            )
            is_exact = (
                account["paid_out"] == paid and 0 <= account["balance"] == earnings - paid - account["clawed_back"]
            )
            self.require("payouts", is_exact, worker_id, account=account, expected=paid)
