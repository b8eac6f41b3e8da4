# connectors-13: reads that were shorter than a reconnection never got a token again, and all were charged

Found as connectors-13 by the independent tester of the clients (a model).

## How it showed

`wait_for(anext(stream), 0.25)` in a loop, over a round trip of 0.3 s. After one stall, 45 tokens had arrived and 300
were charged, with no error.

## Cause

Since the fix of clients-3, each cancelled read closed its connection. Each new request attached a reader, and was
cancelled before its response arrived.

## Fix

The first cancellation still disconnects at once. An application that then reads again is polling, so its reads run in a
task that outlives a cancellation by 1 s, and the next read continues it. That time doubles, up to 8 s, whenever it was
too short. Hedges and timeouts thus see one long read.

## Failed attempts and rejected options

The fix of [connectors-2](connectors-2-short-read-timeouts.md) added up the silence of cancelled reads. It moved between
routers, but neither gave up nor let a connection complete, and was removed. Letting every cancelled read linger would
bill each caller that leaves by a timeout for longer.

## Test

`test_reads_that_are_shorter_than_a_reconnection_get_tokens` in `tests/unit/client/test_disconnection.py`.

## Cost

An application that has polled, and then stops without closing the stream, is billed for up to 8 s more.
