# unread-3: billing went on after a draining router had ended a response

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A reader that did not resume after `unavailable` paid for about 61 more tokens.

**Cause.** The router let the reader's lease lapse, on purpose, so that the stream kept running until the client
returned.

**Fix.** It first withdraws the reader's verification. The lease still holds the slot, but no token is journaled.

**Failed attempts and rejected options.** Closing the reader at once would also lend its slot, which a full fleet would
take. That was rejected without a trial.

**Test.** `test_billing_pauses_when_a_draining_router_ends_the_response`. Without the fix, 71 tokens cost 102.

**Cost.** A client that resumes gets new tokens one round trip later. Not measured.
