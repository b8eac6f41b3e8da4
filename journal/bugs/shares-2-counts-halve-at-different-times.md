# shares-2: a wallet that paid for more than it left was limited

Status: fixed

**Found by** an independent test of [the shared limits](../shared-limits.md) (run by a model). That change had caused it.

**How it showed.** A wallet paid for 40,000 tokens at one router, and left 30,000 at another that had started later. Ten minutes after the first one's start, its concurrent non-streaming calls got 429.

**Cause.** Each process halved its count in steps at its own times, so the sum was -20,000 + 30,000 for a while.

**Fix.** Every count decays continuously. A process stores it as of its last step, so no additional pass over the wallets is needed.

**Test.** `tests/unit/streams/test_unpaid_work.py`.

**Cost.** None.
