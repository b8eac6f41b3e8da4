# reports-6: repeated close reports used up the caller's descriptors, and kept Node.js running

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** With three silent routers, a Python program that closed 15 requests a second had 1,024 descriptors after 35 s, against at most 210
with 0.6.0. A Node.js program with 20 aborted requests exited 81 to 94 s after its last statement.

**Cause.** Each report had [its own rounds](../close-report-delivery.md), with a connection to every router for 3 s. In Node.js the rounds of
different reports overlapped, so the loop was never idle and `beforeExit` never fired.

**Fix.** At most 16 repeats run at once. In JavaScript they share one backoff, and each of the 16 takes a further report only after an answer.

**Test.** `test_repeats_of_many_reports_have_a_bounded_concurrency` and `test_javascript_repeats_are_bounded_and_let_the_program_exit` in
`tests/unit/client/test_report_delivery.py`.

In one run each, the Python program then had at most 337 descriptors, and Node.js exited after 5 s, or 16 s with `createFetch`, whose reports first wait 10 s for the
SDK's retry.

**Cost.** The limit is for the whole process, so the reports for a silent cluster delay the repeats for another.
