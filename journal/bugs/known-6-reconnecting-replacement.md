# known-6: a replacement that changed routers between `prepare` and `assign` was stopped

Found as known-6 by an independent tester (a model), who reproduced the known issues.

## How it showed

The stream ended as `no_replacement` beside that idle worker, which was not paid.

## Cause

Its `hello` listed the prefix of `prepare`, and its tokens overtook that `hello` on the old connection. The leader then
demanded the epoch's exact prefix.

## Fix

A shorter prefix is accepted, as it is before the first token. The repeated `assign` completes it, and a worker that
cannot follow refuses.

## Test

`test_replacement_whose_tokens_overtake_its_hello_keeps_the_stream` in `tests/simulation/scheduling/test_correct_workers.py`.

## Cost

None known.
