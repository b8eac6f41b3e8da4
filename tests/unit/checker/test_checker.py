"""Each rule of the checker catches a history that breaks it, and accepts the legal history nearest to that one."""

import ast
import json
import subprocess
import sys
from array import array
from pathlib import Path

import pytest
from msgspec.structs import replace

from nobleflow.bench import checker
from nobleflow.bench.checker import check_history
from nobleflow.bench.checker.results import MAX_VIOLATIONS_PER_RULE, RULE_PROMISES
from nobleflow.bench.history import (
    ArrivalTimes,
    AssignmentView,
    AssignRecord,
    CacheUse,
    CancelRecord,
    ClaimRecord,
    EndMarker,
    FaultRecord,
    HistoryWriter,
    JobRecord,
    LoadSample,
    PriceRecord,
    ReceiptView,
    RequestRecord,
    ResponseRecord,
    RunRecord,
    StreamRead,
    StreamView,
    TokenSpan,
    WalletRead,
    WorkerRecord,
    WorkerSession,
    compute_fingerprints,
    write_run_record,
)

RECEIPT = "nf_1"
OLD_TOKENS = list(range(100, 110))
NEW_TOKENS = list(range(204, 210))
ANSWER = OLD_TOKENS[:4] + NEW_TOKENS


def build_span(offset, token_ids):
    return TokenSpan(offset, compute_fingerprints(token_ids))


def build_times(times):
    return ArrivalTimes(array("I", range(len(times))).tobytes(), array("d", times).tobytes())


def build_job(worker_id, epoch, time, prefix, output, **fields):
    return JobRecord(
        receipt=RECEIPT,
        worker_id=worker_id,
        prepared_at=time,
        prompt_digest=7,
        max_tokens=20,
        accepted_at=time,
        assigns=[AssignRecord(time + 0.1, epoch, len(prefix))] if epoch else [],
        prefix=compute_fingerprints(prefix),
        output=compute_fingerprints(output),
        generated_token_count=len(output),
        **fields,
    )


