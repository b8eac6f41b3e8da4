# known-1: after a 429, an SDK's retry returned an earlier call's answer

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_retry_gets_its_own_answer_if_its_first_attempt_reached_no_router` in `tests/simulation/billing/test_retry_refunds.py`. The rest of
this file describes 0.4.0, in which a retry joined a stream.

## Found by

known-1, independent tester of the known and suspected bugs (a model).

## How it showed

A call repeated an earlier prompt, as Regenerate does, and got 429. Its retry returned the earlier call's id and "random
password".

## Cause

The SDKs send no key, so the router derives one from the body. A first attempt takes that key over only if it is
accepted. After a refusal, the key still named the earlier stream.

## Fix

A router that gets a first attempt tells three processes when it arrived. They are chosen by rendezvous
hashing of the key. A retry asks them first, on whichever router it arrives, and starts a new stream if the key's stream
has ended and is older than that attempt. The first design counted refusals instead; [history-7](history-7-stale-refusal.md)
says why that failed.

One case cannot be fixed. If a first attempt never reaches a router, the routers see exactly what they see when the
earlier call's response was lost: one answered first attempt, then a retry. A new answer would charge the second history
twice, and the old answer is wrong in the first. The routers keep choosing the old answer, which is free. An attempt at a
router that is cut off, or that has not read the body, is not recorded either.

## Other attempts and options

The first version started a new stream after every refusal. The simulator's seed `clients 17` failed: of several
identical calls, one was refused and gave up, and the retry of an accepted one used up that refusal and left its own
stream. So a retry still joins an open stream, and identical calls that overlap can still share an answer.

Considered and not built: Unbinding the key in the ledger fails when the refusal is the ledger's overload, and would
lose the stream of a running identical call. `X-Should-Retry: false` on every refusal is safe, but turns each overload
into an error of the application. A broadcast costs a message to every process for each refusal, and may take longer
than the SDK's first backoff of 0.4 s.

A tester (a model) challenged the argument: a third response, 409 with `X-Should-Retry: false` and the receipt, is wrong in
neither history. That is true, and was not built. Every lost response would become a charge and an exception, which breaks
the released promise that a retry gets the answer that it paid for. No response keeps both promises.

## Test

`tests/simulation/billing/test_sdk_calls.py`: `test_retry_of_a_refused_request_gets_its_own_answer_at_any_router`.

## Cost

Three small messages for each keyless call, and a round trip for each keyless retry, which waits up to 0.3 s for a
silent holder. Each process keeps at most 20,000 entries. CPU was not measured.

## What remains

A retry whose first attempt reached no router gets the earlier answer.

Expected to fail, in `tests/known_issues/test_billing_issues.py`:
`test_known_1_retry_gets_its_own_answer_if_its_first_attempt_reached_no_router`.
