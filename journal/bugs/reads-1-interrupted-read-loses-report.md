# reads-1: an interrupted read of the native Python client sent no close report

**Found by** an independent tester of the fixes to reads and close reports (a model).

**How it showed.** Ctrl-C in the blocking client, or a cancelled read followed by `aclose`, left the credits reserved in 7 of 8 calls.

**Cause.** A regression from the fix of [sdks-4](sdks-4-report-precedes-disconnection.md), which left the report to the read. A
cancelled read raised before it. That file had called this a rare cost, but it is the order of every interrupt.

**Fix.** The read closes the connections and reports in its `finally`. Nothing else was tried.

**Test.** `test_native_stream_reports_its_close_although_its_read_was_just_cancelled`.

**Cost.** None.
