"""Checks what the applications got against the journal, their schemas and the scripted model's only correct answer."""

import codecs
import itertools
import json
import re
from collections import defaultdict

import jsonschema

from audit.applications.models import (
    DEFAULT_MAX_TOKENS,
    SCHEMA,
    SCRIPTED_MODEL,
    TOOL_SCHEMAS,
    build_script,
    choose_token_id,
    digest_conversation,
    get_piece,
)
from audit.applications.records import LOST_ERRORS, Answer, ApplicationRecord, Attempt, Call
from audit.records import Fault, FaultRecord, FinalStream, JsonObject
from audit.safety_checker import SafetyChecker, Verdict, list_token_ids
from audit.timing_checker import FAULT_AFTERMATH_SECONDS
from audit.tokens import extend_checksum, parse_author_index

CANCEL_SECONDS = 3  # "2 s later"
CALL_START = "<tool_call>"
CALL_HEAD = re.compile(r'\s*\{"name": "([^"]+)", "arguments": ')
CALL_TAIL = re.compile(r"\}\s*</tool_call>\s*$")
REFUSALS = ("overloaded", "concurrency_limit", "insufficient_balance")
LIMIT_REFUSALS = {
    "budget_exceeded": {"budget"},
    "model_not_allowed": {"models"},
    "rate_limit_exceeded": {"requests_per_minute", "tokens_per_minute"},
}


def get_journal_text(final: FinalStream) -> str:
    return "".join(text for event in final.reading.events for text in event.texts)


def parse_answer(body: JsonObject, journal_text: str) -> tuple[str, list[tuple[str, str]]]:
    """Return the content, and each call's name and arguments. Of a cut answer, both may end in a part of a marker."""
    for stop in body.get("stop", []):
        journal_text = journal_text.partition(stop)[0]
    content, *pieces = journal_text.split(CALL_START) if "tools" in body else [journal_text]
    heads = [(CALL_HEAD.match(piece), piece) for piece in pieces]
    return content, [(head[1], CALL_TAIL.sub("", piece[head.end() :])) for head, piece in heads if head]


def is_valid_json(text: str, schema: JsonObject | None) -> bool:
    try:
        return schema is not None and jsonschema.Draft202012Validator(schema).is_valid(json.loads(text))
    except ValueError:
        return False


def needs_version_2(body: JsonObject) -> bool:
    return "tools" in body or "response_format" in body


def list_faults(record: FaultRecord, start_time: float, end_time: float, prefix: str = "") -> list[Fault]:
    return [
        fault
        for fault in record.faults
        if fault.node_id.startswith(prefix) and fault.kind != "snapshot"
        if fault.start_time < end_time and start_time < fault.end_time + FAULT_AFTERMATH_SECONDS
    ]


def assign_receipts(record: ApplicationRecord) -> dict[str, Call]:
    """Find the call of each receipt, also of those that no caller got, by its `user` or by the prompt of its worker."""
    calls = {call.call_id: call for call in record.calls}
    calls_by_prompt = {digest_conversation(call.body["messages"]): call for call in record.calls}
    result = {
        assignment.receipt: calls_by_prompt.get(bytes(assignment.prompt))
        for worker in record.workers
        for assignment in worker.assignments
    }
    result |= {receipt: calls.get(row["user"]) for receipt, row in record.ledger_receipts.items() if row["user"]}
    result |= {answer.receipt: call for call in record.calls for answer in call.answers if answer.receipt}
    return {receipt: call for receipt, call in result.items() if call}


