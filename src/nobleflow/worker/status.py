"""What a volunteer sees: one event for each change, and running totals."""

import shlex
from collections.abc import Callable

from msgspec import Struct

from nobleflow.protocol.worker import ClaimResult, ClaimStatus, Earnings, Rejected, ServedModel, Welcome
from nobleflow.worker.interface import WorkerObserver
from nobleflow.worker.job import Job
from nobleflow.worker.standing import explain_unpaid_answer, list_restrictions


class Event(Struct, tag_field="event"):
    def describe(self) -> str:
        raise NotImplementedError


class Connected(Event, tag="connected"):
    worker_id: str
    router_id: str
    url: str

    def describe(self) -> str:
        return f"Connected to router {self.router_id} at {self.url} as {self.worker_id}."


class Disconnected(Event, tag="disconnected"):
    reason: str

    def describe(self) -> str:
        return f"No connection ({self.reason}). Retrying."


class ClaimAnswered(Event, tag="claim"):
    receipt: str
    epoch: int
    status: ClaimStatus
    amount: int
    cause: str | None = None

    def describe(self) -> str:
        if self.status == "paid":
            return f"Earned {self.amount:,} credits for {self.receipt}."
        if self.status == "fenced":
            return f"Earned nothing for {self.receipt}: {explain_unpaid_answer(self.cause)}"
        if self.status == "refused":
            return f"Earned nothing for {self.receipt}: the ledger refused its settlement. Tell the operator."
        return f"The routers no longer store {self.receipt}; the ledger has any pay for it."


class LifetimeEarnings(Event, tag="lifetime"):
    """The ledger's totals, over all runs."""

    earned: int
    paid_out: int
    clawed_back: int

    def describe(self) -> str:
        clawback = f", {self.clawed_back:,} clawed back" if self.clawed_back else ""
        return f"Lifetime: {self.earned:,} credits earned, {self.paid_out:,} paid out{clawback}."


class Restricted(Event, tag="restricted"):
    """The worker gets less work or pay than it could."""

    kind: str
    message: str

    def describe(self) -> str:
        return self.message


class Enrolled(Event, tag="enrolled"):
    worker_id: str
    path: str

    def describe(self) -> str:
        return f"Joined as {self.worker_id}. Your earnings belong to the credential in {self.path}, so back it up."


class JoinDelayed(Event, tag="join_delayed"):
    reason: str

    def describe(self) -> str:
        return f"Cannot join yet ({self.reason}). Retrying."


class Departing(Event, tag="departing"):
    job_count: int

    def describe(self) -> str:
        return f"Leaving when {self.job_count} jobs have moved to other workers. Press Ctrl-C again to leave now."


class Paused(Event, tag="paused"):
    def describe(self) -> str:
        return "Paused until `nobleflow resume`."


class Resumed(Event, tag="resumed"):
    def describe(self) -> str:
        return "Resumed."


class SlotsLimited(Event, tag="slots_limited"):
    server_slot_count: int
    slot_count: int = 1
    extra_sequence_count: int = 0

    def describe(self) -> str:
        extras = f" {self.extra_sequence_count} more answers may join while they fit." * bool(self.extra_sequence_count)
        return (
            f"Using {self.slot_count} of llama-server's {self.server_slot_count} slots, because they may share one "
            f"context.{extras} To use N, start it with --parallel N and without --kv-unified, and give this worker "
            "--slots N."
        )


class HostCacheEnabled(Event, tag="host_cache_enabled"):
    byte_count: int
    token_count: int
    save_tokens_per_second: int

    def describe(self) -> str:
        return (
            f"Keeping up to {self.token_count:,} tokens of conversations in {self.byte_count >> 20:,} MiB of memory. "
            f"Saving them runs at {self.save_tokens_per_second:,} tokens/s."
        )


class HostCacheDisabled(Event, tag="host_cache_disabled"):
    reason: str

    def describe(self) -> str:
        return f"Keeping conversations only in idle slots, because {self.reason}."


class ContextLimited(Event, tag="context_limited"):
    context_tokens: int
    server_context_tokens: int

    def describe(self) -> str:
        return (
            f"Using {self.context_tokens:,} of the {self.server_context_tokens:,} tokens of each slot's context, "
            "as the routers ask. A smaller --ctx-size would save memory."
        )


class Probing(Event, tag="probing"):
    reason: str

    def describe(self) -> str:
        return f"Comparing llama-server's output with the reference server's, because {self.reason}."


class Downloading(Event, tag="downloading"):
    url: str
    received_byte_count: int
    byte_count: int

    def describe(self) -> str:
        share = self.received_byte_count / self.byte_count
        return (
            f"Downloading [{'#' * int(20 * share):.<20}] {share:.0%} of {self.byte_count >> 20:,} MiB from {self.url}"
        )


