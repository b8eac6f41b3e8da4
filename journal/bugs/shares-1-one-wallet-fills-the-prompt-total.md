# shares-1: one wallet filled a process's total of prompts

Status: fixed

**Found by** an independent test of [the shared limits](../shared-limits.md) (run by a model). That change had caused it.

**How it showed.** One wallet's client left many streams with long prompts. Every other wallet then got 429 on an idle fleet.

**Cause.** A quota is checked at admission, but counted when a reader leaves or a stream ends, so a wallet can exceed it many times. All of that counted toward the total.

**Fix.** The total counts at most one quota of each wallet, so filling it takes 32 wallets. Always admitting a wallet without usage would remove the total's bound on many wallets.

**Test.** `test_wallet_that_exceeds_its_quota_does_not_use_up_the_total`. The first case passes on real processes.

**Cost.** None.
