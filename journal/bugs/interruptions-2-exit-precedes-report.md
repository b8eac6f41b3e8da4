# interruptions-2: a program that exits without closing its native client sends no close report

Status: documented limit

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** Ctrl-C ended a script while a receipt was in flight. It closed its stream but not its client, and the credits stayed
reserved in 1 of 3 runs. With the client closed, they did in 0 of 18.

**Cause.** Closing a stream only starts its report. Unlike the transport, the native client has no exit handler.

**Fix.** None was tried. Waiting for the report would delay each such close by up to 1 s in an outage.

**Test.** Without a report, a router sees a disconnect, and the resume window applies. [The guarantees](../../docs/guarantees.md#a-caller-that-may-have-its-receipt-keeps-its-reservation) say so.
`test_program_exits_after_closing_its_native_stream_but_not_its_client` in `tests/integration/test_unreported_closes.py` checks it on real processes.

**Cost.** None. The credits are released after 5 minutes.