class History:
    """A correct run: "old" writes 4 tokens, is replaced by "new", and sends 6 more. The client resumes at offset 6."""

    def __init__(self):
        self.create = ResponseRecord(
            router_id="r0", method="create", sent_at=0, status=200, receipt=RECEIPT, accepted_at=0.1, closed_at=3
        )
        self.create.spans, self.create.last_token_at, self.create.outcome = [build_span(0, ANSWER[:6])], 3, "closed"
        self.resume = ResponseRecord(
            router_id="r1", method="resume", next_offset=6, sent_at=3, status=200, outcome="ended", closed_at=5
        )
        self.resume.spans, self.resume.end = [build_span(6, ANSWER[6:])], EndMarker("done", "stop", 10, 5)
        self.request = RequestRecord(
            request_index=0,
            wallet_id="wallet",
            behaviour="normal",
            scheduled_at=0,
            rtt_seconds=0,
            prompt_digest=7,
            prompt_token_count=5,
            max_tokens=20,
            responses=[self.create, self.resume],
        )
        self.old_job = build_job("old", 1, 0.2, [], OLD_TOKENS, finish_reason="stop", finished_at=30)
        self.new_job = build_job("new", 2, 2, ANSWER[:4], NEW_TOKENS, finish_reason="stop", finished_at=4.9)
        self.old_claim = ClaimRecord(RECEIPT, "old", 1, 31, "fenced", 0)
        self.new_claim = ClaimRecord(RECEIPT, "new", 2, 6, "paid", 6)
        self.receipt = ReceiptView("settled", 20, 10, "new", 6)
        self.assignments = [AssignmentView(1, "old", 0, "first"), AssignmentView(2, "new", 4, "lost")]
        self.read = StreamRead(
            receipt=RECEIPT,
            read_at=60,
            receipt_status=200,
            receipt_view=self.receipt,
            stream_status=200,
            stream_view=StreamView("r0", ["r0", "r1", "r2"], self.assignments),
        )
        self.wallet = WalletRead("wallet", 30, 60, True, 200, 20, 0, 20)
        self.old_worker = WorkerRecord(worker_id="old", class_name="", slot_count=1, rtt_seconds=0, earnings=0)
        self.new_worker = replace(self.old_worker, worker_id="new", earnings=6)
        self.retention_seconds, self.price = 600, PriceRecord()
        self.records = [self.request, self.old_job, self.new_job, self.old_claim, self.new_claim, self.read]
        self.global_records = [self.wallet, self.old_worker, self.new_worker]

    def settle(self, charge, worker_id=None, payment=0):
        self.receipt.charged, self.receipt.paid_worker_id, self.receipt.paid_amount = charge, worker_id, payment
        self.wallet.balance = self.wallet.available = 30 - charge
        self.new_worker.earnings = self.new_claim.amount = payment
        self.new_claim.status = "paid" if worker_id else "fenced"

    def apply_price(self, charge=32, payment=10, reserved=62):
        """3 credits for each token, 2 for the prompt, and a share of 50%."""
        self.price, self.request.prompt_token_count = PriceRecord(3, 50, 150), 7
        self.settle(charge, "new", payment)
        update(self.receipt, reserved=reserved, token_count=10)
        update(self.wallet, initial_balance=100, balance=100 - charge, available=100 - charge)

    def interrupt(self, time):
        """Lose "new" at 4.5 s, after 10 tokens, and end the stream at `time`."""
        self.new_job.finish_reason, self.new_job.finished_at, self.new_job.lost_at = None, None, 4.5
        self.resume.end = EndMarker("interrupted", "no_replacement", 10, time)
        self.resume.last_token_at, self.resume.closed_at = 4.5, time
        self.settle(10)

    def abandon(self, token_count, reason="cancelled", time=60):
        """The client never resumes, and "new" finishes at 40 s. The stream is cancelled and read at `time`."""
        self.request.behaviour, self.request.responses = "abandon", [self.create]
        self.new_job.finished_at = 40
        self.read.cancel = CancelRecord("r1", time - 1, time, 200)
        self.read.readback = replace(self.resume, next_offset=0, sent_at=time, closed_at=time)
        self.read.readback.spans = [build_span(0, ANSWER[:token_count])]
        self.read.readback.end = EndMarker("done", reason, token_count, time)
        self.settle(token_count, "new", token_count - 4)

    def reassign_same_worker(self, cause):
        """Let "new" hold both epochs, the second with `cause`, and pay it for all 10 tokens."""
        self.old_job.worker_id = self.old_claim.worker_id = self.assignments[0].worker_id = "new"
        self.assignments[1].cause = cause
        self.settle(10, "new", 10)

    def end_as_invalid_prompt(self, *worker_ids):
        self.resume.end.reason = "invalid_prompt"
        for worker_id in worker_ids:
            self.records.append(replace(build_job(worker_id, 0, 1, [], []), accepted_at=None, refusal="invalid_prompt"))

    def convict_liar(self, refunded=10, **fields):
        """The last worker wrote garbage, so the stream was refunded and its pay clawed back."""
        update(self.new_worker, **{"lie": "garbage", "audit_state": "convicted", "clawed_back": 6} | fields)
        update(self.receipt, refunded=refunded)
        update(self.wallet, balance=20 + refunded, available=20 + refunded)

    def add_fault(self, kind, target_id, start_time):
        self.global_records.append(FaultRecord("fault", kind, "", [target_id], start_time, start_time + 1))

    def add_silence(self):
        self.create.longest_silence_seconds, self.create.longest_silence_ended_at = 1.6, 2.5

    def add_idle_worker(self):
        worker = replace(self.old_worker, worker_id="idle", sessions=[WorkerSession("r2", -1)])
        self.global_records.append(worker)

    def add_duplicate(self, **fields):
        duplicate = replace(self.create, spans=[build_span(0, ANSWER)], end=self.resume.end, outcome="ended")
        self.request.responses.append(replace(duplicate, **{"sent_at": 0.5, **fields}))

    def add_second_stream(self, time):
        """Another stream of the wallet, accepted at `time`, with one token."""
        response = replace(self.create, receipt="nf_2", sent_at=time, accepted_at=time, closed_at=time + 1)
        response.spans, response.end = [build_span(0, [1])], EndMarker("done", "stop", 1, time + 1)
        job = replace(build_job("other", 1, time, [], [1], finish_reason="stop", finished_at=time + 1), receipt="nf_2")
        read = replace(self.read, receipt="nf_2", receipt_view=ReceiptView("settled", 20, 1, "other", 1))
        read.stream_view = None
        self.records += [replace(self.request, request_index=1, responses=[response]), job, read]
        self.global_records.append(replace(self.old_worker, worker_id="other", earnings=1))
        self.wallet.balance = self.wallet.available = 19

    def add_unserved_stream(self, receipt):
        """Another stream, accepted at 20 s and interrupted at 31 s without a worker."""
        response = replace(self.create, receipt=receipt, sent_at=20, accepted_at=20, closed_at=31, last_token_at=None)
        response.spans, response.end = [], EndMarker("interrupted", "no_replacement", 0, 31)
        request = replace(self.request, request_index=len(self.records), max_tokens=1, responses=[response])
        read = replace(self.read, receipt=receipt, receipt_view=ReceiptView("settled", 1, 0), stream_view=None)
        self.records += [request, read]

    def add_timed_copies(self, count, change, has_own_workers=True):
        """Add `count` copies of the whole stream in other wallets, each after `change(copy)`."""
        for index in range(count):
            copy = History()
            change(copy)
            for record in (copy.create, *copy.records[1:]):
                record.receipt = f"nf_copy{index}"
            if has_own_workers:
                for record in (copy.old_job, copy.new_job, copy.old_claim, copy.new_claim, *copy.assignments):
                    record.worker_id += str(index)
                copy.receipt.paid_worker_id = copy.new_worker.worker_id = f"new{index}"
                self.global_records.append(copy.new_worker)
            else:
                self.new_worker.earnings += copy.receipt.paid_amount
            copy.request.wallet_id = copy.wallet.wallet_id = f"wallet{index}"
            self.records += copy.records
            self.global_records.append(copy.wallet)

    def share_worker(self, cache_use, is_same_wallet=False):
        """Let "new" serve a second stream with `cache_use`, after it served the first in the scope "first"."""
        self.new_job.cache_use = CacheUse(b"first")
        if is_same_wallet:
            self.add_second_stream(6)
            self.records[-2].worker_id = self.records[-1].receipt_view.paid_worker_id = "new"
            self.records[-2].cache_use, self.new_worker.earnings = cache_use, 7
            self.global_records.pop()
        else:
            self.add_timed_copies(1, lambda copy: update(copy.new_job, cache_use=cache_use), has_own_workers=False)

    def time_handoff(self, last_token_at):
        """Lose "old" at 1 s. Its last token arrives at `last_token_at`, and the first of "new" at 2.5 s."""
        self.old_job.lost_at, self.create.sent_at = 1, -0.5
        self.request.stall_seconds, self.request.stall_ended_at = 2.5 - last_token_at, 2.5

    def time_tokens(self, delays):
        """Let "new" write the whole answer, with a gap of 0.6 s after offset 2. `delays` are by offset."""
        self.records = [self.request, self.new_job, self.read]
        self.assignments[:] = [AssignmentView(1, "new", 0)]
        update(self.new_job, prefix=b"", output=compute_fingerprints(ANSWER), generated_token_count=10)
        self.new_job.assigns = [AssignRecord(2.1, 1, 0)]
        self.settle(10, "new", 10)
        times = [2.2 + 0.02 * offset + 0.6 * (offset > 2) for offset in range(10)]
        self.new_job.emit_times = build_times(times)
        self.request.arrival_times = build_times([time + delays.get(offset, 0.05) for offset, time in enumerate(times)])

    def add_request(self, status):
        response = ResponseRecord(router_id="r0", method="create", sent_at=0, status=status, outcome="error")
        self.records.append(replace(self.request, request_index=len(self.records), responses=[response]))

    def write(self, directory):
        run = RunRecord(
            workload_name="test",
            seed=1,
            scale=1,
            duration_seconds=10,
            warmup_seconds=0,
            idle_timeout_seconds=3,
            router_ids=["r0", "r1", "r2"],
            ledger_ids=[],
            retention_seconds=self.retention_seconds,
            price=self.price,
        )
        write_run_record(directory, run)
        writer = HistoryWriter(directory, "test")
        for record in self.records:
            writer.write_stream_record(record)
        for record in self.global_records:
            writer.write_global_record(record)
        writer.close()
        return directory


