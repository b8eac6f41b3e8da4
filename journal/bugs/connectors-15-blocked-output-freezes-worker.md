# connectors-15: a blocked stdout froze the worker

**Found by** an independent tester of the clients, connectors and web page (a model).

**How it showed.** After Ctrl-S in its terminal, a worker stopped at its next status line. Its answer was interrupted
and unpaid, and two SIGTERM signals did not end it.

**Cause.** It printed on the event loop. [edge-9](edge-9-closed-output-pipe.md) had covered only a write that fails.

**Fix.** The worker prints through the writer thread of the routers' log. Nothing else was tried.

**Test.** `test_signal_ends_the_worker_with_0[blocked_output]`, which times out without the fix.

**Cost.** Beyond 10,000 waiting lines, new ones are dropped. An exit waits up to 1 s for them. The output is always
UTF-8.
