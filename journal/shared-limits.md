# Limits that all processes share

## Problem
Each process kept what it knew against a wallet or a worker in its own memory, and announced some of it once. So a worker got its starting allowance of prompts at every
process (open-19), a wallet its free tokens (known-13), a restart forgot quarantines and harmful wallets, and a partition or crash lost the erasure of a worker's cache (limit-10).

## Options
Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Rows in the ledger | A `hello` would need a read, just when a crash makes thousands reconnect, and nothing would hold during an outage of the ledger. |
| More announcements in the gossip | They are delivered at most once. Repeating a table to all of N processes from each costs N² messages. |
| A coordinator for each key | Its restart loses the state, and every admission would need a round trip. |
| **Tables that neighbors merge** | Chosen. One rule covers a start, a healed partition and a lost message: a new neighbor gets everything, and one neighbor does every 30 s. |

## Decisions
- **Only a debt is published.** A worker's counts are sent while it uses standbys that its answers have not earned. A wallet's are sent once a process has an excess, and other processes publish their
  charges only while the sum is near the limit. A calm cluster of established workers [sends only the periodic repair](bugs/tables-1-worker-counts-flood-the-cluster.md).
- **An entry must stop being news.** Times travel as remaining seconds, so each message's delay adds to them. A first design halved the wallets' counts on each process's own schedule and dropped small ones.
  On paper, two processes then revived each other's entry forever. An entry now carries its age, and one that is about to expire is not merged.
- **A limited wallet needs a permit.** A shared count alone would allow one request at each process, which is 24 of 32 slots with three routers of eight processes. The coordinator of long prompts already grants one permit for each wallet.
  At first a repeat waited for the permit too, and so reached its own stream 1 s late. An existing test found that. Its key is now looked up first.
- **Each process saves the tables** within 5 s of a change, for a restart of all routers at once. The file has its Unix time, or a router that returns after a day would revive the limits of that day.
- **The announcements stay,** because cluster versions 1 and 2 have no tables.

## Cost
- A change costs each process up to six messages, in frames that its neighbors get anyway, and travels three positions on the ring every 0.1 s.
  So a worker that changes its process within about a second can still get a standby more than its allowance.
- A limited wallet's non-streaming request waits one round trip for its permit, and 1 s for its 429.
- A worker that has used up its standbys no longer gets four new ones after its router's crash.
- Each process remembers up to 50,000 deleted receipts for 30 minutes, instead of 60 s of them.
- A process writes and syncs one small file every 5 s while a table changes.
- CPU time at the peak was not measured.
