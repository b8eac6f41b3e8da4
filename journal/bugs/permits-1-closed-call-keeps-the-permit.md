# permits-1: a closed call with a key blocked a limited wallet's other calls on all routers

Status: fixed

**Found by** an independent test of the fix of [limit-16](limit-16-free-tokens-at-each-process.md) (run by a model).

**How it showed.** A wallet that was limited for unpaid work closed a non-streaming call with its own key. 12 s later, its calls got 429 at all three routers. With 0.6.0 they got it at one.

**Cause.** The stream waits 5 minutes for a repeat. It counted as an open request, so its process kept the wallet's permit.

**Fix.** A stream without a reader, whose slot any request may take, does not count. Its repeat counts again, and a limited wallet's stream continues only with the permit.
Without that wait, a wallet could close many calls and repeat them all at once. A 429 for the repeat was rejected, because 0.6.0 never refused one.

**Test.** `test_closed_request_that_awaits_its_repeat_blocks_no_other_of_a_limited_wallet` and `test_repeats_of_a_limited_wallets_closed_requests_continue_one_at_a_time`. On real processes, all three routers then answered 200.

**Cost.** A limited wallet's repeat waits for its other non-streaming call, also if the worker has finished the answer.
