# An independent check of the promises

The project's own tests and checker share their authors' assumptions. [`audit/`](../audit/README.md) was written from the
requirements, the README, `docs/` and `--help`, without reading `src/`, `tests/` or the other journal entries. The documents
were enough: the worker and the client passed their first run unchanged.

## Design

| Problem | Choice | Why |
|---|---|---|
| Telling whose token a client got | The id holds the author and a checksum of the epoch and the whole context. | The judge recomputes every token from the assignments, so one stale token or changed prefix fails, even without the worker's record. |
| A surviving worker can resend lost tokens and hide a loss | In half of the episodes the faulty workers crash with the nodes. | Only the journal can then restore the prefix. |
| A sync is too fast for a power loss to land inside it | Freeze the file system for 1 s, copy the device, and restart from the copy. | Anything acknowledged in that second is gone. |
| Random overlaps rarely reach the worst case | A scripted episode cuts off one node, erases a second and removes the third. | The two that remain are a majority without the newest data. |
| Several machines, with no channel between them | Each load process judges its own wallets, streams and workers. | Records can be judged together later. |
| A judge that cannot fail | `doctor` changes one value of a real record at a time. | It detected 35 of 35 changes. |

## Results

23 runs on 13 commits, on a 32-vCPU virtual machine that other work kept at a load average of 35 to 260: 128,641 streams,
13.6 million tokens and over 700 node faults, of which about 150 returned an old or an empty disk. Clusters had 3 to 5
routers of 1 to 3 processes, with SQLite (15 runs) or three PostgreSQL nodes (8 runs). Most runs lasted 200 s.
Workers sent over two million forged runs.

| Promise | How it was checked | Result |
|---|---|---|
| Exact resume on any router | Offsets and event ids of about 750,000 responses | Held |
| A delivered token is durable | Each response against a full read after the faults | Held |
| One explicit end for all readers | All readers, `cancel` and `assignments`; the reason against what happened | Held |
| Interrupted only after 10 s without a replacement | About 570 interruptions, against generation times and idle workers | Held |
| Interrupted within 15 s | The 70 or so with a known loss time and no router fault | Held |
| Reserved at acceptance, settled once, for the delivered tokens | Every receipt, during and after the faults; balances; `ledger audit` | Held |
| No negative wallet | About 15,000 samples of wallets that ran empty | Held |
| One stream for each idempotency key | Retries and concurrent duplicates against the ledger's list | Held |
| Fencing, exact prefix, no return to a replaced worker | Every token recomputed; every `assign` against the journal | Held |
| Only the last worker of a done stream earns | Every receipt, each worker's total, about 148,000 claims | Held |
| Billing pauses without a reader | Two token counts after each of about 5,800 disconnects | Held. 12 were inconclusive because of a router fault. |
| Abandoned only after the resume window | About 3,900 streams, with a window of 30 s | Held |
| Readable for 10 minutes | Every stream at the end of its run; 550 of them 500 to 561 s after their end | Held |
| An answer within about 4 s | Every request, with a limit of 5 s | Held. 5 exceeded it while the client was stalled. |
| A keepalive every second | About 415,000 responses | Finding 4: 6 gaps of 1.01 to 1.02 s. About 185 more fell in stalls of the client. |
| Workers that re-attach in 3 s keep their epoch | Every handoff away from an honest worker | Finding 3 |
| Nodes recover, and none fails by itself | Readiness after the faults, exits and logs | All recovered. Findings 1 and 2. |

`audit/README.md` lists what is not checked.

On several machines (deee71c: three routers, three ledger nodes and two load hosts, for 300 s), with real power loss of
up to all six nodes, old and empty disks, partitions and pauses, both hosts' records passed: about 10,900 streams. That mode
does not know the fault times, so its timing checks are inconclusive.

We then ran batches in parallel, each run for 200 s on a quiet 8-core machine of its own. **Two batches each found a defect
that the first 23 runs had not,** so the number of runs mattered more than their length.

| Commit | Runs | Result |
|---|---|---|
| cba03fa | 16 | 14 passed; 2 hit finding 6 |
| 4c86d73 | 15 | 14 passed; 1 hit finding 7 |
| 367dfcf | 15 | All passed, with 96,325 streams |

One more run of 120 s passed at 037dbfc, after the simulator's last finding.

## Findings

None of them lost a token or changed a charge.

| | Seed and commit | What happened | Afterwards |
|---|---|---|---|
| 1 | 2, 617c391 | A PostgreSQL primary was cut off while the other two nodes had faults. Its node exited on an uncaught asyncpg `InternalClientError`. | Fixed in 5d8d840, and not seen again |
| 2a | By hand | aiofastnet registers a reader even for a transport that was closed in `connection_made`. The next connection with that descriptor crashed the process, so exceeding `max_connections` crashed it 5 times in 4 s. | Fixed in 37919ba; the same test then gave no crash. |
| 2b | 14, 20, 25; up to 7b03b35 | The same crash under load; with seed 20, about 12 s after a paused router woke. If a reset arrives behind unread data, uvloop runs the read callback once and closes its poll handle. aiofastnet reads only the data, and never sees the reset. | Seed 20 with `--routers 5 --ledger sqlite --duration 200` showed it in 3 of 3 runs. Fixed in 4ced49d, and not seen in two more. The first of those, next to a benchmark that also stalled, had 12 keepalive gaps of up to 1.2 s; the second, on a quiet machine, passed. |
| 3 | 13, 065b7bd; 20, 5aa3c7c | A router that was cut off for under 1 s, or paused, reported its workers as silent or lost when it returned. 23 of about 31,000 streams lost their worker's pay. | Fixed in be74d9a. Since then 4 such handoffs in 42,000 streams, all inconclusive, at a load average above 150. |
| 4 | 21, 87b648f; 24, b8fa90f | The first keepalive came up to 0.75 s after a token, so a router stall of 0.25 s broke the limit. | Fixed in e28efe1, and not seen again |
| 5 | | The runbook said that `/readyz` is enough before replacing the next disk, and the journal's page said that it is not. | `/readyz` now covers closed segments. |
| 6 | 9, 14; cba03fa | A [guardian](ledger-failover-processes.md) was killed and its servers survived. The node never recovered, and with seed 14 the whole ledger stayed down. | Fixed in 4c86d73; seven runs with that kill then recovered. |
| 7 | 9, 4c86d73 | A router was cut off for 0.8 s while a request without a key waited for the ledger. The new leader had no subscription yet, concluded that the client had left, and cancelled its stream, at no charge. | Fixed in 367dfcf: the leader waits 5 s for a reader. |

