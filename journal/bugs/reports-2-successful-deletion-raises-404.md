# reports-2: a successful deletion raised 404 if the ledger stalled for 2 s

**Found by** an independent tester of the fixes to the transports (a model).

**How it showed.** It showed with the plain SDK and with the transport.

**Cause.** The first attempt hid the response and got 503 while it waited for the ledger. Its automatic repeat no longer
found it.

**Fix.** An automatic repeat gets 200 if the response is gone, and still 404 if it is another wallet's. The transports
number the attempts of a deletion.

**Failed attempts and rejected options.** Answering 200 to every repeated deletion would change the documented 404 of a
second call.

**Test.** `test_automatic_repeat_of_a_deletion_succeeds_only_if_the_response_is_gone`.

**Cost.** Such a repeat also gets 200 for a response that had expired or been deleted before.

The tester's script no longer gets a 404, but still exits with 1: in its case with a stall of 7 s, the plain SDK uses up
its retries and raises the documented 503, because a deletion needs the ledger.

The first version took a deleted stream that was not yet settled for another wallet's. It now compares the owners.

**Review of the limit.** The 503 breaks no promise: it confirms nothing, a repeat completes the deletion, and new
requests get 503 while the ledger is unreachable. Release 0.3.0 confirmed a deletion without the ledger, so it is a cost
in availability of [members-2](members-2-old-disk-undoes-deletion.md).
