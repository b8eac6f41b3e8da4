# reports-3: closing a Python client with 200 open TLS streams released none

**Found by** an independent tester of the fixes to the transports (a model).

**How it showed.** Five of six such closes left all credits reserved, without any fault.

**Cause.** Since the fix of witnesses-2, each report started another handshake every 0.25 s, before the first had
finished. All were discarded after 1 s.

**Fix.** A report is not hedged while over 32 are in flight, and a close waits up to 20 ms for each report if that
exceeds 1 s. Nothing else was tried.

**Test.** `test_close_waits_for_many_slow_reports_and_does_not_multiply_them`.

**Cost.** Beside a silent router, closing a client with 300 streams takes up to 6 s. JavaScript is unchanged, and was
not measured.
