# routing-6: slow disks stop open streams completely

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

Each sync takes 1.5 s on all three routers, or 1.7 s on two of them. Every write succeeds.

Expected: Tokens arrive every few seconds. Got: Each reader gets `unavailable` within 7 s. Every resume on every router
then gets 503 "this router cannot reach the stream's quorum", and no token arrives until the disks are quick again.

Runs on real processes: 4 of 4 (38 to 41 of 45 s without a token), and 3 of 3 on two routers (45 s). Syncs of 1.2 s showed
it in 3 of 3, and syncs of 0.9 s did not in one run. The control (0.4 s) passed 3 of 3.

## Cause

Two fixed timeouts are shorter than a commit on a tolerated disk. (1) A commit can wait for two writes, and the start of
a log file adds syncs, so `Leadership.is_stalled` (`journal/consensus/leadership.py`, 3 s) releases all streams about
every 10 s. (2) A resume needs `QueryTable.check_deletion` (`streams/readers/queries.py`), which needs a committed no-op
within `SEARCH_TIMEOUT_SECONDS` (1.3 s). It asks the ledger only if the leader is busy with a takeover. So (2) never
succeeds, also after a plain disconnect, and `GET /v1/streams/{receipt}/assignments` fails in the same way.

## Fix

Gossip already says which processes have a slow disk that [is tolerated](../slow-disks.md). While one has, every process
expects slow commits: a leader waits 9 s for one, which is three of the slowest tolerated writes, a resume asks the ledger
about a deletion instead of the leader, and a query waits for up to 4 s. The find's script now passes in both forms.

The cost, only while slow disks are tolerated, is one lookup in the ledger for each resume, and a leader that cannot commit for another reason
releases its streams 6 s later. A query that needs the leader still fails if its commit takes over 4 s. Confirming leadership by
heartbeats would avoid that write, but changes the protocol, and was not tried.

## Test

`test_stream_flows_and_resumes_while_every_write_takes_1_7_seconds`, in `tests/simulation/router/test_slow_router.py`.
