# workload-2: the transports reported no close of a non-streaming call

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A call was aborted or timed out while its router was silent, and that router restarted. Its credits
were still reserved 45 s later, and the next call got 402.

**Cause.** The transports reported only streaming calls, and relied on the router to see the close of the others.

**Fix.** One rule replaces the list of cases. A call with a generated key and without `background` is reported when it
ends, unless it has its whole answer, every attempt got a final error status, or the SDK's retry has taken its key. That
also fixes [closes-4](closes-4-other-unreported-ends.md).

**Rejected options.** A router that cancels such a stream by itself would take the answer from the hedge at 10 s. So
would JavaScript's immediate report, because an abort may be the SDK's timeout.

**Test.** `test_timeout_is_reported_to_another_router_before_the_program_ends`,
`test_retries_of_a_non_streaming_call_share_one_key_and_one_report` and
`test_cancelled_call_is_reported_unless_the_application_can_repeat_it`.

**Cost.** One more request and ledger lookup for each such call. If its router is silent, the credits return about 12 s
after a timeout or a JavaScript abort.
