"""Mutations of the applications' record. Each must add a violation of the check that it names."""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from audit.applications.models import SCRIPTED_MODEL, SIMULATED_MODEL
from audit.applications.records import Answer, ApplicationRecord, Attempt, BudgetChange, Call
from audit.records import FaultRecord, Mutation

LATER_TIME = 1e11  # After all faults


def list_application_mutations(record: ApplicationRecord, faults: FaultRecord) -> Iterator[Mutation]:
    def find_call(predicate: Callable[[Call], object]) -> Call:
        calls = (call for call in reversed(record.calls) if call.reread and len(call.attempts) == 1)
        return next(call for call in calls if predicate(call))

    def is_streamed(call: Call, api: str, finish_reason: str) -> bool:
        return (call.api, call.is_streaming, call.answers[-1].finish_reason) == (api, True, finish_reason)

    call = find_call(lambda call: is_streamed(call, "chat", "stop") and call.body["model"] == SCRIPTED_MODEL)
    answer = call.answers[-1]
    final, row = record.final_streams[answer.receipt], record.ledger_receipts[answer.receipt]
    token_ids, numbers = final.reading.events[0].token_ids, answer.sequence_numbers
    yield "sdk_answer", answer, "text", answer.text[:-1]
    yield "sdk_answer", answer, "text", answer.text[0] + answer.text
    yield "sdk_resume", call.answers, -1, replace(answer, is_resumed=True, sequence_numbers=numbers[:2] + numbers[1:])
    yield "no_silent_cut", answer, "finish_reason", ""
    yield "same_end", answer, "finish_reason", "length"
    yield "end_reason", final.reading.end, "reason", "invalid_prompt"
    yield "explicit_end", call.attempts[0], "end_time", 0
    yield "hidden_faults", call.attempts, 0, Attempt(LATER_TIME, LATER_TIME + 1, error="connection")
    yield "status", call.attempts, 0, Attempt(LATER_TIME, LATER_TIME + 1, 404, "not_found")
    yield "retention", final.reading, "end", None
    yield "idempotency", call.reread, "receipt", "nf_other"
    yield "fencing", final.details, "assignments", [final.details["assignments"][0] | {"worker_id": "other-w31"}]
    yield "reported_usage", answer.usage, "charged_credits", row["charged"] + 1
    yield "charge", row, "charged", row["charged"] + 1
    yield "price", row, "output_credits_per_token", 1000
    yield "price", faults, "price_changes", [(0, {})]
    yield "prompt_count", row, "prompt_token_count", row["prompt_token_count"] + 1
    yield "reservation", row, "key_id", "other"
    yield "settled_once", call.settlement, "charged", row["charged"] - 1
    yield "payee", row, "paid_amount", row["charged"]
    yield "one_bill", row, "refunded", row["charged"]
    second_row = row | {"receipt": "nf_second"}
    yield "one_bill", record, "ledger_receipts", record.ledger_receipts | {"nf_second": second_row}
    yield "cache_scope", record, "cache_scopes", [(call_id, b"same") for call_id, _ in record.cache_scopes]

    closed = replace(call, call_id="closed", attempts=[Attempt(LATER_TIME, LATER_TIME + 1, 200, "closed")], reread=None)
    abandoned = replace(final, reading=replace(final.reading, end=final.reading.end | {"reason": "abandoned"}))
    record.final_streams["nf_closed"] = abandoned  # No check reads it until a call names it.
    yield "close_cancels", record, "calls", [*record.calls, replace(closed, answers=[Answer("nf_closed")])]

    def is_turn(call: Call, is_later: bool) -> bool:
        return call.body["model"] == SCRIPTED_MODEL and (len(call.body["messages"]) > 2) == is_later

    first_turn = find_call(lambda call: is_turn(call, False))
    token_ids = record.final_streams[first_turn.answers[-1].receipt].reading.events[0].token_ids
    yield "exact_continuation", token_ids, 1, token_ids[0]
    later_turn = find_call(lambda call: is_turn(call, True) and call.reference and len(call.answers[-1].text) > 40)
    yield "conversation", later_turn.body, "messages", [{"role": "user", "content": "Hi"}, *later_turn.body["messages"]]

    tool_use = find_call(lambda call: is_streamed(call, "responses", "tool_calls"))
    tool_call = tool_use.answers[-1].tool_calls[0]
    yield "call_ids", tool_call, "call_id", "call_other"
    yield "sdk_answer", tool_call, "arguments", tool_call.arguments + "}"
    for name, reason in [("response_format", "stop"), ("tool_choice", "tool_calls")]:
        structured = find_call(
            lambda call, name=name, reason=reason: (
                name in call.body and call.body["model"] == SIMULATED_MODEL and call.reread.finish_reason == reason
            )
        )
        event = record.final_streams[structured.reread.receipt].reading.events[0]
        yield "valid_structure", event, "texts", [text.replace("{", "[") for text in event.texts]

    keys = {key.key_id: key for key in record.keys}
    budget_key = keys["budget"]
    yield "budget", budget_key.final, "spent", budget_key.final["spent"] - 1
    yield "budget", budget_key.samples[-1], "reserved", 10**9
    yield "budget", budget_key.budget_changes, 0, BudgetChange(-1, 0)
    yield "budget", budget_key.final["limits"], "budget", budget_key.budget_changes[0].budget - 1
    yield "allowed_models", keys["models"].limits, "models", [SIMULATED_MODEL]
    yield "rates", keys["requests"].limits, "requests_per_minute", 4
    yield "rates", keys["tokens"].limits, "tokens_per_minute", 400
    yield "usage", record.usage_rows[0], "charged", record.usage_rows[0]["charged"] + 1
    yield "usage", record, "usage_rows", record.usage_rows[1:]
    wallet, account = record.wallets[-1], next(iter(record.volunteers.values()))
    yield "balance", wallet.final, "balance", wallet.final["balance"] - 1
    yield "non_negative", wallet.samples[0], "available", -1
    yield "earnings", account, "earnings", account["earnings"] + 1
    yield "payouts", account, "paid_out", account["paid_out"] + 1
    yield "payouts", record.payout_repeats[0], "status", "other"
    yield "invitation", record.invitation, "volunteer_count", record.invitation["volunteer_count"] + 1
    yield "invitation", next(join for join in record.joins if not join.worker_id), "worker_id", "extra"
    if record.audits:
        honest_id = next(worker_id for worker_id in record.audits if worker_id not in record.lies)
        yield "honest_workers", record.volunteers[honest_id], "audit_state", "suspended"
        yield "liars", record, "lies", record.lies | {honest_id: "garbage"}
    for transfer in record.clawbacks[:1]:
        reversed_row = record.ledger_receipts[transfer["transfer_id"].removeprefix("audit:")]
        yield "reversal", record, "clawbacks", [transfer, *record.clawbacks]
        yield "reversal", transfer, "amount", transfer["amount"] + 1
        yield "reversal", reversed_row, "refunded", 0
        kept_row = row | {"paid_worker_id": transfer["account_id"], "paid_amount": 1}
        yield "reversal", record.ledger_receipts, row["receipt"], kept_row
    if faults.is_upgrade:
        yield "upgrade", faults, "upgrade_time", 0
        yield "upgrade", call.attempts, 0, Attempt(1, 2, error="connection")
