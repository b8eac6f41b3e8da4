# callers-1: the native clients lost their close report in a short outage

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The network to HAProxy failed just after a request, and the application gave up without a receipt. It paid for 175 to 204
tokens that it never got, in 3 of 3 runs of each of three variants.

**Cause.** The JavaScript client tried each router once, took 429 as final, and ignored an abort that followed a failed read. The Python
client stopped after 10 s. It also dropped the report after any final refusal, even if an earlier attempt had an unknown outcome.

**Fix.** Each language has one loop that repeats a report for 5 minutes, for both the native client and the transport. See [the
design](../close-report-delivery.md). All three variants are now refunded in full.

**Test.** `tests/unit/client/test_report_delivery.py`.

**Cost.** A native Python report opens a connection of its own, and the first one starts a thread.
