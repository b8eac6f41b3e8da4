# test-10: the audit did not decide billing without a reader under a fault

Status: open

Found as test-10 by a review of the project's tests (a model).

## How it showed

The audit passed while record-1 to record-3 billed departed readers. Any router fault near such a case made it
inconclusive.

## Cause

It compared two token counts, and a fault can delay the commit of tokens that were rightly accepted.

## Fix

Under a fault, and for every abandoned stream, it now takes the time at which the last charged token was generated from
the worker's record. That must be within the documented limits: 3 s after a close, 4.5 s under a router fault, and 5 s
more if the close may have been lost.

Needless interruptions, preemptions and replacements of a connected worker were inconclusive under any router fault.
Workers now record their routers, and only an outage of the worker or reader itself excuses a case: a fault of its own
router, of a link, or of two routers at once, or a reader's lost connection. Nothing excuses the preemption of a
`background` stream that has tokens.

Two wrong rules are corrected too. `idempotency` counted withdrawn receipts, which reach no client and no ledger list
(seed 22307). `preemption` trusted a date from before the request (seed 22106).

## Test

`test_billing_without_a_reader_is_decided_under_a_fault` in `tests/audit/test_checkers.py`, and the
tests of the three other checks in that file.

## Cost

None.

## What remains

The three checks stay inconclusive during such an outage, because the record does not say which router led the stream. A
backlog that was generated within the limit and billed much later passes.
