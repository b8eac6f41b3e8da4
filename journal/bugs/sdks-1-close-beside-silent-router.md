# sdks-1: closing a Python client with 33 to 150 calls beside a silent router released none

**Found by** an independent tester of the clients (a model).

**How it showed.** The router of 40 streams was paused, and the client closed. All credits stayed reserved, in 4 of 4 runs.

**Cause.** A regression from the fix of [reports-3](reports-3-many-reports-miss-the-close.md). Over 32 reports are not hedged, so each
waited for the silent router's timeout of 3 s, and the close discarded them after 1 s.

**Fix.** With over 32 reports, a close also waits for one idle timeout.

**Rejected option.** Sending the other reports to the router that answered a hedge is faster, but needs state that all reports share.

**Test.** `test_close_reports_many_calls_beside_a_silent_router`.

**Cost.** Such a close takes 3 s longer. If the first two routers are both silent, it still discards the reports, and the
credits are released after 5 minutes, as after [open-13](open-13-close-crosses-receipt.md).
