# record-2: after a partition, readers that had been sent away were billed

Found as record-2 by the independent tester of a recorded load under faults (a model).

## How it showed

A router was cut off for 1.8 s, and its clients got `unavailable` and left. After the heal, each of 8 streams was
charged about 175 tokens instead of 55.

## Cause

TCP delivered the router's old searches after the heal, and the leader took each for a reader. One moment with a reader
journals the worker's whole backlog.

## Fix

The [verification of readers](record-1-caller-without-a-byte.md). A delayed request cannot contain the challenge of the
subscription that it creates.

## Failed attempts and rejected options

An `Unsubscribe` after a search would arrive behind the search, when the backlog may already be journaled.

## Test

`test_delayed_request_of_a_departed_reader_journals_no_token` in `tests/simulation/billing/test_reader_verification.py`.

## Cost

That of record-1.