## Directed scenarios

Random faults never showed the holes in admission, billing and worker validation that release 0.2.0 closes, because the
load had only polite wallets and its faulty workers were a minority. `python -m audit scenarios` therefore gives each such
input a new cluster with default settings, and uses other sizes and mechanisms than the project's tests.

The port to worker protocol 2 passed its first run. The manual lacked only the vocabulary file's format, which was read
from the source and is now documented. A vocabulary is at most 7 MiB, so an id now has a 16-bit checksum, and no epoch,
because early tokens are generated before they have one. `doctor` still detects 35 of 35 changes.

| | Commit | What happened | Afterwards |
|---|---|---|---|
| 8 | ad43c6a | The headroom was 3% of all declared slots. Thirty quarantined workers of 64 slots made it exceed a correct worker's 12, and 19 of 40 requests got 429 while that worker was idle. | It counts usable slots: 0 of 40. |
| 9 | 3549e3b | Only the largest pool kept the newcomer's slot. Rebalancing moved one worker, a flood of 15,000-token streams took the slot, and another wallet got 429 on 60 of 60 requests. The first run of the same scenario had served all 60. | The [rule](admission.md#fairness) follows the free slot. |
| 10 | f22c13d | After `stream.close()` without `max_tokens`, a wallet of 1,234 credits got 402 for a message sent 0 or 0.7 s later, and was served after 3 s. | Fixed in 6497b41, and the scenario passed at f233f1c. |
| 11 | dc05657 | Twelve workers declared 20 tokens/s of prefill and never wrote. Nine 1,500-token prompts moved to the correct worker only two at a time, although it had 12 slots, and the last waited 72 s. Declaring 1 token/s gave the same. | Fixed in d765d30. At 871bd27 the longest wait was 8.4 s. |
| 12 | dc05657, seed 103 | After a segment's outage of about 16 s, one stream passed through four correct workers in 12 ms, at one offset. No token or charge was wrong. | Fixed in 83b5efa: a candidate's wait for its epoch counted as lateness. The same seed at 871bd27 had no such handoff in 5,806 streams. |

| Run | Commit | Result |
|---|---|---|
| All 57 scenarios | dc05657 | 55 passed; findings 10 and 11 |
| `local`, seeds 101 (no node faults) and 102 (PostgreSQL) | ad43c6a | Passed, with 3,842 streams |
| `local`, seeds 103 (SQLite, 4 routers of 2 processes) and 104 (PostgreSQL), 200 s each | dc05657 | 5,790 streams. The judge flagged 6 in which a preempted worker continued and was paid for both epochs, as the manual says. With that rule added, both records pass. |
| `nobleflow bench` with a 35 s ledger outage, 6 routers, scale 0.007 | dc05657 | 0 of 3,194 streams interrupted |
| By hand: LiteLLM, LangChain and Vercel's SDK, over several turns and with overflows | 3549e3b | Each worked, and the first two raised their own overflow exception. |
| By hand: llama-server with SmolLM2-135M | 3549e3b | A prompt of 1,930 tokens fitted 2,048; reasoning equalled the server's; another wallet got no cache hit. First tokens of three turns took 6.5, 1.9 and 1.4 s, then 4.0, 1.4 and 1.3 s, against 4.3, 1.1 and 1.2 s directly. At a load average of 30, that shows reuse but cannot confirm 20%. |
| By hand: installation from a git URL and a wheel; the ledger's secret | 3549e3b, 6d99f62 | 20 MB for the client and 46 MB for a worker, with bytecode. The demo passed on conda-forge's Python 3.13. A ledger file derived from the routers' secrets reached no node. |

Two lies cannot be refuted, and the scenarios stay outside them. A worker may claim that a prompt of 7,780 bytes fills a
context of 8,192 tokens, and end with `length` after three: routers do not tokenize. And each epoch may begin with 256
valid ids at once, so two such workers can finish a 400-token answer. Both are charged and paid like any poor answer.

## Reading the source

All 57 scenarios passed at 871bd27, and so did the random faults. A checker who had written none of the code then read
it with two questions: what does a leader know that the journal does not, and which number can a worker or a wallet
choose? Each suspicion became an input for real processes. The first four inputs all failed.

