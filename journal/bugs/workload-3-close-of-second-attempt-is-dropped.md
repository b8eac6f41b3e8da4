# workload-3: the close of a non-streaming transport call's second attempt was dropped

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** The first router in the list was down, and calls were aborted just after the next had accepted them.
The credits of 13 of 184 stayed reserved.

**Cause.** A repeated attempt attaches two readers in turn, and a close between them does not cancel. The transports did
not report the close of a non-streaming call either.

**Fix.** They now do ([workload-2](workload-2-non-streaming-close-is-not-reported.md)). The router's part is
[reports-4](reports-4-javascript-abort-of-second-attempt.md).

**Test.** `tests/unit/client/test_close_reports.py`.

**Cost.** That of workload-2.
