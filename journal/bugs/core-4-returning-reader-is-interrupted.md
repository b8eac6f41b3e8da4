# core-4: a returning reader is interrupted beside a busy worker if its own fell silent

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

`docs/guarantees.md` promises that the 10 s of a returning reader's search do not count while a worker that may serve
the stream is busy. In 3 of 3 runs, the reader got `interrupted` with `no_replacement` 10.2 s after its return, and the
partial answer was charged.

To reproduce it, start three routers and two workers with one slot and one stream each. The first stream, of 400 tokens,
loses its reader. Its worker stops sending 1 s later, without closing its connection. The reader returns after 8 s of
absence, and the other stream is cancelled 16 s after that. The reader should get keepalives and then the rest of its
answer. It does if the worker closes its connection instead, and by reading also if it returns after 10 s.

## Cause

`Handoff._apply_primary_report` (`scheduling/handoff/state_machine.py`) calls `assume_preemption` only for a `lost`
report that arrives while the stream is unread. A `silent` job is reclassified at the return, so `_is_slot_lent` is
false, and the search is timed.

## Fix

The leader remembers that the worker was late when the reader returned. If it has not recovered when the search expires, and another worker that may serve the stream is busy, the job is stopped
and counts as preempted. The stream then waits like any other that has lent its slot.

A first attempt tested only whether the stream had had no token since its reader left. It failed, because the router still held tokens from before the silence, and delivered them at the return.

## Test

`test_returning_reader_waits_for_a_busy_worker_after_its_own_fell_silent`, also for a worker whose model hangs. `test_returning_reader_is_interrupted_if_its_hung_worker_is_the_only_one` shows that the wait is not endless.

## Cost

None.
