# interruptions-2: a program that exits without closing its native client sends no close report

Status: fixed

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** Ctrl-C ended a script while a receipt was in flight. It closed its stream but not its client, and the credits stayed
reserved in 1 of 3 runs. With the client closed, they did in 0 of 18.

**Cause.** Closing a stream only starts its report. Unlike the transport, the native client has no exit handler.

**Fix.** Release 0.6.0 only documented it. An exit handler waits up to 1 s for reports, and starts those of streams that the main thread has left open.
See [the design](../close-report-delivery.md).

**Test.** `test_python_program_reports_at_its_exit_without_closing_its_client`, and on real processes
`test_program_that_exits_without_closing_its_native_client_is_refunded`.

**Cost.** Such a program ends up to 1 s later in an outage.
