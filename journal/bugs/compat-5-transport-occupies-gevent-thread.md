# compat-5: under gevent, asyncio.run raised after one blocking call

Status: fixed

**Found by** a tester who applied other projects' public bug reports (a model).

**Cause.** gevent makes the clients' thread a greenlet, and asyncio stores the running loop for each OS thread. The asynchronous
transport also failed in a second `asyncio.run`, and under Trio.

**Rule.** A loop, and the connections that it opened, are visible only to the code that runs in it.
See [the decision](../client-event-loops.md).

**Test.** `tests/unit/client/test_event_loops.py`.
