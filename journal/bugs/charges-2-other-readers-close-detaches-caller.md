# charges-2: another reader's reported close detached the live caller

**Found by** an independent tester of the fixes to charges, pay and rotation (a model).

**How it showed.** A second reader left and sent `Nobleflow-Closed`. The caller got no further token, end or error. A
`background` stream was charged 200 credits while its caller had 11 tokens.

**Cause.** The fix of [readers-2](readers-2-reported-close-is-forgotten.md) took every report for that of the creating
call.

**Fix.** Only a report with `Nobleflow-Attempt`, which our transports have always sent with it, detaches the call's
connections, and never those of a `background` stream. The test of readers-2 now sends that header as the transports do.

**Failed attempts and rejected options.** Sending the call's connections away with `unavailable` would let a live caller
return, but also a hedge that was in flight at the close.

**Test.** `test_close_that_another_reader_reports_spares_the_caller`.

**Cost.** None.
