# rejections-2: a request that got only 503s kept its credits reserved

**Found by** an independent tester of the fix to close reports (a model).

**How it showed.** A router lost its quorum between the reservation and the stream's opening. The native Python client gave up and closed,
and the quorum returned. All 1,000 credits stayed reserved, in 3 of 3 runs.

**Cause.** A regression from the fix of [rejections-1](rejections-1-reports-load-overloaded-ledger.md), which took every 503 as proof that no
stream exists. The opening can still commit.

**Fix.** Only a 429, or the 503 of a request that was shed for the ledger's overload, counts as a rejection. The tester wrote and tried it.

**Rejected option.** A new error code for that 503 would change the API for clients that retry on `unavailable`.

**Test.** The case `unavailable` of `test_native_stream_is_not_reported_if_every_attempt_was_rejected`.

**Cost.** Routers and clients share that message. In three runs, 82 to 93% of an overloaded ledger's operations were useful.
