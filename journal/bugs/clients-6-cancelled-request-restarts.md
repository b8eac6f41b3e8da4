# clients-6: a cancelled non-streaming request started again and was charged

Found as clients-6 by the independent tester of the clients (a model).

## How it showed

Another request cancelled a keyless non-streaming request. Its caller got 503, and the SDK's retry paid for a second
stream.

## Cause

A cancel on request and a cancel for a lost caller had the same END. The API assumed the second, because such a caller
has no receipt.

## Fix

END records that it was requested. The caller then gets 409 or the status `cancelled`, and a repeat with a transport's
key gets that end too.

## Failed attempts and rejected options

The retry of an SDK without a transport still starts anew if it finds a cancelled stream, which it does only if it also
lost the response. Its key is derived from the body, so that stream may be an earlier call's.

## Test

`test_cancelled_whole_answer_does_not_start_again` in `tests/simulation/billing/test_cancellations.py`.

## Cost

One more field in END and in the archive.
