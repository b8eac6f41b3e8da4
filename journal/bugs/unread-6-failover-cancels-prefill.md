# unread-6: a transport's own failover cancelled calls in their prefill

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** Their router was paused for 4 s, and the next two in the list were silent. 15 of 24 calls raised
`cancelled`.

**Cause.** The transport closes a silent connection after 3 s. Before the first token, the router took that close for
the caller's.

**Fix.** A transport's close no longer cancels once its response is 1 s old. It has the receipt by then, and reports its
caller's close.

**Failed attempts and rejected options.** Ignoring every close after the response has begun would rely on the report by
key, which earlier transports lack. That was rejected without a trial.

**Test.** `test_transport_that_leaves_a_silent_router_during_the_prefill_is_not_cancelled`.

**Cost.** A program that is killed during a prefill keeps its credits reserved for the resume window, as it did after a
token.