def update(record, **fields):
    for name, value in fields.items():
        setattr(record, name, value)


EMIT_TIMES = ArrivalTimes(array("I", [7, 8]).tobytes(), array("d", [12, 20]).tobytes())


def expire_readback(history, time):
    update(history.read.readback, status=410, spans=[], end=None, sent_at=time, closed_at=time)


LEGAL_CHANGES = {
    "convicted liar": lambda h: h.convict_liar(),
    "liar whose pay is withheld": lambda h: h.convict_liar(0, audit_state="probation", clawed_back=0, withheld=6),
    "priced": lambda h: h.apply_price(),
    "none": lambda h: None,
    "rejections": lambda h: (h.add_request(402), h.add_request(429)),
    "duplicate reader": lambda h: h.add_duplicate(),
    "duplicate rejected before acceptance": lambda h: h.add_duplicate(
        sent_at=0.0, status=429, receipt=None, accepted_at=None, spans=[], end=None
    ),
    "unused standby": lambda h: h.records.append(build_job("old", 0, 3, ANSWER[:5], [])),
    "preempted worker that is paid for both epochs": lambda h: h.reassign_same_worker("preempted"),
    "restarted worker that is paid for both epochs": lambda h: h.reassign_same_worker("lost"),
    "preempted worker after the admin view expired": lambda h: (
        h.reassign_same_worker("preempted"),
        update(h.read, stream_status=410, stream_view=None),
    ),
    "pending claim": lambda h: update(h.new_claim, status="pending", amount=0),
    "claim after retention": lambda h: update(h.old_claim, status="expired", answered_at=700),
    "admin view expired": lambda h: update(h.read, stream_status=410, stream_view=None),
    "assignment that no worker received": lambda h: (
        h.abandon(8),
        h.assignments.append(AssignmentView(3, "lost", 8)),
        h.settle(8),
    ),
    "early tokens of a standby that was lost before its assignment": lambda h: (
        h.abandon(8),
        update(h.new_job, assigns=[]),
        h.records.remove(h.new_claim),
    ),
    "silence of a paused router": lambda h: (h.add_silence(), h.add_fault("router_pause", "r0", 1)),
    "silence of a lagging load process": lambda h: (
        h.add_silence(),
        h.global_records.append(LoadSample("test", 3, 0, 0.7, 0.7, 1)),
    ),
    "interruption after 10 s": lambda h: h.interrupt(14.6),
    "interruption after 15 s": lambda h: h.interrupt(19.5),
    "late interruption during a router fault": lambda h: (h.interrupt(25), h.add_fault("router_kill", "r2", 8)),
    "acceptance held by an outage": lambda h: (
        h.interrupt(15),
        h.records.append(build_job("idle", 0, 8, ANSWER, [])),
        h.add_fault("worker_outage", "idle", 8),
    ),
    "interruption beside a busy worker": lambda h: (
        h.interrupt(15),
        h.add_idle_worker(),
        h.records.append(replace(build_job("idle", 1, 0, [], []), receipt="nf_other")),
    ),
    "abandoned stream": lambda h: h.abandon(8),
    "token before the disconnect was detected": lambda h: (h.abandon(8), update(h.new_job, emit_times=EMIT_TIMES)),
    "finished job whose last tokens were never requested": lambda h: (
        h.abandon(10),
        update(h.new_job, generated_token_count=9),
    ),
    "expired resume window": lambda h: h.abandon(8, "abandoned", 310),
    "abandoned stream past its retention": lambda h: (h.abandon(8), expire_readback(h, 1000)),
    "expired stream whose last worker delivered no token": lambda h: (
        update(h.create, spans=[build_span(0, ANSWER[:4])]),
        h.abandon(4),
        expire_readback(h, 1000),
    ),
    "stream past a short retention": lambda h: (
        h.abandon(8),
        expire_readback(h, 61),
        update(h, retention_seconds=60),
    ),
    "context that its own wallet reuses": lambda h: h.share_worker(CacheUse(b"first", 4, RECEIPT), is_same_wallet=True),
    "two wallets in different scopes": lambda h: h.share_worker(CacheUse(b"second")),
    "two wallets in the empty scope": lambda h: (h.share_worker(CacheUse(b"")), update(h.new_job.cache_use, scope=b"")),
    "reservation after a settlement": lambda h: h.add_second_stream(6),
    "stream whose slot a lost worker's stream took": lambda h: (
        h.add_unserved_stream("nf_2"),
        h.add_fault("worker_drop", "old", 18),
    ),
    "no first worker during a router fault": lambda h: (
        h.add_unserved_stream("nf_2"),
        h.add_fault("router_kill", "r2", 21),
    ),
    "last tokens in time": lambda h: h.add_timed_copies(5, lambda copy: copy.time_handoff(1.1)),
    "two late last tokens": lambda h: h.add_timed_copies(2, lambda copy: copy.time_handoff(1.7)),
    "last tokens delayed by an outage": lambda h: (
        h.add_timed_copies(5, lambda copy: copy.time_handoff(1.7)),
        [h.add_fault("worker_outage", f"old{index}", 0.5) for index in range(5)],
    ),
    "one late frame": lambda h: h.add_timed_copies(5, lambda copy: copy.time_handoff(1.7), has_own_workers=False),
    "gaps that clients see in full": lambda h: h.add_timed_copies(5, lambda copy: copy.time_tokens({})),
    "slow cluster": lambda h: h.add_timed_copies(5, lambda copy: copy.time_tokens(dict.fromkeys(range(10), 0.3))),
}

