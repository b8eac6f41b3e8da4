"""The token path. Each stage handles a whole tick's tokens at once, on tables, and makes no decision.

    ingress      workers' reports -> runs, grouped by the process that leads their stream
    writers      runs -> the fence, the checks and the stop strings -> runs for the journal, grouped by segment
    token_store  committed runs -> each member's copy -> text, grouped by the process that holds each reader
    readers      text -> the bytes of server-sent events

Whatever needs a decision leaves a stage as an event for the control plane, which steers it by writing to its rows.
"""
