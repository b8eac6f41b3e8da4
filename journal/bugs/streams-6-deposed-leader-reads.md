# streams-6: a deposed leader answered from its own state (also clients-9, record-11, journal-14)

Found by each of four independent testers (a model).

## How it showed
A leader that woke from a pause reported a finished answer as in progress.

## Cause
Queries read the leader's state without proof that it still led.

## Fix
A query waits until an entry that was appended after its arrival has been applied. An idle segment appends one no-op for all
waiting queries. Heartbeat replies would not do, because they may be older than the query.

## Tests
`test_deposed_leader_does_not_answer_a_query_from_its_own_state`, `test_only_a_leader_with_a_quorum_confirms_its_leadership`.

## Cost and limits
One commit for each query of an unsettled stream; not measured. By the code, a lagging follower can still report
`is_settled: false` for an ended stream after the leader has reported true.

That breaks no promise: the tokens, the end and the charge are the same in both answers.
