# readers-4: a call whose first attempt timed out returned the previous call's answer

Found as readers-4 by the independent tester of the changes to readers and retries (a model).

## How it showed

The first attempt waited for credits beyond the SDK's timeout of 2 s. Its retry got the id and text of an identical call
that had ended 2 s before.

## Cause

A router recorded a first attempt only when it sent 429 or 503.

## Fix

It records every keyless first attempt on arrival, which also covers its own crash. The hook for refusals is gone.

## Failed attempts and rejected options

Recording at the client's disconnection would be cheaper, but would miss a crash or a pause.

## Test

`test_retry_of_an_attempt_that_got_no_response_does_not_get_an_earlier_answer` in
`tests/unit/api/test_repeated_requests.py`.

## Cost

Three small messages for each call of an SDK without our transport. CPU was not measured.