ILLEGAL_CHANGES = [
    ("incomplete_history", lambda h: h.records.remove(h.read)),
    ("incomplete_history", lambda h: h.global_records.remove(h.wallet)),
    ("incomplete_history", lambda h: update(h.new_worker, earnings=None)),
    ("malformed_response", lambda h: update(h.create, outcome="malformed")),
    ("unexpected_status", lambda h: h.add_request(500)),
    ("repeated_or_skipped_token", lambda h: update(h.resume, spans=[build_span(5, ANSWER[5:])])),
    ("repeated_or_skipped_token", lambda h: update(h.resume, spans=[build_span(7, ANSWER[7:])])),
    ("repeated_or_skipped_token", lambda h: h.resume.spans.append(build_span(9, ANSWER[9:]))),
    ("repeated_or_skipped_token", lambda h: update(h.resume, spans=[build_span(6, ANSWER[6:9])])),
    ("repeated_or_skipped_token", lambda h: h.abandon(5)),
    ("wrong_token", lambda h: update(h.resume, spans=[build_span(6, [*ANSWER[6:9], 999])])),
    ("wrong_token", lambda h: h.records.remove(h.old_job)),
    ("replaced_worker_output", lambda h: update(h.new_job, assigns=[], prefix=compute_fingerprints([1, 2, 3, 4]))),
    ("wrong_prefix", lambda h: update(h.new_job, prefix=compute_fingerprints([100, 101, 102, 102]))),
    ("wrong_prefix", lambda h: h.assignments.append(AssignmentView(3, "lost", 2))),
    ("wrong_request", lambda h: update(h.new_job, prompt_digest=8)),
    ("unreadable_stream", lambda h: h.add_duplicate(method="resume", status=404, spans=[], end=None)),
    ("unreadable_stream", lambda h: update(h.read, readback=replace(h.resume, status=410, spans=[], end=None))),
    ("silence", lambda h: h.add_silence()),
    ("silence", lambda h: (h.add_silence(), h.add_fault("router_pause", "r2", 1))),
    ("no_end_marker", lambda h: update(h.resume, end=None, outcome="unfinished")),
    ("no_end_marker", lambda h: (h.abandon(8), update(h.request, behaviour="normal"))),
    ("no_end_marker", lambda h: h.add_request(503)),
    ("no_end_marker", lambda h: (h.abandon(8), expire_readback(h, 500))),
    ("no_end_marker", lambda h: (h.abandon(8), expire_readback(h, 1000), update(h.request, behaviour="normal"))),
    ("unsettled_receipt", lambda h: (h.abandon(8), expire_readback(h, 1000), update(h.receipt, state="reserved"))),
    ("wrong_charge", lambda h: (h.abandon(8), expire_readback(h, 1000), h.settle(20, "new", 16))),
    ("wrong_charge", lambda h: (h.abandon(8), expire_readback(h, 1000), h.settle(5, "new", 1))),
    ("wrong_payment", lambda h: (h.abandon(8), expire_readback(h, 1000), h.settle(8, "new", 8))),
    ("charge_without_reader", lambda h: (h.abandon(10), expire_readback(h, 1000))),
    ("conflicting_end_markers", lambda h: h.add_duplicate(end=EndMarker("done", "cancelled", 10, 6))),
    ("wrong_end_reason", lambda h: update(h.new_job, finish_reason=None)),
    ("wrong_end_reason", lambda h: update(h.new_job, generated_token_count=7)),
    ("wrong_end_reason", lambda h: update(h.resume.end, reason="length")),
    ("wrong_end_reason", lambda h: update(h.resume.end, reason="cancelled")),
    ("wrong_end_reason", lambda h: h.end_as_invalid_prompt("liar", "liar")),
    ("wrong_end_reason", lambda h: h.abandon(8, "abandoned", 200)),
    ("early_interruption", lambda h: h.interrupt(14)),
    ("early_interruption", lambda h: (h.interrupt(11), h.add_fault("router_kill", "r2", 4))),
    ("early_interruption", lambda h: (h.interrupt(15), h.records.append(build_job("idle", 0, 8, ANSWER, [])))),
    ("late_interruption", lambda h: h.interrupt(20)),
    ("interruption_with_free_slot", lambda h: (h.interrupt(15), h.add_idle_worker())),
    ("accepted_without_capacity", lambda h: h.add_unserved_stream("nf_2")),
    ("accepted_without_capacity", lambda h: (h.add_unserved_stream("nf_2"), h.add_fault("worker_drop", "old", 9))),
    ("accepted_without_capacity", lambda h: (h.add_unserved_stream("nf_2"), h.add_fault("ledger_kill", "l0", 19))),
    (
        "accepted_without_capacity",
        lambda h: (h.add_unserved_stream("nf_2"), h.add_unserved_stream("nf_3"), h.add_fault("worker_drop", "old", 18)),
    ),
    ("held_back_token", lambda h: h.add_timed_copies(3, lambda copy: copy.time_handoff(1.7))),
    ("held_back_token", lambda h: h.add_timed_copies(3, lambda copy: copy.time_tokens({2: 0.3}))),
    ("duplicate_stream", lambda h: h.add_duplicate(receipt="nf_2")),
    ("duplicate_stream", lambda h: h.add_duplicate(status=429, receipt=None, spans=[], end=None)),
    ("duplicate_stream", lambda h: h.records.append(replace(h.request, request_index=1))),
    ("unsettled_receipt", lambda h: update(h.receipt, state="reserved")),
    ("unsettled_receipt", lambda h: update(h.wallet, reserved=20, available=0)),
    ("wrong_reservation", lambda h: update(h.receipt, reserved=10)),
    ("wrong_charge", lambda h: h.settle(16, "new", 6)),
    ("wrong_charge", lambda h: setattr(h.receipt, "token_count", 9)),
    ("wrong_reservation", lambda h: h.apply_price(reserved=60)),
    ("wrong_charge", lambda h: h.apply_price(charge=31)),
    ("wrong_payment", lambda h: h.apply_price(payment=9)),
    ("wrong_refund", lambda h: setattr(h.receipt, "refunded", 10)),
    ("charge_without_reader", lambda h: h.abandon(10, "stop")),
    ("charge_without_reader", lambda h: (h.abandon(9), update(h.new_job, emit_times=EMIT_TIMES))),
    ("wrong_wallet_balance", lambda h: update(h.wallet, balance=10, available=10)),
    ("wrong_wallet_balance", lambda h: update(h.wallet, balance=30, available=30)),
    ("overdrawn_wallet", lambda h: h.global_records.append(WalletRead("wallet", 30, 2, False, 200, 30, 40, -10))),
    ("overdrawn_wallet", lambda h: h.add_second_stream(2)),
    ("replaced_worker_output", lambda h: update(h.create, spans=[build_span(0, OLD_TOKENS[:5] + ANSWER[5:6])])),
    ("wrong_assignment", lambda h: h.records.append(replace(h.new_job, worker_id="other"))),
    ("wrong_assignment", lambda h: h.assignments.pop()),
    ("wrong_payment", lambda h: update(h.receipt, paid_worker_id="old")),
    ("wrong_payment", lambda h: h.settle(10, "new", 10)),
    ("wrong_payment", lambda h: h.reassign_same_worker("invalid")),
    ("wrong_payment", lambda h: (h.reassign_same_worker("lost"), h.settle(10, "new", 6))),
    ("wrong_payment", lambda h: (h.interrupt(15), h.settle(10, "new", 6))),
    ("wrong_claim_result", lambda h: update(h.old_claim, status="paid", amount=4)),
    ("wrong_claim_result", lambda h: update(h.new_claim, status="fenced", amount=0)),
    ("wrong_claim_result", lambda h: update(h.new_claim, status="expired", amount=0)),
    ("wrong_claim_result", lambda h: h.records.append(replace(h.new_claim, receipt="nf_unknown"))),
    ("wrong_earnings", lambda h: update(h.old_worker, earnings=4)),
    ("wrong_earnings", lambda h: update(h.new_worker, earnings=12)),
    ("unreadable_stream", lambda h: (h.abandon(8), expire_readback(h, 59), update(h, retention_seconds=60))),
    ("unreadable_stream", lambda h: (h.abandon(8), expire_readback(h, 1000), update(h, retention_seconds=3600))),
    ("foreign_cache_reuse", lambda h: h.share_worker(CacheUse(b"second", 4, RECEIPT))),
    ("shared_cache_scope", lambda h: h.share_worker(CacheUse(b"first"))),
    ("liar_paid", lambda h: h.convict_liar(0, audit_state="probation", clawed_back=0, withheld=5)),
    ("missing_refund", lambda h: h.convict_liar(0)),
    ("wrong_refund", lambda h: h.convict_liar(9)),
    ("wrong_refund", lambda h: h.convict_liar(audit_state="suspended")),
    ("wrong_wallet_balance", lambda h: (h.convict_liar(), update(h.wallet, balance=20, available=20))),
    ("wrong_clawback", lambda h: h.convict_liar(clawed_back=12)),
    ("wrong_clawback", lambda h: h.convict_liar(clawed_back=0, withheld=6)),
    ("honest_worker_penalized", lambda h: update(h.new_worker, clawed_back=6)),
    ("honest_worker_penalized", lambda h: update(h.old_worker, suspension_count=1)),
]


