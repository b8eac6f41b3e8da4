# permits-4: the close by key was lost when the program ended

**Found by** an independent tester of the permits and close reports (a model).

**How it showed.** A program gave up a call whose response was still in a proxy, and ended. Its credits stayed reserved.
A gap in the fix of limits-2.

**Cause.** The report was a background task or an unreferenced timer. After Ctrl-C, `close()` listed the reports before
the cancelled call had added its own.

**Fix.** Pending reports are sent at Python's exit, when `asyncio.run` cancels them, and on Node.js's `beforeExit`.
`close()` first waits for cancelled calls. Python uses the private `threading._register_atexit` if it exists, because
host names cannot be resolved in `atexit`.

**Test.** `test_program_that_ends_after_a_call_without_a_response_cancels_it`.

**Cost.** Such a program ends up to 1 s later. No report is sent by one that is killed or calls `process.exit()`, or for
a Python thread that outlives the main one unless the client is closed.

That breaks no promise: the manual already said that the credits of a program that just exits stay reserved for 5
minutes. They are then released.
