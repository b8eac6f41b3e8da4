# connectors-18: the blocking client skipped tokens after an interrupted read

Found as connectors-18 by the independent tester of the clients, connectors and web page (a model).

## How it showed

A signal handler raised during about 1,050 reads. The program missed 27 to 41 of 1,500 tokens, without an error, and all
were charged. A few reads raised `another task is reading this stream`.

## Cause

The loop's thread completed a read and advanced the offset while the caller's thread was leaving its wait. The next read
did not wait for the cancelled one. The search for the same mistake found
[closes-1](closes-1-python-read-text-skips-tokens.md), [closes-2](closes-2-javascript-read-text-skips-tokens.md) and
[closes-3](closes-3-dropped-open-response.md).

## Fix

A read has two steps: the loop fills the stream's buffer, and the caller takes from it as its last action. `next_offset`
and `done` follow what was taken. A blocking read first waits for its interrupted predecessor.

## Failed attempts and rejected options

The buffer alone passed the tester's script, whose handler raises only in `Condition.wait`. With a handler that raises
anywhere, the client broke for good within 50 tokens: an interrupted `Thread.is_alive` marks the thread as stopped, and
the lock of `concurrent.futures.Future` is not safe against interrupts either. `LoopThread` now uses neither. That
script therefore no longer interrupts anything. With the unrestricted handler, three runs on a real cluster had 8,776 to
13,972 interrupts and got each of 500 tokens once.

## Test

In `tests/unit/client/test_disconnection.py`: `test_interrupted_blocking_read_loses_no_token` and
`test_blocking_read_continues_after_an_interrupt_at_any_call`.

## Cost

One deque operation per read.
