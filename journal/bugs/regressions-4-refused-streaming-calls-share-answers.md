# regressions-4: identical streaming SDK calls that got 429 returned another call's answer

**Found by** an independent tester of the fixes to drains, permits and retries (a model).

**How it showed.** Six identical keyless calls met four slots, without any fault. Their six answers had four receipts.

**Cause.** Since the fix of seeds-2, a retry took every streaming reader for its own half-open attempt. Before it, every
one counted as another call's. Neither asked whether the client was there.

**Fix.** If an identical call may overlap, the retry has the leader verify the stream's readers again, and waits up to
0.75 s. A client that acknowledges new data is another call's.

**Failed attempts and rejected options.** Recording the refusal does not say which of the identical calls is retrying.

**Test.** `test_streaming_retries_of_refused_calls_do_not_join_an_identical_call_that_is_being_read`. The test of
seeds-2 is unchanged.

**Cost.** The other call's tokens wait for one round trip. A retry beside its own half-open attempt waits 0.75 s. A
proxy acknowledges for a client that has gone, which is part of trace-2.
