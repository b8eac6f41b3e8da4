# known-2: an SDK call was charged twice if an identical request was stopped while it ran

## Found by

known-2, independent tester of the known and suspected bugs (a model).

## How it showed

During a non-streaming call, the same request was sent and aborted. The call's response was then lost. 200 tokens cost
400 credits.

## Cause

The aborted request had taken the derived key over. The retry found a cancelled stream under it, and started a third.

## Fix

A router that sends a whole answer to a keyless call records its receipt and the time, in the same place as the
[refusals](known-1-retry-of-a-refused-request.md). A retry that finds the key's stream cut short returns that answer, if
the cut stream was created before the answer was complete.

It does the same if the key's stream is open, another client is reading it, and two identical calls have arrived within
the SDKs' timeout of 10 minutes. An SDK closes an attempt before it retries, so that reader is the other call.
[charges-7](charges-7-retry-continues-closed-request.md) is the case that remains.

## Other attempts and options

Considered and not built: Letting a cancelled stream give the key back needs no message, but a call whose router died
would then get any identical answer of the last hour. Rebinding the key at each settlement would send the retry of a
running call to another call's answer.

The case of an open identical request was first left open as impossible, because a call's own half-open attempt looks like
another reader. But such an attempt acknowledges nothing, so it is free, and leaving it is safe. Only a proxy acknowledges
for it, which is why the rule needs a second call.

The first version recorded every end that had tokens. An existing test showed that a cancelled end must not count.

## Test

`tests/simulation/billing/test_sdk_calls.py`: `test_retry_of_a_lost_answer_pays_once_although_an_identical_request_was_stopped`, and the
three tests after it.

## Cost

Three small messages for each non-streaming keyless answer. CPU was not measured. Of two identical calls that overlap,
one whose router dies may now get the other's answer for free instead of a new one.

A call that repeats a recent, uncompleted one, and retries while its first attempt still looks open, now starts again instead of
continuing. That needs a second reservation for a few seconds. Behind a proxy that has not noticed the loss when the first
answer is complete, both are charged, as in [trace-2](trace-2-retry-behind-proxy-pays-twice.md).
