# sdks-3: closing a Python client discards a report that is unanswered after 1 s

Status: documented limit

**Found by** an independent tester of the clients (a model).

**How it showed.** A client with an open stream was closed during a 3 s outage of its network. The credits stayed reserved, in 2 of
2 runs. A client that lacked CPU time showed it for 6 of 8,890 calls.

**Cause.** `_finish_reports` discards the reports after its timeout, and the manual promised retries until the retry timeout.

**Fix.** None was built, and the manual now states the limit. A close that waited for the retry timeout would block a program's exit for a
minute. Reports that continue afterwards need a connection pool that outlives the closed client.

**Test.** Without a report, a router sees a disconnect, and the resume window applies. [The guarantees](../../docs/guarantees.md#a-caller-that-may-have-its-receipt-keeps-its-reservation) say so.
`test_client_closes_without_an_answer_to_its_report` in `tests/integration/test_unreported_closes.py` checks it on real processes.

**Cost.** None. The credits are released after 5 minutes.
