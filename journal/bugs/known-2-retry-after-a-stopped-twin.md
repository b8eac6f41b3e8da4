# known-2: an SDK call was charged twice if an identical request was stopped while it ran

Status: open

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

If the identical request is still open, the retry joins it, and both answers are charged. The routers cannot tell that
from the retry of the identical request itself.

## Other attempts and options

Considered and not built: Letting a cancelled stream give the key back needs no message, but a call whose router died
would then get any identical answer of the last hour. Rebinding the key at each settlement would send the retry of a
running call to another call's answer.

The first version recorded every end that had tokens. An existing test showed that a cancelled end must not count.

## Test

`tests/simulation/test_sdk_calls.py`: `test_retry_of_a_lost_answer_pays_once_although_an_identical_request_was_stopped`.

## Cost

Three small messages for each non-streaming keyless answer. CPU was not measured. Of two identical calls that overlap,
one whose router dies may now get the other's answer for free instead of a new one.

## What remains

A retry that joins an open identical request pays for both answers.

Expected to fail, in `tests/known_issues/test_billing_issues.py`:
`test_known_2_retry_of_a_lost_answer_pays_once_if_an_identical_request_is_stopped_after_it`.
