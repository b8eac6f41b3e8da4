# presence-4: the manual said that closing any native stream before its receipt cancels it

**Found by** an independent tester of the fixes to readers and retries (a model).

**How it showed.** A `background` stream was closed while a relay withheld its response, and all 600 tokens were
charged.

**Cause.** The sentence came with the fix of open-13, and contradicted the promise that a `background` stream runs to
its end regardless.

**Fix.** The sentence names that exception. The charge itself is open-7, which is open and has the
expected failure: the relay acknowledged for a caller that got no receipt.

**Test.** `test_manual_exempts_background_streams_from_the_cancel_before_a_receipt` fails without that exception. It
also covers the sentence on the JavaScript client, which lacked it too.
`test_close_by_key_cancels_a_native_stream_unless_it_runs_in_the_background` checks the behavior, which did not change.

**Cost.** None.
