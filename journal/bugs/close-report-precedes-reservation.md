# A close report that preceded its reservation was dropped

Found by an independent test (run by a model), with callers that abort at once behind a proxy.

**How it showed.** 20 of 2,250 aborted calls under load were charged 150 tokens and got no refund, although each had sent its final
report (`POST /v1/streams/close` with `Nobleflow-Attempt`) and received 204.

**Cause.** The report and the request travel on different connections, and often through different routers. The report only looked its key up. If
the request's `Reserve` had not reached the ledger yet, the key was unknown, and the report left no trace. The proxy then acknowledged
the response, so the router took the caller for present.

**Fix.** A final report executes `CloseIdempotencyKey`. It returns the stream that the key names, as the lookup did, and in the same
transaction binds the key to a marker row. The key then starts no stream: not for a late first attempt, not for an attempt that replaces an
earlier one, and not after a withdrawal. A later request gets 409. The marker is an ordinary
withdrawn receipt, so it needs no schema change and expires like any key.

The operation needs cluster version 2. At version 1 the report is dropped as before.

**Failed attempt.** At first a later request got the stream that the key named. If that reservation was then withdrawn, the request got 503 forever, which
the simulator showed in 1 of 130 seeds. A repeated report had the same fault, so it now asks the ledger whether the receipt exists.

The marker's receipt was at first the time and a hash, so each marker got a page of the log to itself, and pages were stored more slowly than they appeared. After
100,000 reports the service needed 131 MB more memory and 6.8 s to restart. The markers of one second now share a page.

**Rejected options.**

- Remembering the report in the router that got it: the request may go through any other.
- Repeating the lookup for a few seconds: a proxy can hold the request for longer than any such timeout.
- Closing the key for a report without `Nobleflow-Attempt`: the late request cannot be told from a repeat, which such a report allows.

**Tests.** `test_request_that_races_its_final_report_pays_nothing` in the simulator, `test_closed_key_*` on every storage, and four mutants.

**Cost.** One ledger row for each final report. Ordinary requests do no more work. Reports at first had no rate limit, so a wallet without credits could write such rows
([closes-7](closes-7-reports-have-no-rate-limit.md)).
