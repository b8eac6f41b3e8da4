# journal-9: two quick graceful restarts stranded a router's segments

## Found
journal-9, by an independent tester of the journal (a model).

## How it showed
With one router down, a second got SIGTERM while it started, and exited with 0. Its streams then got 503.

## Cause
The short boot knew no peer, so its drain was complete at once. Its term query had used up the earlier resignation, and it
could not give its own before it had recovered.

## Fix
A drain is complete only when its exit is safe ([the rule](../graceful-exits.md)). A recovering member waits until it has
recovered and resigned.

## Test
`tests/simulation/router/test_graceful_exits.py`: `test_boot_that_is_stopped_at_once_recovers_before_it_exits`.

## Cost
A drain with open segments takes at least 1.5 s, and 10 s if a segment is stranded already.