class ServerStarting(Event, tag="server_starting"):
    command: list[str]

    def describe(self) -> str:
        return f"Starting {shlex.join(self.command)}"


class Waiting(Event, tag="waiting"):
    reason: str

    def describe(self) -> str:
        return f"Offering no slots until llama-server answers ({self.reason})."


class CredentialChanged(Event, tag="credential_changed"):
    path: str

    def describe(self) -> str:
        return f"Using the new credential in {self.path}."


class CredentialRefused(Event, tag="credential_refused"):
    reason: str

    def describe(self) -> str:
        return f"Trying another credential, because {self.reason}."


class RenewalFailed(Event, tag="renewal_failed"):
    path: str
    reason: str

    def describe(self) -> str:
        return f"The credential will expire, and its renewal cannot be written to {self.path}: {self.reason}"


class Totals(Event, tag="status"):
    """Since this process started."""

    is_connected: bool = False
    used_slot_count: int = 0
    slot_count: int = 0
    generated_token_count: int = 0
    paid_job_count: int = 0
    unpaid_job_count: int = 0
    pending_job_count: int = 0
    """Jobs whose pay this worker has not learned. The ledger pays them all the same."""
    earned_credits: int = 0

    def describe(self) -> str:
        pending = f" {self.pending_job_count:,} more answers are not counted yet." if self.pending_job_count else ""
        return (
            f"{'Online' if self.is_connected else 'Offline'}: {self.used_slot_count} of {self.slot_count} slots in "
            f"use, {self.generated_token_count:,} tokens generated, {self.paid_job_count:,} answers paid and "
            f"{self.unpaid_job_count:,} unpaid, {self.earned_credits:,} credits earned.{pending}"
        )


class StatusObserver(WorkerObserver):
    def __init__(self, print_event: Callable[[Event], None]) -> None:
        self.totals = Totals()
        self.rejection_message: str | None = None
        self.duplicate_message: str | None = None
        self.served_models: list[ServedModel] = []
        """Of all routers that have refused the model since the last welcome, the latest first."""
        self.expects_refusal = False
        """The worker connects only to learn `served_models`."""
        self.renewed_credential: str | None = None
        self._print_event = print_event
        self._is_outage_reported = False
        self._refusal_messages: set[str] = set()
        self._connection: Connected
        self._earnings: LifetimeEarnings | None = None
        self._restrictions: dict[str, str] = {}

    def handle_connected(self, url: str, welcome: Welcome) -> None:
        self._connection = Connected(welcome.worker_id, welcome.router_id, url)
        self.served_models = []
        self._refusal_messages.clear()
        self.handle_recovered()

    def handle_recovered(self) -> None:
        self._is_outage_reported = False
        self._print_event(self._connection)

    def handle_disconnected(self, reason: str) -> None:
        if not self._is_outage_reported and not (self.expects_refusal and self.served_models):
            self._is_outage_reported = True
            self._print_event(Disconnected(reason))

    def handle_refusal(self, refusal: Rejected) -> None:
        if not refusal.is_permanent and refusal.message not in self._refusal_messages:
            self._refusal_messages.add(refusal.message)
            self._is_outage_reported = False  # An earlier failure must not hide this cause, such as a suspension.
        models = refusal.served_models
        earlier_models = [model for model in self.served_models if model not in models]
        self.served_models = [*models, *earlier_models] if models else []

    def handle_rejected(self, message: str) -> None:
        self.rejection_message = message

    def handle_duplicate(self, message: str) -> None:
        self.duplicate_message = message

    def handle_earnings(self, earnings: Earnings) -> None:
        self.renewed_credential = earnings.renewed_credential
        if (event := LifetimeEarnings(earnings.earned, earnings.paid_out, earnings.clawed_back)) != self._earnings:
            self._earnings = event
            self._print_event(event)
        restrictions = list_restrictions(earnings.standing) if earnings.standing else {}
        for kind, message in restrictions.items():
            if message != self._restrictions.get(kind):
                self._print_event(Restricted(kind, message))
        self._restrictions = restrictions

    def handle_job_removed(self, job: Job) -> None:
        self.totals.generated_token_count += len(job.token_ids)

    def handle_claim_result(self, result: ClaimResult) -> None:
        if result.status == "pending":
            return
        self.totals.paid_job_count += result.status == "paid"
        self.totals.unpaid_job_count += result.status in ("fenced", "refused")
        self.totals.earned_credits += result.amount
        self._print_event(ClaimAnswered(result.receipt, result.epoch, result.status, result.amount, result.cause))
