"""Explains a worker's standing to its volunteer: what each penalty means, and what to do about it."""

from nobleflow.protocol.standing import (
    DUPLICATE_CAUSE,
    INTERRUPTED_CAUSE,
    REVOKED_CAUSE,
    WorkerConnectionStatus,
    WorkerStatus,
)

_MIN_REPORTED_GAP_COUNT = 3
_NETWORK_ADVICE = "Prefer a cable to Wi-Fi, and keep the machine from sleeping."
_LOAD_ADVICE = "Use fewer --slots, and run `nobleflow pause` while another program needs the GPU."
_SERVER_ADVICE = "Update Nobleflow and llama.cpp, and omit --llama-server so that the worker runs the server."

_UNPAID_EXPLANATIONS = {
    "lost": "the worker stopped, disconnected or failed the answer. Leave with Ctrl-C, and check for errors.",
    "silent": f"the connection fell silent. {_NETWORK_ADVICE}",
    "detached": "the worker lost its router and reached no other in time. Allow its connections to every router.",
    "overdue": f"a step took much longer than predicted. {_LOAD_ADVICE}",
    "stalled": f"the answer made no progress. {_LOAD_ADVICE}",
    "slow": f"the worker was far slower than the others, or its first token was late. {_LOAD_ADVICE}",
    "notice": "you left or paused before it ended. That has no other penalty.",
    "invalid": f"the output broke the protocol's rules. {_SERVER_ADVICE}",
    "preempted": "the routers gave its slot to another answer. You need do nothing.",
    INTERRUPTED_CAUSE: f"the worker failed or left, and no other could continue. {_NETWORK_ADVICE}",
    REVOKED_CAUSE: "the credential was revoked or replaced before it ended. Ask the operator.",
}
_QUARANTINE_EXPLANATIONS = {
    "no_progress": f"its answers made no progress. {_LOAD_ADVICE}",
    "disconnected": f"it repeatedly disconnected before an answer's first token. {_NETWORK_ADVICE}",
    "failed": "it failed answers that other workers could write. Check its output for errors of llama-server.",
    DUPLICATE_CAUSE: "two workers used its credential. Stop one of them, or give each its own credential.",
}
_AUDIT_RESTRICTIONS = {
    "suspended": (
        "Suspended: an answer failed an audit, so the worker gets no answers for a time. Leave it running, because it "
        "then reconnects. Check that it runs the model's own file, without options that change the output, on a "
        "stable GPU. Another failure takes back the withheld pay."
    ),
    "convicted": (
        "Convicted: answers failed audits repeatedly, so their pay was taken back and the worker gets no answers. "
        "If that is a mistake, ask the operator for a pardon."
    ),
}


def explain_unpaid_answer(cause: str | None) -> str:
    return _UNPAID_EXPLANATIONS.get(cause or "", "it was handed off or interrupted, and the cause is not recorded.")


def list_restrictions(status: WorkerStatus) -> dict[str, str]:
    """Return a message for each kind of restriction that the worker has, or has recently had."""
    messages = {}
    if status.audit_state in _AUDIT_RESTRICTIONS:
        messages["audit"] = _AUDIT_RESTRICTIONS[status.audit_state]
    if status.withheld:
        remedy = "Later audits release them, or else a week without answers. You need do nothing."
        messages["withheld"] = f"Withheld: {status.withheld:,} credits cannot be paid out yet. " + (
            "The outcome of the audits decides." if "audit" in messages else remedy
        )
    if quarantine := status.quarantine:
        cause = quarantine.last_cause
        explanation = _QUARANTINE_EXPLANATIONS.get(cause, f"its output broke the protocol's rules. {_SERVER_ADVICE}")
        state = f"lasts another {quarantine.remaining_seconds} s" if quarantine.remaining_seconds else "has ended"
        messages["quarantine"] = f"Quarantine {quarantine.count} ({cause}) {state}: {explanation}"
    if connection := status.connection:
        if connection.slot_count < connection.declared_slot_count:
            messages["slot_limit"] = _explain_slot_limit(connection)
        if connection.gap_count >= _MIN_REPORTED_GAP_COUNT:
            messages["gaps"] = (
                f"The connection fell silent {connection.gap_count} times in 30 minutes, so the worker may get fewer "
                f"answers. {_NETWORK_ADVICE}"
            )
    return messages


def describe_standing(status: WorkerStatus) -> list[str]:
    unpaid_counts, state = status.count_unpaid_answers(), "not connected"
    if connection := status.connection:
        state = (
            f"connected to router {connection.router_id} for model {connection.model}, with "
            f"{connection.used_slot_count} of {connection.slot_count} slots in use"
        )
    return [
        f"Worker {status.worker_id} is {state}.",
        f"Credits: {status.earnings:,} earned, {status.paid_out:,} paid out, {status.clawed_back:,} clawed back, "
        f"{status.balance:,} owed to you.",
        *([f"Audit state: {status.audit_state}."] if status.audit_state else []),
        f"Unpaid answers: {sum(unpaid_counts.values()):,}.",
        *(f"  {count:,} ({cause}): {explain_unpaid_answer(cause)}" for cause, count in unpaid_counts.items()),
        *(list_restrictions(status).values() or ["The worker has no restriction."]),
    ]


def _explain_slot_limit(connection: WorkerConnectionStatus) -> str:
    message = f"Slot limit: the router uses {connection.slot_count} of your {connection.declared_slot_count} slots."
    if connection.slot_count < connection.max_slots:
        message += " Each completed answer adds one."
    if connection.max_slots < connection.declared_slot_count:
        message += f" Your credential allows {connection.max_slots}; ask the operator to reissue it with --max-slots."
    return message
