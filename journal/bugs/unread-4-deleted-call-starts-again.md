# unread-4: a transport's call started again after its response was deleted

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A non-streaming call's router was paused, and its response was deleted at another. The next attempt
stored the prompt again, and paid for a whole answer.

**Cause.** A retry took a deleted stream for an expired one.

**Fix.** An attempt with a generated key gets 404, since that key belongs to one call. A keyless retry still starts a
stream, because the deleted one may be an earlier call's. Nothing else was tried.

**Test.** `test_transport_call_does_not_start_again_after_its_response_was_deleted`, which is charged twice without the
fix. The tester's script does not expect the 404, and exits with 2 on it.
Another tester's replacement fails before the fix and passes after it.

**Cost.** None.
