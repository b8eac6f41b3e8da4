# interrupts-1: the blocking clients deadlocked under gevent

**Found by** an independent tester of the fixes to the clients (a model).

**How it showed.** Under `gunicorn --preload -k gevent`, the first call blocked its whole process.

**Cause.** The fix of [connectors-18](connectors-18-interrupted-read-skips-tokens.md) imported `SimpleQueue` by name,
before gevent replaced it.

**Fix.** The class is looked up at each use. Nothing else was tried.

**Test.** `test_blocking_client_uses_a_queue_class_that_was_replaced_after_its_import`.

**Cost.** None.
