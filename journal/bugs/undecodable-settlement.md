# A settlement that the ledger could not decode was lost for good

Status: fixed

## Found by

An independent tester (a model), who upgraded a loaded cluster of 0.4.0 in the runbook's order: the ledger, then one router at a time.

## How it showed

The upgraded ledger answered the older routers' settlements with "invalid operation". Those routers journaled `SETTLED` with
`is_refused`, so the streams were never charged or paid, and their credits stayed reserved.

## Cause

The service used the code `invalid` both for a bad value and for a message that it could not decode. `LedgerClient.settle` turned
every `invalid` into the final result `conflict`. Both releases used the same link version, so nothing kept them apart.

## Fix

An operation that the other side does not understand is never final. The service answers `undecodable`. The client then decodes its
own payload. If that fails too, the operation is malformed and its caller gets `invalid`. Otherwise the client logs an error and
repeats it every second, whatever its kind. A settlement is also repeated after any other error, so only the rules' own result ends it.

## Other attempts and options

The link versions were raised first, which stops 0.4.0 but not the next mistake. Repeating every `invalid` would turn a negative
amount in the management API into a timeout instead of a 400. A snapshot of all schemas now catches the change that caused this
([cluster versions](../cluster-versions.md)).

## Test

`test_operation_that_the_service_does_not_understand_is_reported_and_repeated` in `tests/integration/ledger/test_other_release.py`.

## Cost

A settlement that no service accepts stays in `pending_settlement_count`, and logs an error at each attempt.
