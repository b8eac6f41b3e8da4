# clients-3: a Python stream ended without `done` after any exception

## Found by

clients-3, independent tester of the clients (a model).

## How it showed

After one timeout of `wait_for(anext(stream))`, the loop ended normally at 20 of 200 tokens.

## Cause

The stream wrapped one asynchronous generator. Any exception finishes a generator, and its next step is a normal end.

## Fix

The stream keeps its unread events in a queue, and has no generator. `StopAsyncIteration` is raised in one place, which
requires `done`. A read after an exception reconnects at `next_offset`, and a read after `close` raises.

The same kind of mistake was in `read_text`, in both languages: called again after an exception, it returned only the
rest and dropped what the first call had read. It now keeps that text. JavaScript's `resumeStream` with `after: null`
skipped token 0, and `ApiError` could not be unpickled. Both were leads of the same tester, and are fixed too.

## Other attempts and options

A new generator for each `__aiter__` would be shorter, but an application that holds that iterator would meet the same
silent end.

## Test

`tests/unit/client/test_disconnection.py`: `test_iteration_continues_after_a_cancelled_read`,
`test_interruption_is_raised_by_every_iteration`, `test_cancelled_read_text_loses_no_text`.

## Cost

A program that closes a stream inside its loop, without `break`, now gets `NobleflowError` instead of a normal end. A
cancelled read costs a reconnection.
