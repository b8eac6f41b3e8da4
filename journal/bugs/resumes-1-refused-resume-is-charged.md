# resumes-1: a resume that gets 503 is charged for the worker's backlog

Status: fixed

Found by an independent test of the [faster takeover](../takeover-latency.md) (run by a model). No release has the bug.

## How it showed

A client read 5 tokens and left. It resumed at the leader just after that had stopped hearing its followers, and got 503. It was charged for 129 to 141 tokens, in 6 of 6 runs.
Release 0.6.0 gives the same 503, and charges 5.

## Cause

The reader verified its client while the check for a deletion was pending, so the leader proposed the backlog at once. That check needs the leader's quorum, and had
until then kept a leader without one from billing a new reader. The request failed, and the entry committed later.

## Fix

A client is verified early only while its leader is busy with a takeover. The check then asks the ledger, so it never depended on the quorum. A quorum that is lost in that
second leaves the tokens charged and readable, as it does when it is lost just after any response has begun.

Other resumes keep their round trip to the follower. Holding the proof back until the check ends would have been safe everywhere, but loses most of the gain.

## Test

`test_resume_that_a_leader_without_a_quorum_refuses_is_not_charged`, in `tests/simulation/router/test_takeover.py`.
