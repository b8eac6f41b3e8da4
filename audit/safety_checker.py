"""Checks records against the promises that no fault may break. The names of the checks are listed in README.md."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from audit.applications.models import PRICE_LISTS
from audit.records import (
    CHANGING_MODEL,
    MODEL_FINGERPRINT,
    PRICES,
    Assignment,
    FaultRecord,
    FinalStream,
    HostRecord,
    JsonObject,
    Reading,
    Request,
    ResponseCall,
)
from audit.responses_client import extract_text
from audit.tokens import (
    CONTEXT_TOKENS,
    FORBIDDEN_BIT,
    build_text,
    build_token_id,
    extend_checksum,
    get_answer_length,
    parse_author_index,
)

RETENTION_SECONDS = 600


@dataclass
class Verdict:
    checked_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    inconclusive: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def require(self, check: str, condition: object, subject: str, **evidence: object) -> bool:
        self.checked_counts[check] += 1
        if not condition:
            self.violations[check].append(f"{subject} {evidence}")
        return bool(condition)


def list_token_ids(reading: Reading) -> list[int]:
    return [token_id for event in reading.events for token_id in event.token_ids]


def merge_resumed_epochs(assignments: list[JsonObject]) -> list[JsonObject]:
    """Omit each epoch in which a worker continued its own stream. After invalid output, it may not do so."""
    return assignments[:1] + [
        successor
        for previous, successor in itertools.pairwise(assignments)
        if successor["worker_id"] != previous["worker_id"] or successor["cause"] == "invalid"
    ]


DEFAULT_PRICE = {"output_credits_per_token": 1, "prompt_credits_per_thousand_tokens": 0, "worker_share_percent": 100}
USAGE_SUMS = "prompt_token_count", "token_count", "charged", "refunded", "paid_amount"


def compute_charge(price: JsonObject, prompt_token_count: int, token_count: int) -> int:
    prompt_credits = (prompt_token_count * price.get("prompt_credits_per_thousand_tokens", 0) + 999) // 1000
    return token_count and prompt_credits + token_count * price.get("output_credits_per_token", 1)


class SafetyChecker:
    def __init__(self, hosts: list[HostRecord], faults: FaultRecord | None, verdict: Verdict) -> None:
        self.hosts = hosts
        self.faults = faults
        self.require = verdict.require
        self.assignments: dict[str, list[Assignment]] = defaultdict(list)
        calls = [call for host in hosts for call in host.response_calls]
        self.deleted_receipts = {call.response["id"] for call in calls if call.deletion_status}
        self.fingerprints: dict[str, str] = {}
        for worker in (worker for host in hosts for worker in host.workers):
            self.fingerprints[worker.worker_id] = worker.fingerprint
            for assignment in worker.assignments:
                self.assignments[assignment.receipt].append(assignment)

    def check_all(self) -> None:
        self.require("coverage", self.hosts, "no host record")
        if self.faults:
            self.require("nodes_recover", not self.faults.failures, "cluster", failures=self.faults.failures[:3])
        for host in self.hosts:
            self.require("coverage", any(request.end_time for request in host.requests), "no stream ended")
            self.check_prices(host)
            for request in host.requests:
                self.check_request(host, request)
            self.check_response_calls(host)
            for receipt in host.final_streams.keys() - self.deleted_receipts:
                self.check_settlement(host, receipt, host.final_streams[receipt], host.ledger_receipts.get(receipt))
            for call in host.response_calls:
                if call.deletion_status:
                    self.check_deleted_settlement(call, host.ledger_receipts.get(call.response["id"]))
            self.check_wallets(host)
            self.check_earnings(host)
        receipts_by_prompt = defaultdict(set)
        # A worker can see a receipt that is then withdrawn. It reaches no client, and the ledger does not list it.
        known_receipts = {receipt for host in self.hosts for receipt in host.ledger_receipts}
        known_receipts |= {r.receipt for host in self.hosts for request in host.requests for r in request.readings}
        for receipt in self.assignments.keys() & known_receipts:
            assignments = self.assignments[receipt]
            # The retry of a ResponseCall may start again, if the first attempt was free.
            if get_answer_length(assignments[0].prompt) != CONTEXT_TOKENS:
                receipts_by_prompt[tuple(assignments[0].prompt)].add(receipt)
        for prompt, receipts in receipts_by_prompt.items():
            self.require("idempotency", len(receipts) == 1, f"{prompt=}", receipts=receipts)

    def check_request(self, host: HostRecord, request: Request) -> None:
        receipt = request.receipt
        for reading in request.readings:
            allowed = (0, 200, 402, 429, 503) if reading.purpose == "create" else (0, 200, 503)
            is_expired = reading.status == 410 and reading.close_time > request.end_time + RETENTION_SECONDS
            is_allowed = reading.status in allowed or is_expired
            self.require("status", is_allowed, receipt, time=reading.close_time, error=reading.error)
        if not receipt:
            return
        receipts = {reading.receipt for reading in request.readings if reading.receipt}
        self.require("idempotency", len(receipts) == 1, receipt, receipts=receipts)
        self.require("idempotency", request.conflict_status != 200, receipt, conflict_status=request.conflict_status)
        self.require("explicit_end", request.end_time, receipt, last_error=request.readings[-1].error)
        row = host.ledger_receipts.get(receipt, {})
        reserved = compute_charge(host.prices.get(request.model, {}), len(request.prompt), request.max_tokens)
        is_reserved = (row.get("wallet_id"), row.get("reserved")) == (request.wallet_id, reserved)
        is_reserved &= row.get("model", request.model) == request.model
        is_before_log = self.faults and request.readings[0].start_time < self.faults.upgrade_time  # Its count is 0.
        is_reserved &= row.get("prompt_token_count", 0) in (len(request.prompt), 0 if is_before_log else None)
        self.require("reservation", is_reserved, receipt, row=row, max_tokens=request.max_tokens)
        for status, response in request.receipt_responses:
            self.require("reservation", response.get("reserved") == reserved, receipt, status=status)
            if response.get("state") == "settled":
                self.require("settled_once", response.items() <= row.items(), receipt, earlier=response, final=row)

        final = host.final_streams.get(receipt)
        is_readable = final and final.reading.end and final.details
        if not self.require("retention", is_readable, receipt, error=final and final.reading.error):
            return
        token_ids = list_token_ids(final.reading)
        worker_ids = [assignment["worker_id"] for assignment in final.details["assignments"]]
        fingerprints = {self.fingerprints[worker_id] for worker_id in worker_ids if worker_id in self.fingerprints}
        self.require("same_model", len(fingerprints) <= 1, receipt, worker_ids=worker_ids)
        for reading in [*request.readings, final.reading]:
            self.check_reading(receipt, reading, token_ids, final.reading.end)
            if fingerprints or request.model != CHANGING_MODEL:  # Otherwise all its authors are on other hosts.
                self.check_text(receipt, reading, min(fingerprints, default=MODEL_FINGERPRINT))
        self.check_end(request, final)
        self.check_authors(request, token_ids, final.details["assignments"])

    def check_reading(self, receipt: str, reading: Reading, token_ids: list[int], end: JsonObject) -> None:
        subject = f"{receipt} from {reading.router_url} at {reading.start_time:.2f}"
        offset, is_consecutive = reading.first_offset, True
        for event in reading.events:
            is_consecutive &= event.offset == offset and event.event_id == offset + len(event.token_ids) - 1
            offset += len(event.token_ids)
        self.require("exact_resume", is_consecutive, subject, first_offset=reading.first_offset)
        received = list_token_ids(reading)
        is_preserved = received == token_ids[reading.first_offset : offset]
        self.require("durability", is_preserved, subject, next_offset=offset, final_count=len(token_ids))
        if reading.end:
            is_same = reading.end == end and offset == end["token_count"] and reading.error != "event_after_end"
            self.require("same_end", is_same, subject, end=reading.end, final_end=end, next_offset=offset)

    def check_text(self, receipt: str, reading: Reading, fingerprint: str) -> None:
        texts = [text for event in reading.events for text in event.texts]
        expected = [build_text(token_id, fingerprint) for token_id in list_token_ids(reading)]
        self.require("text", texts == expected, f"{receipt} from {reading.router_url} at {reading.start_time:.2f}")

    def check_response_calls(self, host: HostRecord) -> None:
        for call in host.response_calls:
            receipt = call.response.get("id", "")
            evidence = {"receipt": receipt, "time": call.end_time, "status": call.status}
            if "no_replacement" in str(call.response.get("error")):
                continue  # `needless_interruption` checks its cause, and `not_received` or `charge` its cost.
            if not self.require("status", call.status == 200, call.prompt, **evidence, response=call.response):
                continue
            charged = host.ledger_receipts.get(receipt, {}).get("charged")
            if not self.require("charge", charged == call.max_tokens, call.prompt, **evidence, charged=charged):
                continue
            final = host.final_streams[receipt].reading
            if call.deletion_status:
                is_deleted = call.deletion_status in (200, 404) and final.status == 404
                self.require("deletion", is_deleted, call.prompt, **evidence, final_status=final.status)
            else:
                expected = "".join(map(build_text, list_token_ids(final)))
                self.require("commit_first", extract_text(call.response) == expected, call.prompt, **evidence)
        received = {call.response.get("id") for call in host.response_calls}
        for receipt, row in host.ledger_receipts.items():
            if row["wallet_id"] == host.responses_wallet_id:
                self.require("not_received", receipt in received or row["charged"] == row["refunded"], receipt, row=row)

    def check_end(self, request: Request, final: FinalStream) -> None:
        end, answer_length = final.reading.end, get_answer_length(request.prompt)
        token_count = end["token_count"]
        is_justified = {
            "length": token_count == request.max_tokens,
            "stop": token_count == answer_length,
            "cancelled": request.cancel_time > 0,
            "abandoned": request.behavior != "background",
            None: "no_replacement" in str(end.get("error")),
        }.get(end.get("reason"))
        is_bounded = token_count <= min(request.max_tokens, answer_length)
        self.require("end_reason", is_justified and is_bounded, request.receipt, end=end, behavior=request.behavior)
        for other_end in filter(None, [final.details["end"], request.cancel_response]):
            self.require("same_end", end.items() <= other_end.items(), request.receipt, end=end, other=other_end)

    def check_authors(self, request: Request, token_ids: list[int], assignments: list[JsonObject]) -> None:
        receipt = request.receipt
        forbidden_offsets = [offset for offset, token_id in enumerate(token_ids) if token_id & FORBIDDEN_BIT]
        self.require("forged_tokens", not forbidden_offsets, receipt, offsets=forbidden_offsets[:5])
        worker_ids = [assignment["worker_id"] for assignment in assignments]
        epochs = [assignment["epoch"] for assignment in assignments]
        is_ordered = epochs == sorted(set(epochs)) and len(set(worker_ids)) == len(merge_resumed_epochs(assignments))
        self.require("epochs", is_ordered, receipt, assignments=assignments)

        expected_ids: list[int] = []
        expected_assignments = set()
        checksum = extend_checksum(0, request.prompt)
        end_offsets = [assignment["start_offset"] for assignment in assignments[1:]] + [len(token_ids)]
        for worker_id, epoch, end_offset in zip(worker_ids, epochs, end_offsets, strict=False):
            expected_assignments.add((worker_id, epoch, len(expected_ids), checksum))
            author_index = parse_author_index(worker_id)
            while len(expected_ids) < end_offset:
                expected_ids.append(build_token_id(checksum, author_index))
                checksum = extend_checksum(checksum, expected_ids[-1:])
        self.require("fencing", token_ids == expected_ids, receipt, assignments=assignments)
        for seen in self.assignments.get(receipt, []):
            observed = (seen.worker_id, seen.epoch, seen.start_offset, seen.prefix_checksum)
            self.require("prefix", observed in expected_assignments, receipt, seen=observed, journal=assignments)

    def check_prices(self, host: HostRecord) -> None:
        """The expected amounts use the prices that a router listed, so those must be the configured ones."""
        configured = {} if self.faults and self.faults.is_upgrade else PRICES
        for model in (host.prices.keys() | PRICES.keys()) - PRICE_LISTS[0].keys():
            price, expected = (DEFAULT_PRICE | prices.get(model, {}) for prices in (host.prices, configured))
            self.require("charge", expected.items() <= price.items(), model, price=price, expected=expected)

    def check_settlement(self, host: HostRecord, receipt: str, final: FinalStream, row: JsonObject | None) -> None:
        if not self.require("settled_once", row and row["state"] == "settled", receipt, row=row):
            return
        end = final.reading.end
        if not end or not final.details:
            self.require("retention", not row["charged"], receipt, row=row, error=final.reading.error)
            return
        token_count = len(list_token_ids(final.reading))
        # `reservation` compares these two fields with the request.
        price, prompt_token_count = host.prices.get(row.get("model"), {}), row.get("prompt_token_count", 0)
        expected = compute_charge(price, prompt_token_count, token_count), token_count
        self.require("charge", (row["charged"], row["token_count"]) == expected, receipt, row=row, expected=expected)
        last = merge_resumed_epochs(final.details["assignments"])[-1] if final.details["assignments"] else None
        own_count = token_count - last["start_offset"] if last and "reason" in end else 0
        amount = compute_charge(price, prompt_token_count, own_count) * price.get("worker_share_percent", 100) // 100
        is_right = (row["paid_amount"] or 0) == amount and (not amount or row["paid_worker_id"] == last["worker_id"])
        self.require("payee", is_right, receipt, row=row, last=last, end=end)

    def check_deleted_settlement(self, call: ResponseCall, row: JsonObject | None) -> None:
        """The journal's assignments are gone, so the workers' records name the payee."""
        receipt = call.response["id"]
        if not self.require("settled_once", row and row["state"] == "settled", receipt, row=row):
            return
        seen = sorted(self.assignments.get(receipt, []), key=lambda assignment: assignment.epoch)
        amount, payee_id = row["paid_amount"] or 0, row["paid_worker_id"]
        if call.response.get("error"):
            is_right = not amount
        elif payee_id in self.fingerprints:
            own_offsets = [assignment.start_offset for assignment in seen if assignment.worker_id == payee_id]
            is_right = own_offsets and seen[-1].worker_id == payee_id and amount == row["charged"] - own_offsets[0]
        else:  # The payee is on another host, or the last epoch has no token.
            is_right = amount or any(assignment.start_offset == row["charged"] for assignment in seen)
        self.require("payee", is_right, receipt, row=row, workers=[assignment.worker_id for assignment in seen])

    def check_wallets(self, host: HostRecord) -> None:
        received_receipts = {request.receipt for request in host.requests}
        received_receipts.update(call.response.get("id") for call in host.response_calls)
        for wallet in host.wallets:
            wallet_id, final = wallet.wallet_id, wallet.final
            rows = [row for row in host.ledger_receipts.values() if row["wallet_id"] == wallet_id]
            balance = wallet.deposited - sum(row["charged"] - row["refunded"] for row in rows)
            is_exact = (final.get("balance"), final.get("reserved")) == (balance, 0)
            self.require("balance", is_exact, wallet_id, expected_balance=balance, final=final)
            if usage := host.usage.get(wallet_id):
                sums = {name: sum(row[name] for row in rows) for name in USAGE_SUMS} | {"request_count": len(rows)}
                self.require("usage", sums.items() <= usage.items(), wallet_id, usage=usage, expected=sums)
            for sample in filter(None, [*wallet.samples, final]):
                is_covered = 0 <= sample["reserved"] <= sample["balance"] and sample["available"] >= 0
                self.require("non_negative", is_covered, wallet_id, sample=sample)
            for row in rows:
                # These clients make no keyless SDK retries, so only a receipt that nobody got is refunded, in full.
                amounts = (0,) if row["receipt"] in received_receipts else (0, row["charged"])
                self.require("refund", row["refunded"] in amounts, row["receipt"], row=row)
            if wallet_id == host.responses_wallet_id:
                continue  # `not_received` checks its other receipts.
            requests = [request for request in host.requests if request.wallet_id == wallet_id]
            known_receipts = {request.receipt for request in requests}
            unknown_count = sum(
                not request.receipt and any(reading.status in (0, 200, 503) for reading in request.readings)
                for request in requests
            )
            extra_rows = [row for row in rows if row["receipt"] not in known_receipts]
            self.require("no_extra_receipt", len(extra_rows) <= unknown_count, wallet_id, rows=extra_rows[:3])
        self.require("ledger_audit", host.ledger_audit.get("is_balanced"), "ledger", audit=host.ledger_audit)

    def check_earnings(self, host: HostRecord) -> None:
        paid_amounts: Counter[str] = Counter()
        for row in host.ledger_receipts.values():
            paid_amounts[row["paid_worker_id"]] += row["paid_amount"] or 0
        for worker in host.workers:
            worker_id = worker.worker_id
            expected = paid_amounts[worker_id]
            self.require("earnings", worker.earnings == expected, worker_id, actual=worker.earnings, expected=expected)
            for claim in worker.claims:
                row = host.ledger_receipts.get(claim.receipt, {})
                amount = row["paid_amount"] if row.get("paid_worker_id") == worker_id else 0
                is_paid_epoch = claim.epoch in self.list_paid_epochs(host, claim.receipt, worker_id)
                if claim.status == "paid":
                    is_true = claim.amount == amount and is_paid_epoch
                elif claim.status == "expired":
                    is_true = claim.receipt in self.deleted_receipts
                else:
                    is_true = claim.status == "fenced" and not (amount and is_paid_epoch)
                self.require("claims", is_true, claim.receipt, claim=claim, row=row)

    def list_paid_epochs(self, host: HostRecord, receipt: str, worker_id: str) -> list[int]:
        """A worker that continued its own stream is told the total for each of its epochs."""
        final = host.final_streams.get(receipt)
        if not (final and final.reading.end and final.details):  # It is deleted, so only the workers' records remain.
            return [seen.epoch for seen in self.assignments.get(receipt, []) if seen.worker_id == worker_id]
        assignments = final.details["assignments"] if "reason" in final.reading.end else []
        last_entries = itertools.takewhile(lambda entry: entry["worker_id"] == worker_id, reversed(assignments))
        return [entry["epoch"] for entry in last_entries]