@pytest.mark.parametrize("name", LEGAL_CHANGES)
def test_legal_history_has_no_violation(name, tmp_path):
    history = History()
    LEGAL_CHANGES[name](history)
    assert check_history(history.write(tmp_path)).violations == []


@pytest.mark.parametrize(("rule", "change"), ILLEGAL_CHANGES, ids=[rule for rule, _ in ILLEGAL_CHANGES])
def test_broken_history_is_caught(rule, change, tmp_path):
    history = History()
    change(history)
    assert rule in check_history(history.write(tmp_path)).violation_counts_by_rule


def test_violations_are_counted_by_router_and_second(tmp_path):
    history = History()
    history.add_silence()
    history.add_duplicate(router_id="r2", longest_silence_seconds=2, longest_silence_ended_at=3.5)
    history.add_duplicate(router_id="r2", longest_silence_seconds=2, longest_silence_ended_at=3.9)
    result = check_history(history.write(tmp_path))
    assert (result.violation_counts_by_router, result.violation_counts_by_second) == ({"r0": 1, "r2": 2}, {0: 1, 1: 2})


def test_given_retention_replaces_the_recorded_one(tmp_path):
    history = History()
    history.abandon(8)
    expire_readback(history, 61)
    assert "unreadable_stream" in check_history(history.write(tmp_path)).violation_counts_by_rule
    assert check_history(tmp_path, retention_seconds=60).violations == []


