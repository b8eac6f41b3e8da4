"""What an ended stream of an audited model tells the ledger."""

from nobleflow.protocol.audits import SettledAnswer, StreamAudit
from nobleflow.streams.state import StreamState


def describe_answer(state: StreamState, audit: StreamAudit) -> SettledAnswer:
    if state.refusing_worker_ids:
        return SettledAnswer(audit, list(state.refusing_worker_ids), is_refusal=True)
    worker_ids, end_offset = set(), state.token_count + state.has_stop_token
    for assignment in reversed(state.assignments):
        if assignment.start_offset < end_offset:
            worker_ids.add(assignment.worker_id)
        end_offset = assignment.start_offset
    return SettledAnswer(audit, sorted(worker_ids))
