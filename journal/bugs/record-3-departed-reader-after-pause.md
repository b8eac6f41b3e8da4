# record-3: a router that woke from a pause billed clients that had closed

Found as record-3 by the independent tester of a recorded load under faults (a model).

## How it showed

A resume request went to a paused router, and its client closed after 1 s. Each of 8 streams was charged 221 to 244
tokens instead of 5.

## Cause

The reader subscribed before the router had read the reset, and one moment with a reader journals the worker's whole
backlog.

## Fix

The [verification of readers](record-1-caller-without-a-byte.md). A client whose input has ended is verified only 0.5 s
later, because a TCP proxy still acknowledges data after its client's close.

## Test

`test_resume_request_of_a_client_that_has_closed_journals_no_token` in `tests/simulation/billing/test_reader_verification.py`.

## Cost

That of record-1. A half-closed client that resumes gets new tokens 0.5 s later.