def test_every_rule_has_a_broken_history():
    assert {rule for rule, _ in ILLEGAL_CHANGES} == RULE_PROMISES.keys()


def test_parallel_check_gives_the_same_capped_result(tmp_path):
    history = History()
    for _ in range(100):
        history.add_request(503)
    result = check_history(history.write(tmp_path), process_count=2)
    assert result == check_history(tmp_path, process_count=1)
    assert (result.violation_count, len(result.violations)) == (100, MAX_VIOLATIONS_PER_RULE)
    assert (result.request_count, result.stream_count, result.token_count, result.handoff_count) == (101, 1, 10, 1)


def test_checker_imports_only_the_history_format():
    modules = {
        node.module
        for path in Path(checker.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and node.module.startswith("nobleflow")
    }
    assert {name for name in modules if not name.startswith("nobleflow.bench.checker")} == {"nobleflow.bench.history"}


def test_command_exit_code_tells_correct_broken_and_unreadable_histories_apart(tmp_path):
    def run_command(*arguments):
        return subprocess.run([sys.executable, "-m", "nobleflow", "check", *arguments], capture_output=True, text=True)

    history = History()
    correct = run_command(history.write(tmp_path / "correct"), "--json")
    history.old_worker.earnings = 4
    broken = run_command(history.write(tmp_path / "broken"))
    unreadable = run_command(tmp_path)
    assert (correct.returncode, broken.returncode, unreadable.returncode) == (0, 1, 2)
    assert json.loads(correct.stdout)["violations"] == []
    assert "old: earnings=4, expected_earnings=0" in broken.stdout