class AnswerChecker:
    def __init__(self, record: ApplicationRecord, faults: FaultRecord, verdict: Verdict) -> None:
        self.record = record
        self.faults = faults
        self.verdict = verdict
        self.require = verdict.require
        self.native_checker = SafetyChecker([], None, verdict)
        self.limits = {key.key_id: key.limits for key in record.keys}

    def check_all(self) -> None:
        record = self.record
        self.require("nodes_recover", not record.worker_exits, "workers", exits=record.worker_exits)
        if self.faults.is_upgrade:
            self.require("upgrade", self.faults.upgrade_time, "the upgrade did not finish")
        for call in record.calls:
            self.check_errors(call)
            self.check_views(call)
        for receipt, call in assign_receipts(record).items():
            final = record.final_streams.get(receipt)
            if final and final.reading.end and final.details:
                self.check_stream(receipt, call, final)
        self.check_cache_scopes()

    def check_errors(self, call: Call) -> None:
        """A failed worker and a planned restart cause no error. Other faults may cause only the documented ones."""
        for attempt in call.attempts:
            evidence = {"attempt": attempt, "api": call.api, "is_streaming": call.is_streaming}
            if not self.require("explicit_end", attempt.end_time, call.call_id, **evidence):
                continue
            is_early = not self.record.features_time or attempt.start_time < self.record.features_time
            if not attempt.error or attempt.error in REFUSALS:
                is_expected = attempt.error != "insufficient_balance" or call.wallet_id.endswith("small")
                self.require("status", is_expected, call.call_id, **evidence)
            elif attempt.error == "closed":
                self.check_close(call, attempt)
            elif attempt.error in LIMIT_REFUSALS:
                has_limit = LIMIT_REFUSALS[attempt.error] & self.limits[call.key_id].keys()
                self.require("status", has_limit, call.call_id, **evidence)
            elif is_early and needs_version_2(call.body) and attempt.status == 400:
                self.require("upgrade", attempt.message, call.call_id, **evidence)
            elif attempt.error in (*LOST_ERRORS, "no_replacement", "cancelled", "abandoned"):
                self.check_failure(call, attempt, evidence)
            else:
                self.require("status", False, call.call_id, **evidence)
            if is_early and self.faults.is_upgrade and not attempt.error:
                self.verdict.checked_counts["upgrade"] += 1
        if call.attempts and call.attempts[-1].end_time and not call.attempts[-1].error:
            self.require("no_silent_cut", call.answers[-1].finish_reason, call.call_id, answer=call.answers[-1])
            self.verdict.checked_counts["hidden_faults"] += 1

    def check_close(self, call: Call, attempt: Attempt) -> None:
        """Closing a call cancels its answer, unless a router's fault hides the close."""
        final = self.record.final_streams.get(call.answers[-1].receipt)
        faults = list_faults(self.faults, call.attempts[0].start_time, attempt.end_time + CANCEL_SECONDS, "router")
        if final and final.reading.end and not faults and not call.answers[-1].is_resumed:
            is_cancelled = final.reading.end.get("reason") != "abandoned"
            self.require("close_cancels", is_cancelled, call.call_id, end=final.reading.end, attempt=attempt)

    def check_failure(self, call: Call, attempt: Attempt, evidence: JsonObject) -> None:
        if call.api == "native" and attempt.error in LOST_ERRORS:
            return  # It may ask a router that is down, and must resume when one drains.
        # A lost connection to the proxy cancels the answer, which its caller sees when it resumes.
        is_consequence = attempt.error in ("cancelled", "abandoned")
        faults = list_faults(
            self.faults, (call.attempts[0] if is_consequence else attempt).start_time, attempt.end_time
        )
        is_planned = all(fault.kind in ("drain", "finalize") for fault in faults)
        is_planned &= len({fault.node_id for fault in faults if fault.node_id.startswith("router")}) < 2
        is_planned &= all(fault.disk == "intact" for fault in faults)
        is_upgrading = self.faults.is_upgrade and attempt.start_time < (self.faults.upgrade_time or attempt.end_time)
        check = "upgrade" if is_upgrading else "hidden_faults"
        self.require(check, not is_planned, call.call_id, **evidence, faults=faults)

    def check_views(self, call: Call) -> None:
        answers = [answer for answer in [*call.answers, call.reread] if answer and answer.receipt]
        if call.reread is not None:
            self.require("retention", call.reread.receipt, call.call_id, answer=call.answers[-1].receipt)
        if not answers:
            return
        receipts = {answer.receipt for answer in answers}
        self.require("idempotency", len(receipts) == 1, call.call_id, receipts=receipts)
        call_ids = [[tool_call.call_id for tool_call in answer.tool_calls] for answer in answers]
        if longest := max(call_ids, key=len):
            is_stable = all(ids == longest[: len(ids)] for ids in call_ids) and len(set(longest) - {""}) == len(longest)
            self.require("call_ids", is_stable, call.call_id, call_ids=call_ids)
        for answer in answers:
            final = self.record.final_streams.get(answer.receipt)
            if self.require("retention", final and final.reading.end and final.details, answer.receipt):
                self.check_answer(call, answer, final)
                for reading in call.readings if answer is call.answers[-1] else []:
                    token_ids = list_token_ids(final.reading)
                    self.native_checker.check_reading(answer.receipt, reading, token_ids, final.reading.end)

    def check_answer(self, call: Call, answer: Answer, final: FinalStream) -> None:
        end, journal_text = final.reading.end, get_journal_text(final)
        content, tool_calls = parse_answer(call.body, journal_text)
        received_calls = [(tool_call.name, tool_call.arguments) for tool_call in answer.tool_calls]
        is_whole = answer.finish_reason and (end.get("reason") == "stop" or "tools" not in call.body)
        if is_whole:
            is_same = answer.text == content and received_calls == tool_calls
        else:
            is_same = content.startswith(answer.text) and len(received_calls) <= len(tool_calls)
            for received, expected in zip(received_calls, tool_calls, strict=False):
                is_same &= received[0] == expected[0] and expected[1].startswith(received[1])
        subject = f"{call.call_id} {answer.receipt}"
        self.require("sdk_answer", is_same, subject, api=call.api, answer=answer, journal_text=journal_text)
        if answer.finish_reason:
            reason = "tool_calls" if tool_calls and end.get("reason") == "stop" else end.get("reason")
            self.require("same_end", answer.finish_reason == reason, subject, answer=answer.finish_reason, end=end)
        if answer.usage:
            row = self.record.ledger_receipts[answer.receipt]
            is_exact = answer.usage["completion_tokens"] == end["token_count"]
            has_charge = "charged_credits" in answer.usage or not self.faults.is_upgrade
            is_exact &= not has_charge or answer.usage.get("charged_credits") == row["charged"]
            self.require("reported_usage", is_exact, subject, usage=answer.usage, row=row)
        if numbers := answer.sequence_numbers:
            steps = {second - first for first, second in itertools.pairwise(numbers)}
            is_ordered = numbers[0] == 0 and (steps <= {1} if call.api == "responses" else min(steps, default=1) > 0)
            self.require("sdk_resume" if answer.is_resumed else "sdk_answer", is_ordered, subject, numbers=numbers)

    def check_stream(self, receipt: str, call: Call, final: FinalStream) -> None:
        body, end, journal_text = call.body, final.reading.end, get_journal_text(final)
        subject = f"{call.call_id} {receipt}"
        max_tokens, reason = body.get("max_tokens", DEFAULT_MAX_TOKENS), end.get("reason")
        is_justified = end["token_count"] <= max_tokens and reason != "invalid_prompt"
        is_justified &= reason != "length" or end["token_count"] == max_tokens or "max_tokens" not in body
        is_justified &= "journal_lost" not in str(end)
        self.require("end_reason", is_justified, subject, end=end, max_tokens=max_tokens)
        if reason == "stop" and needs_version_2(body):
            self.require("valid_structure", self.has_valid_structure(body, journal_text), subject, text=journal_text)
        if body["model"] != SCRIPTED_MODEL:
            return
        script, token_ids = build_script(body["messages"]), list_token_ids(final.reading)
        content = b"".join(map(get_piece, token_ids))
        is_stopped = any(stop.encode() in content for stop in body.get("stop", []))
        is_expected = script.startswith(content) and (reason != "stop" or is_stopped or content == script)
        check = "conversation" if len(body["messages"]) > 2 else "exact_continuation"
        self.require(check, is_expected, subject, reference=call.reference, content=content, script=script)
        expected_text = codecs.getincrementaldecoder("utf-8")("replace").decode(content)
        self.require("text", journal_text == expected_text, subject, text=journal_text)
        if is_expected:
            self.check_authors(subject, call, token_ids, final.details["assignments"])

    def has_valid_structure(self, body: JsonObject, journal_text: str) -> bool:
        content, tool_calls = parse_answer(body, journal_text)
        if "response_format" in body:
            return is_valid_json(content, SCHEMA)
        is_valid = all(is_valid_json(arguments, TOOL_SCHEMAS.get(name)) for name, arguments in tool_calls)
        is_valid &= len(tool_calls) == journal_text.count(CALL_START) == journal_text.count("</tool_call>")
        is_valid &= bool(tool_calls) or body.get("tool_choice") != "required"
        return is_valid and (len(tool_calls) < 2 or body.get("parallel_tool_calls", True))

    def check_authors(self, subject: str, call: Call, token_ids: list[int], assignments: list[JsonObject]) -> None:
        remaining_text = build_script(call.body["messages"])
        checksum = extend_checksum(0, digest_conversation(call.body["messages"]))
        wrong_offsets = []
        for offset, token_id in enumerate(token_ids):
            worker_id = [entry["worker_id"] for entry in assignments if entry["start_offset"] <= offset][-1]
            if token_id != choose_token_id(remaining_text, checksum, parse_author_index(worker_id)):
                wrong_offsets.append(offset)
            checksum, remaining_text = extend_checksum(checksum, [token_id]), remaining_text[len(get_piece(token_id)) :]
        self.require("fencing", not wrong_offsets, subject, offsets=wrong_offsets[:5], assignments=assignments)

    def check_cache_scopes(self) -> None:
        wallet_ids = {call.call_id: call.wallet_id for call in self.record.calls}
        wallets_by_scope = defaultdict(set)
        for call_id, scope in self.record.cache_scopes:
            wallets_by_scope[scope].add(wallet_ids[call_id])
        for scope, wallets in wallets_by_scope.items():
            self.require("cache_scope", not scope or len(wallets) == 1, scope.hex(), wallets=wallets)