| | Commit | What happened | Afterwards |
|---|---|---|---|
| 13 | 871bd27 | A new leader did not know that a worker was preempted. After a graceful drain, one stream was interrupted beside that idle worker, and 3 of 3 because their slots were lent. The simulator and this judge both missed it, since they counted no worker as free that had held an epoch. | Fixed in ab17d27 by the `UNREAD` record. Both now count a preempted worker. |
| 14 | 871bd27 | Two workers on each router listed 256 invented jobs in `hello`. Those inflated the headroom, and 40 of 40 requests got 429 beside an idle worker. | Fixed in ab17d27: 0 of 40. |
| 15 | 871bd27 | A drain or a kill 0.5 s after a Stop button lost the cancellation, and the whole wallet stayed reserved. | Fixed in ab17d27 |
| 16 | ab17d27 | Invented jobs still searched for their leaders. With 0, 6, 18 and 36 such workers, three routers used 0.5, 0.9, 1.7 and 2.5 cores, and other streams stalled for 0.13, 0.25, 1.04 and 1.85 s. | Further jobs search ever less often. With 36 workers: 1.1 cores and 0.27 s. |
| 17 | ab17d27 | A wallet that closed non-streaming requests shortly before their end held 30 of 32 slots and paid nothing. Four wallets with one stream each got 429 on 56 of 74 requests. | df6734e leaves a slot for each waiting wallet: 2 of 16 got 429 once the flood's first streams had ended, and 45 of 52 before. The flood still pays nothing. |
| 18 | 871bd27 | `ledger audit` against a ledger of 0.1.0 printed ten tracebacks a second, and had not ended after 9 minutes. | Fixed in 36b3352. At 5b653c5 it names the cause and exits with 3 in 0.9 s. |
| 19 | e2a0ed9 | After `processes` was lowered, all routers crashed and one returned with an empty disk. It never started its surplus process, for which the other two waited: 5 of 12 streams got 503. A new case of the upgrade test showed it. | Fixed in d07f8e3: 12 of 12 complete. |
| 20 | 871bd27 | SIGTERM to all routers at once took 30 s and ended with code 1, also when they were idle. | Fixed in d6de7fc: 5 s and code 0, under load. |
| 21 | 490320b | One stream that stays open keeps every log file that it writes to, with other streams' prompts: 8 or 9 files after four minutes. Nothing limits a stream's lifetime while a reader returns within each resume window. | Not fixed. `docs/journal.md` states the limit. |
| 22 | 8cfc686 | Finding 11 returned once a calm fleet kept standbys. The only correct worker held the warm standby of a stream whose worker pretended to prefill, so it could not compete: 65.6 s to the first token, against 8.2 s without standbys. The old scenario met this by chance, and `workers.correct_worker_holds_standby` always does. | The fix lets the standby compete: 8.1 s at 5b653c5. |
| 23 | Seeds 2390 and 4390 | The 10 s go on counting between the loss of a quorum and the leader's step down, at most 1 s later. In each run three interruptions were decided then, and committed 12 s later beside workers that had returned. | Fixed in 5b653c5; see [the last check](#the-last-check). |
| 24 | 99ecdd7, seed 7780, 920 clients | A restarted router regained its quorum and took over 16 segments in 1.1 s. Meanwhile 179 of its responses were silent for 1.00 to 1.07 s. No token or charge was wrong. | Addressed in 7ed11d8, and not seen again |

| Tried without a finding | Commit | Result |
|---|---|---|
| 120 workers that mix well-formed lies about handles, epochs, offsets, prefill positions and the jobs in `hello` | ab17d27 | 496 of 496 streams completed with exact charges. The longest stall was 5.7 s. |
| Mutated, split and pipelined HTTP requests | 934890e | About 25,000 responses, none with status 500, and no defect in a log |
| The changelog's upgrade from e756016 with `pip`, under load: TLS, three PostgreSQL nodes, three routers of two processes | 871bd27 | Streams that were open continued. Workers of either release exit when they meet the other's routers, which the changelog now says. |
| Then the runbook on that cluster: restart, add, retire a live and a dead router, two routers left, all five rotations, reissue, payouts, an empty ledger node | 871bd27 | Together with the upgrade, 944 of 944 streams completed, read the same again under their idempotency keys, and were charged exactly. |
| Then a restore from `pg_basebackup`, and `segment force-close` | 871bd27 | As documented. The forced leader also committed, and so charged, 45 readable tokens that had lacked a quorum. |
| The web page in Chromium, with 300 ms of latency and a real 2-minute ledger outage | 871bd27 | Reload, Back after a preemption, double click, a killed and a paused router, four refusals, selection and warnings all behaved as documented. The ledger's outage is named after 7 s. |

`local` then ran with 200 s of faults on each of the day's larger changes. All passed but the one of finding 24.

| Commit | What had changed | Runs | Streams |
|---|---|---|---|
| b0cabbb | The HTTP server, `UNREAD` | 3 | 17,309 |
| 9a53716 | Grouped leases; with PostgreSQL | 1 | 5,793 |
| d07f8e3 | Timers inside ticks, followers that apply in groups | 6 | 33,669 |
| a0466f8 | Placement, segments that return to their opener | 3 | 16,241 |
| 9a7fc36 | Spare connections, the gradual drain, batched reads; with 920 clients on three processes | 2 | 53,327 |
| 7b97118 | Ticks of 30 ms | 3 | 19,324 |
| 99ecdd7 | Compiled reads of reports, the order of replays; two runs with 920 clients | 5 | 72,642 |

