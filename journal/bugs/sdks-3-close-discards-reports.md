# sdks-3: closing a Python client discards a report that is unanswered after 1 s

Status: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A client with an open stream was closed during a 3 s outage of its network. The credits stayed reserved, in 2 of
2 runs. A client that lacked CPU time showed it for 6 of 8,890 calls.

**Cause.** `_finish_reports` discards the reports after its timeout, and the manual promised retries until the retry timeout.

**Fix.** Release 0.6.0 only documented it. An unanswered report continues in a shared thread, with connections of its own.
See [the design](../close-report-delivery.md).

**Test.** `test_report_outlives_the_retry_timeout_its_client_and_its_event_loop`.

**Cost.** The program's exit waits up to 1 s more in an outage.
