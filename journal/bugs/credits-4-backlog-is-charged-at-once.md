# credits-4: a caller that leaves just after a pause pays for the whole backlog

**Status.** Open.

**Found by** an independent test at the peak's density (run by a model), and confirmed with [a client on its own core](../verification-after-pauses.md#a-client-on-its-own-core).

**How it showed.** A caller left 0.18 s after its router's stop of 3 s. It had 22 tokens, and paid for 160.

**Cause.** The caller was still connected when the leader verified it, so the leader accepted everything that the worker had generated meanwhile. It left before those tokens were written.

**Attempts.** No fix was built. A limit on a stream's accepted but unwritten tokens would bound the charge, but needs flow control from the reader to the data plane's writer, and slows every recovery by several commits.
A refund of the unwritten tokens would make them free, because they stay readable.

**Test.** `tests/known_issues/test_backlog_issues.py`, which is expected to fail.