Inconclusive were about 140 preemptions of streams whose reader a router fault had cut off, a few handoffs, and 13 pauses of
billing. Those that were traced had a paused or partitioned router between the client and the leader. When such a router
returns, it attaches a client that has left, which pays for the worker's backlog: up to 342 readable tokens.

No unit was run under systemd, and no prompt cache or real model was tried again.

### Review of changed tests

| Change | As strict as before? |
|---|---|
| A preempted worker that continues is paid for both epochs (c894137, a41367b) | It keeps promise 4: no other worker held an epoch, so this one was not replaced, and the tokens are its own. But the judge believed the router's `cause`. The new check `preemption` requires a stream that could lack a reader or a token. The benchmark's checker still believes it, and assumes it once the stream has expired. |
| The Stop button's test (6497b41) | Stricter: it keeps the old delay and adds two. |
| The simulator's restored checks (e7a9a2f) | 400 seeds and the 10 s rule are back. Still excused, as the manual allows: a free answer within 1 s of a router fault, and a worker that moved before its assignment. The six seeds that once failed are gone, because the scenarios changed. |
| The admission tests wait for balanced pools (2ad520e) | Yes: no assertion changed. |
| Fair share judged by open streams (f70a552) | No. The old count was at its edge, but open streams also rise when they stall. It needs a count of completed streams too: 43 to 46 after 13.5 s. |
| A surplus process returns (d07f8e3) | It tests the recovery instead of the defect, but was the only test in which `status` counted an unavailable segment. |
| 9a53716, 7fcb925, f469eca, eb19929 | Yes. They follow the manual, or a constant that a seed shrinks. |

## The last check

The stream leader, the HTTP server, leases, ticks and the drain had all been rewritten, so the check was repeated at 5b653c5.

| Run | Result |
|---|---|
| All 64 scenarios, five at a time, at a load average of 15 to 30 | 63 passed; finding 25 |
| `local` with 920 clients: seed 7780 three times, and five new seeds | All passed, with 211,637 streams. |
| `local` with 3 to 5 routers of 1 or 2 processes: seeds 2390, 4390 and ten new ones | All passed, with 76,440 streams. |
| `local` with PostgreSQL, seed 8201 | Passed, with 5,729 streams |

Each `local` run had 200 s of faults, and those with SQLite had an 8-core machine each. Inconclusive were 540 preemptions, 34
pauses of billing and 26 handoffs; they were not traced this time.

A pass proves a fix only if the same input fails without it. So each of the last three fixes also ran against the
commit before them, with real processes. The first two inputs were temporary scenarios; the simulator has a test of each.

