# serving-1: the fix of sdks-1 missed clients that close together

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** Two clients with 20 streams each were closed at once, beside a paused router. All 40 reservations stayed, in 2
of 2 runs.

**Cause.** Each close chose [its timeout](sdks-1-close-beside-silent-router.md) before the other's reports had started.

**Fix.** A close counts the reports in flight once its first timeout has expired. Nothing else was tried.

**Test.** `test_clients_that_close_together_report_beside_a_silent_router`.

**Cost.** With all routers silent, such a close takes twice its first timeout and one idle timeout.
