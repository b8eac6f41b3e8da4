# reports-5: a stream that was garbage collected just before its client closed stayed reserved

**Found by** an independent tester of the fixes to the transports (a model).

**How it showed.** It showed with an explicit `gc.collect()`.

**Cause.** The finalizer only schedules the report, so the close found neither the stream nor its report.

**Fix.** The close lets scheduled callbacks run first. Nothing else was tried.

**Test.** `test_stream_that_is_garbage_collected_just_before_the_close_is_reported`.

**Cost.** None.