| Input | Before | 5b653c5 |
|---|---|---|
| SIGTERM to the router that has 13 Chat streams of 100 tokens/s, their leader and their workers; six clusters on 8 cores | [All readers hung](failover-under-load.md#a-drain-that-hung-its-readers) in 17 of 72 drains. | 0 of 72 |
| Finding 23: the only worker is killed, both followers pause 9.75 s later for 4 s, and a worker starts 1 s into the pause | 9 of 9 interrupted | 9 of 9 completed |
| Finding 24: seed 7780 with 920 clients | Passed twice, so the seed does not reproduce it. | No silence above 1 s in 916,399 responses of 20 runs. Only a unit test shows that the fix has an effect. |

| | Commit | What happened | Afterwards |
|---|---|---|---|
| 25 | 5b653c5, and 871bd27 | A process gives the first request of each empty wallet a slot, until the ledger has refused it. When 140 such wallets begin to flood 12 slots, that lasts about 3 s, in which another wallet got 429 in each of four runs: on 13 of the 77 requests of the first 8 s, and 16 of 79 at 871bd27. The scenario begins to count after 3 s, and failed with one 429 in 60 requests, most likely its first. Eleven instrumented repeats had none. | Open |
| 26 | dca935d | Every router now imports private names of Numba, whose version has no upper bound. | Open |

| Changed test | As strict as before? |
|---|---|
| Fair share as the mean of six seeds | Stricter. The old count of 50 held for 2 of 12 seeds at either commit, so it tested its seed. Means of 12 seeds at 871bd27 and 5b653c5: 8.47 and 8.46 open streams, 44.3 and 43.8 completed. |
| `unavailable_segment_count` is asserted again (74409bc) | Nearly. It requires more than 0 instead of 1, and two routers are down, so no test shows that this count alone makes `status` fail. |
| A cut-off leader may name further routers (ae516f7) | Slightly looser: the list's length is free. It must still have both followers and not the leader, and a new test checks its first entry. |
| Chunks of a refused request | Stricter: an exact count, and none after a 401 or 417. |
| The mutant `deposed_leader_records_settlement` is gone | Yes. The ledger's answer only changes a phase, a released leader has no transitions, and the mutant's test remains. |
| aiohttp has no upper bound | The product uses none of its private names any more. But no test now keeps the lower bound that excludes 3.14.0. |
| The order of handshakes is read in two batches, and the lending generator's reference shares its token source | Slightly looser. Neither checks a promise. |
| Slower workers in the test of held-back tokens (83f4764) | Yes, by reading. It expects a detection, and the hold, the checker and the assertions are the same. |

## Changes during faults, for release 0.3.0

Every defect that outside tests found in 0.2.0 needed a change or a gray failure. So `local --changes` adds one to each episode:
wall clocks step, restarted routers get another version of a model, disks fill, hang or fail, and routers are removed and
replaced. The load gained TLS, reused connections, non-streaming Responses and deletions. `doctor` detects 40 of 40 mutations.
The checker wrote none of the product, and read this release's source before it wrote the directed scenarios.

| Fault | Mechanism | Why this one |
|---|---|---|
| Writes fail | `chattr +i` on the node's own ext4 | It affects open descriptors, can be undone, and spares the log. |
| Every read and write fails | The shutdown ioctl, with the process still running | It is the power loss without the kill. |
| A wall clock steps | libfaketime with an offset file | Time namespaces cannot shift the wall clock. |
| A member is replaced | `nobleflow drain`, and then a new id and disk at the same address | It follows the runbook, and the load's URLs stay valid. |

| | Found by | What happened | Afterwards |
|---|---|---|---|
| 25 | Reading | A router missed a deletion, and returned after the others had expired the segment. It served the deleted answer for the rest of its own retention. | Fixed in 3779663 |
| 26 | Reading | A connection that waits for the server could not be evicted. Pipelined `/readyz` requests without a credential filled the table, and 16 of 20 paying requests were reset. Invented receipts did the same to 7 of 20. | Fixed: 20 of 20 are served. |
| 27 | An old scenario | Workers that write only control tokens outvoted an idle correct one. Up to 6 of 9 answers ended blank as `stop`, and a liar was paid. It came with the rule that a prompt cannot quarantine correct workers. | Fixed |
| 28 | A partition under 80 requests/s | A `background` request whose receipt was never sent kept its reservation for 5 minutes. | Fixed in 99398f9 |
| 29 | Slow drains in random runs | One worker that ignored `move` made a drain take 30 s and exit with 1. | Fixed in 57eefeb |
| 30 | Seeds 9102 and 9105 | `drain` of a dead router exited with 0 without waiting, because another was unready at that instant. After the next restart, segments waited for the removed router for ever. | Fixed: it waits, or fails. |
| 31 | Seed 9102 | A graceful stop did not wait for a segment without a leader. If the third member never returned, neither did the segment. | Fixed |
| 32 | Reading | One wallet left 450 KB prompts behind at no charge. In 25 s, unread streams took 611 MB of each router's memory, and cancelled Responses 364 MB of its disk. | Fixed in 4aba7df: 160 and 101 MB |
| 33 | Seed 9108 | While one of three routers was down, a *retired* router became the third member of new segments. One more restart stranded them. | Fixed in 1f6e892 |
| 34 | Reading | `previous_response_id` made a 150-byte body hold a 450 KB prompt outside every limit: 418 MB for 1,000 connections. | Fixed in ca918a5 |
| 35 | Review of changed tests | The test of finding 27 had its answers halved. With the original length, the liars still ended one answer while the correct worker was busy, and one was paid. | Fixed in 75f5766. The length is restored, and the third answer may be interrupted after 10 s without a free correct worker. |
| 36 | Seed 9226 | One member lagged and one lost its disk. The third's reads failed for 14 s, so it took its intact items for corrupt, and the others recovered from its snapshot without them. After its reboot it dropped the only copy of about 30 settled answers. | Fixed in 893c228 |
| 37 | Seed 9249 | One ledger node was being cloned after it had lost its disk, and a second had diverged and was not yet rewound. All three then lost power. PostgreSQL refused to recover the second ("requested timeline 5 is not a child"), so too few copies were readable and the ledger stayed down. | [Fixed](ledger-failover-start-gate.md#a-diverged-copy-beside-an-empty-one) |
| 38 | A soak of 26 minutes at c4e1958, with TLS and a fault every 20 s | Two routers that never restarted had 142 MB after 2 minutes, 150 after 15 and 155 at the end. | The links' reads [fragmented the heap](memory.md#holes-in-the-heap). Fixed in 0b1fd7f. |

Random faults alone passed again. With changes, three of the first six runs stranded streams, always through the removal of a router.
Finding 36 came only after more than 15 further runs had passed. It is the only one that lost tokens, and none repeated or misattributed one.

| Tried without a finding | Result |
|---|---|
| Reused TLS connections beside resets, corrupt records, pipelining and a renewal of all certificates | 1,341 of 1,341 answers belonged to their prompts. |
| Clocks of a router and the ledger that are wrong by -50 to +90 years, with and without restarts | 16 keys, each served and charged once |
| Faults and changes for 240 s with a retention of 25 s, twice | No read got 410 early. Afterwards all 896 sampled reads got 410, and each disk held only a catalog and an empty log. |
| The upgrade checklist from 0.2.0: TLS, three PostgreSQL nodes, three routers of two processes, workers of 0.2.0 | 40 open streams kept their workers and stalled for 2.5 to 3.4 s. Keys, conversations and the charge were exact. Until the routers are upgraded, a second change of a wallet's limit gets 409. |
| The runbook's rotations, with and without `--leaked`; 19 uses of the Python transport; damaged kernel caches | As documented |
| llama-server with SmolLM2-135M: late, restarted, with `--special`, a larger and a smaller context, and control tokens in the prompt | As documented, with no quarantine |
| The web page in Chromium: two tabs, a deposit, a revoked key, a failover at 320 pixels, no workers | As documented |
| 1,500 looping TLS handshakes from one address | Others were served. Users behind the *same* address lost 4 of 20 connections. |

| Runs of 200 to 240 s with `--changes`, on 4 to 7 routers | Result |
|---|---|
| All 31 from b0bd412 on | 29 passed, with 160,076 streams. The others are findings 36 and 37. |
| The four of them after the last fix, at 893c228 and 208c151: two with PostgreSQL, three with TLS | All passed, with 17,276 streams. |

The machine's load average was 30 to 90, so many timing checks were inconclusive. The scenarios that `make test` leaves out
each passed on some commit of this release, and only that of finding 36 was repeated after the last fix.

### Review of changed tests

| Change | As strict as before? |
|---|---|
| Two partition tests wait for the takeover before they heal. | Nearly. Without the wait they passed 30 of 30 times, always after a takeover. The one failure that prompted it was not reproduced. |
| The checker of lasting faults joins faults that follow closely, and 14 of 16 successors may be distinct. | Slightly looser. Neither checks a promise. |
| The test of a sharded batch without a standby has no heartbeats. | Yes, by reading |
| The simulator's exemptions for a delivered free answer and an unpaid replacement are gone. | Stricter |
| A killed router's whole answer may be charged without arriving. | Looser by one commit's duration, which the test bounds. The opposite outcome is now forbidden. |
| Member changes have other rules, tests and weakenings of the model. | Yes. A new test loses each member at each of 14 steps, and the model now checks progress. |
| A running member no longer counts damage in its log. | Looser, by design: a snapshot replaces the log within 20 s. The tests still require the repair. |
| A leader whose disk fails may hand its segment on. | Yes. Exactly one takeover is expected. |
| Wallets' shares are compared after 24 s instead of 12. | Stricter in the ratio and with three seeds, but looser about the start |
| The checker infers `done` from the payee instead of the amount. | Yes |
| A write takes 1.6 s instead of 1 in the test of search time. | Yes. It keeps the test's own precondition true. |
| Two mutants are gone. | Yes. One had always survived, and the other is now the correct behavior. |

## The check at 0f90719

The ledger's window, the journal's transfers, the drain and the scheduler had changed since 9ea70c7. A checker who wrote none of them
read most of those changes, and added `local --procedures`, which follows the runbooks under the audit's load and all its checks.
Random runs had drained routers for two releases, but never looked at the exit code.

| | Found by | What happened | Afterwards |
|---|---|---|---|
| 39 | Seed 21000 | A router restarted with its clock behind that of its previous boot. Its peers took it for dead for the remaining two minutes, and 67 segments stayed degraded. Each peer corrects such a boot in one frame, which a link drops during its reconnection delay. | Fixed in f8788bd |
| 40 | `--procedures` | In a plain rolling restart, all three drains timed out and exited with 1. Each reader that resumed at the draining router prolonged the drain. | Fixed in 50c66d8: 3 to 8 s |
| 41 | Reading, then the simulator | With three routers and one full or nearly full disk, the drain of any of them waited for an impossible repair. The suspicion had been another, that this disk would cost a paused member its vote. | Fixed in 50080c5 |
| 42 | A deleted test | A busy process accepted 64 connections per tick, about 1,100 a second. | Fixed in 477639d |
| 43 | Reading, then real processes | f70cef9 took a missing TCP acknowledgement as proof that a receipt had not arrived. Two half-closing clients that delayed theirs held receipts of withdrawn streams. | Fixed in dc8cd4c |
| 44 | The simulator's `clients 7800299` | An SDK sent two identical requests without a key. The second took the derived key over and ended unread. The retry of the first then counted as a new request, and got 429. With a free slot it would have started a second stream. We first blamed the withdrawal of the second, but the seed also fails without that. | A retry without a key does not say which request it repeats. Since 0.5.0 it is [always a new request](retry-refunds.md). |
| 45 | The upgrade | `nobleflow status` of 0.3.0 exits with 3 against routers of 0.2.0, whose answer lacks `repairing_segment_count`. | Fixed in 4a80c89 |

These runs used 0f90719. Seven of the random ones also had e94dee0, which changes only `segment force-close`.

| Run | Result |
|---|---|
| 20 new seeds of `local --changes`, 200 s each, on 3 to 6 routers; 7 with PostgreSQL and 9 with TLS | 18 passed. Among all 150,886 streams, no token was lost, repeated or misattributed, and no charge was wrong. |
| All 109 scenarios, without slack, at a load average of 20 to 50 | All passed. |
| `--procedures` with PostgreSQL and TLS, twice | Both passed, with 10,713 streams. |
| The ledger's backup and restore, the signing and admin rotations, and 19 uses of the Python transport | As documented |
| Steps 2 to 4 and 6 of the upgrade from a running 0.2.0, with TLS, three PostgreSQL nodes and workers of 0.2.0 | 40 open streams kept their workers and stalled for 4.5 to 4.9 s. Text, keys, a conversation and the charge were exact. Patroni logged one traceback, for a timeout of etcd. |
| 15,000 looping TLS handshakes from another address, and 5,000 from the users' own, four times each at a load average below 20 | Each time 20 of 20 requests were served, and no open stream stalled for more than 0.3 s. |
| 3,140 new seeds of the simulator | Finding 44. In `clients 7800536`, the simulator does not expect the documented limit of 64 readers. |
| The 161 mutants outside the journal | Two no longer applied. Five survived their areas' tests and a part of the random seeds, and got tests. All are killed now. |

Both failed runs were traced to the audit's own rules, which have not been changed:

- **Seed 22307, `idempotency`.** Workers saw two prompts under two receipts each. The first receipts reached no client, were not listed by
  the ledger and cost nothing. That is what the withdrawal of an unsent receipt does, and the rule is older than that.
- **Seed 22106, `preemption`.** The readers of the two traced streams were cut off for over 10 s, so the preemptions were right. The check dated
  them by a router whose clock was 700 s behind, and so found no fault near them.

Inconclusive, and not traced, were 169 preemptions, 75 handoffs and 3 pauses of billing. No unit was run under systemd.

### Is each caveat unavoidable?

| Caveat | Verdict |
|---|---|
| A commit and a response are not atomic. | Yes. Finding 43 was an attempt to narrow it. |
| A key that was bound just before a partition waits for the heal. | Yes for a client that reaches one side: the ledger's side cannot know whether the stream runs. One that reaches both could carry the quorum's rejection across, which was not built. It costs only time. |
| Silence proves nothing until a timeout. | Yes, but the values are choices, above all the 38 s for a worker that reports without tokens. A worker that fell silent in a long chunk was overstated: its stream is interrupted after 10.4 s. |
| A restarted member cannot trust its disk. | Yes, as long as a disk may return as an old copy. |
| Two remaining voters are both needed. | Only among the members. [An outside arbiter](segment-progress.md#removing-a-voter-without-a-replacement) could avoid it. |

### Review of changed tests

It also covers the socket and scheduling tests that changed between 0.2.0 and 9ea70c7.

| Change | As strict as before? |
|---|---|
| The tests of batched reads were deleted with their modules. | No, which hid finding 42. Restored. Those of handshakes and reports have successors. |
| An overstated prompt of 10⁸ tokens | No. A newer limit refused it first. It now also uses 10⁴. |
| `make test` adds 5 s to the scenarios' stall limits. | Looser for the two that it ran before, but it now runs all scenarios and bounds the event loop's CPU time. The command line keeps the limits. |
| A failing leader's follower is killed after the replacement, instead of after 9 s. | Slightly looser: the replacement may take 12 s. |
| The limit on a wallet's key lookups is gone. | Yes. A test with a flooding wallet and the ledger's window replaces it. |
| A full worker port closes instead of answering 503, and floods are limited by CPU time. | They follow the manual. No unit test floods with pings any more. |
| Three placement and headroom tests have other prompt lengths. | Slightly looser. None checks a promise. |
| Control tokens, a detached worker's replacement, a worker that moves before its assignment, the health after a replaced disk | Stricter |
| The native parser's test has 99 tokens, and decodes chat events itself. | Yes. Its assertion is the same. |

## Applications, prices and an upgrade, for release 0.6.0

Release 0.6.0 added conversations, tools, prices, limits of keys, invitations and audits, and it is the first that is installed by a rolling upgrade.
The check had none of these, and its random runs used neither an OpenAI SDK nor a load balancer. A checker who wrote none of the product extended it from the manual.
The source was read for the simulated model's entry and limits, for the fields of some JSON documents, and to find the cause of each violation.

### Design

| Problem | Choice | Why |
|---|---|---|
| An SDK shows text, and no token ids. | The scripted model's text is a function of the whole conversation. Each piece of text has eight ids, chosen by the author and the context. | A wrong history, tool result or prefix changes the text, and a stale token changes the ids. The journal is not needed as a reference. |
| The product's own worker should be covered too. | The second model is served by `nobleflow worker --simulate`. | Its text is random, so it is compared only with the journal and its schema. |
| A receipt that no caller got must be traced to its call. | Each call has its own `user`. Before the log, the workers' prompts name the call. | It makes "a call pays once" an equation for each call. |
| Faults rarely lose a charged response: none of 1,116 receipts was refunded in the first run. | One response in ten is dropped before the SDK sees it. | About 40 retries a run now need a refund. |
| A price changes while a request is in flight. | The receipt must have a price that the file had during the call or 4 s before it, and then all its amounts must follow from that price. | The manual allows both prices during a change. |
| A verdict must not rest on a check that never ran. | A promise whose first check has no case is `NOT CHECKED`, which fails the command. | |
| A checker that cannot fail | The command mutates its own record, in over 50 ways. | All were detected, except once, when a mutation chose an answer without a structure. It now requires one. |

### The promises

[`promises.py`](../audit/promises.py) lists the 28 that are checked, and the [README](../audit/README.md#promises-and-checks) says what each check requires.

| Source | Checked under faults | Not checked here |
|---|---|---|
| The core promises | Exact continuation and resume, durability, an explicit end, the 10 s, one exact bill, no negative wallet, fencing and pay | The peak, the cascade after a mass loss, and 8,000 settlements a second, which [the benchmarks](../docs/benchmarking.md) cover |
| Guarantees | Idempotency, free calls without an answer, the pause of billing, the resume window, re-attachment, retention, deletion, response times, recovery from old and empty disks | Revocation, forced closes and restores, which only the directed scenarios cover |
| OpenAI's APIs | Answers, usage, `stop`, retries and their refunds, resuming by hand, closing, references to earlier turns, no error from a failed worker or a planned restart | Our transports, other SDKs, reasoning |
| Tools and schemas | Validity across handoffs and dishonest workers, `tool_choice`, `parallel_tool_calls`, stable call ids | The formats `llama3` and `mistral`, the limits on schemas |
| Prices and limits | The price at acceptance, the prompt's count, the priority price, shares, reserving in steps, budgets, models, both rates, usage, payouts | Rate-limit headers, needless refusals, moderation |
| Conversations | The exact history, and separate cache scopes | Cache hits and their speed |
| Volunteers | An invitation's limit, no harm to honest workers, no pay for liars, each reversal once | Real models, the sample ratio, pardons, the standing |
| Versions | A rolling upgrade from 0.5.0 without a failed call, refusals at version 1, a worker of 0.5.0, turning one node back, a fault during `upgrade finalize`, disks of 0.5.0 afterwards | Older releases |

### Findings

| | Found by | What happened | Afterwards |
|---|---|---|---|
| 46 | Seed 1 | The billed prompt with tools was one or two tokens above the manual's formula, which did not say which JSON counts. The routers drop `strict` and add an empty `description`. | The manual says so. |
| 47 | Seeds 2, 7, 13, 14 and 21 | A 503 took up to 5.5 s, because the wait for the revocations precedes the deadline of 4 s. | [responses-1](bugs/responses-1-revocation-wait-is-added.md) |
| 48 | Seed 7, with wrong clocks | A conviction selected streams by their dates. After the ledger's clock had stepped back, it reversed streams from before the worker's last pass. By reading, correct clocks also let it miss a stream that the liar took over, if that was created before the last pass. | Fixed: it goes by the order of the settlements. |
| 49 | The same run | The ledger's clock stepped 300 days ahead, so a worker counted as idle for a week. 1,128 withheld credits were paid out, and three clawbacks were then refused. | Fixed: it goes by the running time. |
| 50 | Seeds 12 and 11 | During the upgrade, four calls paid twice, because their lost attempt and its retry had reached routers of different releases. The digest that links them was made from the parsed body, whose fields had changed. A script with one upgraded router got no refund in 8 of 8 such cases, in both APIs and both directions. | Fixed in fc0d466c. The script gets 8 of 8, and the next upgrade passed. |

No run lost, repeated or misattributed a token, or gave an invalid structure.
Finding 50 came only after three upgrades with lost responses had passed the same check, because both releases serve for only about 30 s. Three responses in ten are now lost during an upgrade.
Our first report of finding 48 said that users had paid for garbage. The worker's log showed that those answers were from its honest time.

The check itself was wrong three times. It refused a `paid` claim for the earlier epoch of a worker that had continued its own stream, which the protocol allows.
It expected a prompt's count in receipts from before the log. And it counted one killed PostgreSQL twice, because a second log line quotes the first.
In two runs, paused worker processes died, in the second visibly of SIGHUP. The shell that had started the check in the background had just ended, and a paused `sleep` got that signal in the same way.
With wrong clocks, it no longer checks usage reports and rates, which depend on the date by design.

### Runs

All used TLS and four cores of a machine with a load average of 20 to 75. The first had SQLite, and the others three PostgreSQL nodes. Streams are the native clients' and the applications' receipts together.

| Seed | Run | Streams | Result |
|---|---|---|---|
| 1 | No node faults, 40 s | 947 | Finding 46 |
| 2 | Upgrade | 3,689 | Finding 47, and two errors of the check |
| 3 | `release` | 5,922 | Held, apart from the third error of the check |
| 4 | `release` | 5,202 | Passed. Its first run was short of CPU, so 155 keepalives were inconclusive. |
| 5 | `--procedures`: a rotation of the ledger's secret and three rolling restarts | 4,436 | Passed. No SDK got an error. |
| 6 | Audits | 1,870 | Passed, with 90 clawbacks |
| 7 | Audits and `--changes` | 2,229 | Findings 47 to 49 |
| 8 | `release` | 6,124 | Passed |
| 9 | Audits, two processes, 300 s, after the fixes | 3,363 | Passed |
| 7 | Audits and `--changes`, after the fixes | 2,109 | Passed |
| 11 | Upgrade with audits | | Not counted: the load failed on a paused worker that had died. |
| 12 | `release` | 5,064 | Finding 50 |
| 11 | Upgrade with audits and two processes | 3,091 | Finding 50. Workers of 0.5.0 exited once their model was audited, as the manual says. |
| 13 | Audits | 1,561 | Finding 47 |
| 14 | `release` at 91f04631, after the last fix | 6,484 | 26 promises held. The other two failed through finding 47 and the SIGHUP above. |
| 21 | `release`, on the final source and a quieter machine | Not counted | 27 of 28 promises held. Three responses took 5.1 to 5.5 s, which fits finding 47. |

Zero to two calls of a run with faults were charged although they got no answer. Each had lost its response, and then got only the proxy's own 503 while routers were down, which the manual states. They count as inconclusive.

## What failed in the check itself

- The first explanation of finding 2 was real, but was not the one that the runs had hit. Only repeating seed 20 showed that.
- `ip netns exec` copies the mount table, so a disk stayed mounted through its power loss. `nsenter --net` does not.
- Six runs are not counted: the first of seed 2, whose ledger stayed down after finding 1, and five that could not start
  after `/metrics` began to need a token.
- A seventh lost one load process's list of receipts. With `PYTHONUNBUFFERED`, CPython drops the rest of an interrupted
  write to a pipe. The other process's record passed, apart from finding 2b.
- The first scenario for finding 8 passed without the fix, because its workers' refusals caused no quarantine.
- Two new scenarios failed by their own fault: one asked a killed router for a wallet, and one expected a slot that
  fairness had begun to leave free.
- Python 3.11's `wait_for` loses a cancellation that coincides with its result, so two floods never stopped.
- libfaketime's default workaround for monotonic waits makes a Python thread spin while it waits for the GIL. Idle routers
  used 40% of a core, and three runs had hundreds of keepalive gaps. `FAKETIME_FORCE_MONOTONIC_FIX=0` ended both.
- A flood that shared a process with the audit's workers starved them, and looked like a stall of the router.
