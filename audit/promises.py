"""The promises, and the checks that decide each. README.md describes the checks."""

from audit.safety_checker import Verdict

PROMISES = {
    "A replacement continues at exactly the next token": "exact_continuation prefix text same_model",
    "A client resumes on any router, with nothing repeated or skipped": "exact_resume sdk_resume status",
    "Only journaled tokens are sent, and they stay readable": "durability commit_first retention",
    "Every stream has one explicit end": "explicit_end same_end end_reason no_silent_cut",
    "Interrupted only after 10 s without a replacement": "earliest_interruption needless_interruption preemption",
    "Reserved at acceptance, settled once, for the delivered tokens": "charge reservation settled_once reported_usage",
    "A call pays once, and only for an answer that it gets": "one_bill not_received refund no_extra_receipt",
    "One idempotency key is one stream": "idempotency",
    "Wallets are exact, and never negative": "balance non_negative ledger_audit",
    "Billing pauses without a reader, for the resume window": "billing_pause resume_window close_cancels",
    "A replaced worker's output reaches no client": "fencing forged_tokens epochs",
    "Only the last worker of a done stream earns": "payee earnings claims",
    "A worker that re-attaches within 3 s keeps its streams": "reattachment",
    "A plain SDK behind HAProxy gets the journal's answer": "sdk_answer",
    "It notices neither a failed worker nor a planned restart": "hidden_faults",
    "A later turn has exactly its own conversation": "conversation cache_scope",
    "Tool calls and JSON stay valid, with stable call ids": "valid_structure call_ids",
    "The price is that at acceptance, by the router's count": "price prompt_count",
    "A key's budget, models and rates hold": "budget allowed_models rates",
    "Usage reports equal the receipts": "usage",
    "A payout applies once": "payouts",
    "An invitation enrolls exactly its number of volunteers": "invitation",
    "Audits leave honest workers alone": "honest_workers",
    "A liar ends with nothing, and each reversal applies once": "liars reversal",
    "A deleted response is unreadable": "deletion",
    "A rolling upgrade from 0.5.0 fails no call": "upgrade",
    "Nodes recover from intact, old and empty disks": "nodes_recover coverage",
    "Responses, keepalives and interruptions are on time": "response_time keepalive latest_interruption",
}


def print_promises(verdicts: list[Verdict]) -> bool:
    """Print a verdict for each promise, and return whether all were exercised and held."""
    promises = {promise: checks.split() for promise, checks in PROMISES.items()}
    listed_checks = {check for checks in promises.values() for check in checks}
    unlisted_checks = {check for verdict in verdicts for check in verdict.checked_counts} - listed_checks
    assert not unlisted_checks, f"{unlisted_checks=} belong to no promise"
    results = []
    print(f"{'verdict':13}{'checked':>9}{'violated':>10}{'inconclusive':>14}  promise")
    for promise, checks in promises.items():
        checked_count = sum(verdict.checked_counts[check] for verdict in verdicts for check in checks)
        violated_count = sum(len(verdict.violations.get(check, [])) for verdict in verdicts for check in checks)
        inconclusive_count = sum(len(verdict.inconclusive.get(check, [])) for verdict in verdicts for check in checks)
        is_exercised = any(verdict.checked_counts[checks[0]] for verdict in verdicts)
        results.append("VIOLATED" if violated_count else "held" if is_exercised else "NOT CHECKED")
        print(f"{results[-1]:13}{checked_count:9}{violated_count:10}{inconclusive_count:14}  {promise}")
    return set(results) == {"held"}
