# history-1: a `background` call that got 503 was charged twice

Found as history-1 by the independent tester of a recorded load (a model).

## How it showed

A router lost its peers for 3 s just as it committed an acceptance, and answered 503. The other members ran and settled
the short answer. The SDK's retry started a second stream.

## Cause

The fix of [known-1](known-1-retry-of-a-refused-request.md) counted every 503 as a refusal, although a 503 may have
taken effect. The retry therefore took its own settled stream for an earlier call's.

## Fix

A stream with a derived key stores when its request arrived, and a 503 is recorded with the arrival of its attempt. A
retry leaves a settled stream only if that is older than the call's first 503. Later refusals of the same call pass that
time on.

[history-7](history-7-stale-refusal.md) later replaced the counts with that time alone.

## Failed attempts and rejected options

Not recording a 503 at all would bring known-1 back for every ledger outage. `created_at` has whole seconds, which
cannot order two short calls.

## Test

`test_retry_after_503_gets_its_own_stream_exactly_once` in `tests/unit/api/test_repeated_requests.py`.

## Cost

About 21 bytes in the journal for each stream of an SDK without our transport.
