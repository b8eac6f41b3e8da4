# reads-3: a client that closed 2.2 s after another released nothing

**Found by** an independent tester of the fixes to reads and close reports (a model).

**How it showed.** Beside a paused router, the first client's 40 reports delayed the hedges of the second's 10. They ended just before
the second's timeout, and its credits stayed reserved.

**Cause.** The fix of [serving-1](serving-1-clients-close-together.md) counted the reports in flight at one instant.

**Fix.** A report records that its hedge was delayed, and a close waits longer for any such report.

**Failed attempts.** Counting at the close's start (sdks-1) and at its timeout (serving-1).

**Test.** `test_close_waits_for_a_hedge_that_reports_of_another_client_have_delayed`.

**Cost.** One set of tasks.
