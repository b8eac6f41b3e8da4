# Design journal

One entry for each design decision: the problem, the options with their numbers, the choice and the wrong guesses.
Figures are those of the time. The [manual](../README.md#documentation) describes the present.

[`bugs/`](bugs) has one file for each bug: who found it, its cause, the fix, the failed attempts, the test and the cost.
Those with `Status: open` are the [known issues](../docs/known-issues.md), and those with `Status: documented limit` are in
[the guarantees](../docs/guarantees.md#what-no-system-can-avoid).

| Streams and routers | |
|---|---|
| [Segments and receipts](segments-and-receipts.md) | Short-lived logs for streams, and receipts instead of a directory |
| [Cluster versions](cluster-versions.md) | Rolling upgrades that can turn back, with a version that travels on every link |
| [Stream leadership](stream-leadership.md) | Level-triggered messages between a stream's roles, and one owner for its state |
| [Admission](admission.md) | A slot before the reservation, fair shares between wallets, and streams without a reader |
| [Slot acquisition](slot-acquisition.md) | One state machine that finds a slot for every purpose |
| [Undelivered answers](billing-undelivered-answers.md) | Charging nothing to a caller that got neither text nor a receipt |
| [The caller's state machine](caller-state-machine.md) | Three transition tables instead of twelve booleans, and their comparison with the old class |
| [Callers without a receipt](callers-without-a-receipt.md) | Refunding what only a proxy has read, on the client's word and within a budget |
| [Readers after a pause](verification-after-pauses.md) | Noticing a close after 0.1 s without feeding an overload |
| [Held runs](held-runs.md) | Keeping tokens from the fence while a commit is late |
| [Losses that routers see](router-failure-refunds.md) | Refunds that need neither the client's word nor its budget |
| [Keyless retries](retry-refunds.md) | A new answer and a refund, instead of guessing which call a retry repeats |
| [Prices and limits](prices-and-limits.md) | Prices, the limits of keys, reservations in steps, and a usage report from the receipts |
| [Postponed deadlines](postponed-deadlines.md) | A clock that stands still during stalls, and one measure of a stream's wait |
| [Handoff policies](handoff-policies.md) | Shorter stalls against volunteers' pay |
| [Warm standbys](warm-standbys.md) | Work before a failure, to stall for less than a prefill |
| [The cost of standbys](standby-cost.md) | What standbys cost other streams |
| [The storm's tail](storm-tail.md) | Load sharing between pools, the loss alarm, bursts and long contexts |
| [Retuned placement](placement-retuning.md) | New costs for the storm, and standbys for long contexts at all times |
| [Mass loss](mass-loss.md) | Extra sequences, handoffs that wait for a better slot, and small pools |
| [Workers' gaps](worker-gaps.md) | Avoiding workers with poor Wi-Fi, and why it gains little so far |
| [A lossy machine](lossy-machines.md) | How one machine's packet loss reached all routers' streams, and what keeps jobs away from it |
| [Searches for slots](slot-searches.md) | Bounding their work, a late stop, and the quarantines at the peak |
| [The priority tier](priority-tier.md) | Its permission, its standby and its cost for other streams |
| [Worker trust](worker-trust.md) | What a router believes of a worker, and what it blames on one |
| [Shared limits](shared-limits.md) | Tables that neighbors merge, so that a limit holds at every process and after a restart |
| [Audits](audits.md) | A sample that the ledger keeps, what confirms a failure, and pay that only later passes release |
| [Reversals](reversals.md) | Convictions and pardons that cannot create credits |
| [Scoring for audits](audit-scoring.md) | Margins from one prefill, the library that computes it, the limits, and what the worker's own draw costs |
| [One owner for pauses and penalties](one-owner-for-pauses-and-penalties.md) | Where a pause is measured and a penalty decided, and how the behaviour was compared |
| [Stream progress](stream-progress.md) | A bounded wait whatever the workers do |
| [Workers across partitions](workers-across-partitions.md) | Asking the other side through a worker, instead of guessing what it needs |
| [Router stalls](router-stalls.md) | Hedged reads, and telling a partition from an election |
| [Failover under load](failover-under-load.md) | Spare connections, a drain without a gap, and herds of TLS handshakes |
| [Failover phases](failover-phases.md) | Overlapping hedges, a burst for reconnections, and what no router can shorten |
| [Returning clients and workers](returning-connections.md) | The read queue after a crash near saturation, and why there are no TLS session tickets |
| [Overload](overload.md) | A collapse after one kill, and timeouts that follow the measured delay |
| [A slow router](slow-routers.md) | How a router with late timers or lost packets is recognized, and gives up what other routers' streams depend on |
| [Load balancing](load-balancing.md) | Shifting clients and workers from busy routers and processes |
| [Waiting for a slot](slot-queue.md) | A short queue in a full fleet, and a `Retry-After` that follows the backlog |
| [Slow disks](slow-disks.md) | Taking streams while most disks are slow |
| [Retries at saturated routers](cpu-overload.md) | Why their throughput fell, and a larger share for a backlog of users |
| [A slow ledger](ledger-overload.md) | A collapse at the peak, a window for ledger calls, and backoff in the clients |
| [Configuration reload](config-reload.md) | Changing models without a restart, half-written files, and routers that differ |
| [Process model](process-model.md) | Several processes as one router, and garbage collection pauses |
| [CPU per token](cpu-per-token.md) | Where a token's CPU time goes, and what each change gained |
| [Data plane](data-plane.md) | A whole tick's tokens at once, and what each change gained |
| [Backlogs](backlogs.md) | Repetitions that kept saturated routers saturated after a crash, and the runs at the limits |
| [Bounded passes](bounded-passes.md) | Deadlines for streams that only wait, and a budget for checks and searches |
| [Tick](tick.md) | A long tick that delays no handoff, and a longer tick and the hold as reserves |
| [Alternating reads](alternating-reads.md) | Half of the decoding workers in each tick, instead of a longer tick |
| [Send windows](send-windows.md) | Workers that send in phase with the reads, and what that costs |
| [The boundary of the kernels](kernel-boundary.md) | Cheaper kernel calls and ACKs, where a token's time and packets go, and what stands in the way |
| [Costs of many processes](many-processes.md) | What the peak's profiles show, and the repeated steps that were removed |
| [Cheaper routers](cheaper-routers.md) | The cost of 0.5.0's fixes, two regressions, a tick of 80 ms, and two followers |
| [Delayed ACKs](delayed-acks.md) | Verifying a reader without waiting 40 ms |
| [Token ids](token-ids.md) | Workers send no text, and what the router checks instead |
| [CPU per request](cpu-per-request.md) | The request path on cold caches: what each change gained, and what remains |
| [CPU after the fixes](cpu-after-the-fixes.md) | What the fixes since 0.6.0 cost for each token, and why nothing was removed |
| [Steps of a request](request-steps.md) | Removing whole steps, which saved a seventh and not half |
| [Deferred proofs](deferred-proofs.md) | Verifying a new caller once, at its first token |
| [Reconnect storms](reconnect-storms.md) | The order of recovery after a restart of all routers |
| [Side paths](side-paths.md) | Resumes and other work that can delay live tokens |
| [Kernel cache](kernel-cache.md) | Starting with the right machine code from any state of the cache |
| [Memory](memory.md) | Reference cycles, streams that never ended, holes in the heap, and what may block the event loop |
| [Gossip topology](gossip-topology.md) | A fresh view of the cluster without a full mesh |
| [Two followers](two-followers.md) | One open segment for each process, and where a takeover's time goes |
| [Cells](cells.md) | A process's cost in a large cluster: overlapping neighbors against disjoint cells |

| Replicated journal | |
|---|---|
| [Restart rules](restart-rules.md) | Staying safe when a member returns with an old or empty disk |
| [Compaction](compaction.md) | Snapshots of open segments, erasing single answers, and no disk access on the event loop |
| [Overwriting prompts](prompt-overwriting.md) | Erasing inside a checksummed record, without free space or a new format |
| [Tombstones](tombstones.md) | Remembering exactly which segments have expired, without a clock |
| [Member replacement](member-replacement.md) | Three copies again after a loss, and restarts with only two routers |
| [Segment progress](segment-progress.md) | Failing disks, pending member changes and graceful stops, with a model of progress |
| [New disks](new-disks.md) | Keeping wiped members from forming a quorum |
| [Graceful exits](graceful-exits.md) | When a router may exit without stranding a segment |
| [Fences from the ledger](ledger-fences.md) | Stopping copies of a segment that has ended elsewhere |
| [Ledger confirmation](ledger-confirmation.md) | Restarted members wait for the ledger without a timeout, and what `force-close` requires |
| [Erasure recovery](erasure-recovery.md) | The earlier rules by which holders guessed whether they had missed a deletion |
| [Ledger arbitration](ledger-arbitration.md) | The ledger decides a generation for one of two voters, and for the last member that exits |
| [Deletion lookups](deletion-lookups.md) | Asking the ledger before each read of a settled stream |
| [Elections](journal-elections.md) | Avoiding split votes without a random delay |
| [Storage](journal-storage.md) | One log per process, compared with embedded stores |

| Ledger | |
|---|---|
| [Transactions](ledger-transactions.md) | Rules in Python, optimistic commits and shards |
| [Damaged pages](ledger-mirror.md) | Two copies of every row, their repair, and a record of commits against a damaged `pg_xact` |
| [The ledger as a log](ledger-log.md) | Wallets and receipts in pages, one row for each batch, and the switch from the tables |
| [The ledger's throughput](ledger-throughput.md) | Where an operation's time goes, rows in buffers, the cold start, and what keeps it from five times the peak |
| [Steal time on the ledger](ledger-steal-time.md) | The latency and the highest rate while the primary has half of its CPU time |
| [Retention](ledger-retention.md) | Deleting old receipts without losing the audit or charging twice |
| [Wrong clocks](ledger-clocks.md) | Expiry by running time, and receipts dated by the ledger |
| [Retained WAL](retained-wal.md) | Archiving the files of a database that a clone has replaced |
| [Commands in partitions](commands-in-partitions.md) | Why `drain` needs a majority, and asks an absent router itself |
| [Final refusals](ledger-final-refusals.md) | Fencing the copies that a paused service holds |
| [Schema 2](ledger-schema-2.md) | Refunds, payouts and reports without slowing settlements |
| [Revocation confirmation](revocation-confirmation.md) | Pay decided by END alone, and a revocation that succeeds only once every router has it |
| [Credential lifetimes](credential-lifetimes.md) | Ending what a revoked key or retired secret started, and the ledger's own secret |
| [Failover time](ledger-failover-time.md) | Failing over sooner than Patroni's 20 s lease |
| [Start gate](ledger-failover-start-gate.md) | Ledger nodes with old or empty disks |
| [Node processes](ledger-failover-processes.md) | PostgreSQL, Patroni and etcd as one process group with one secret |
| [Election](ledger-failover-election.md) | One quorum rule instead of Patroni and etcd, and the upgrade to it |
| [Timeline switch](timeline-switch.md) | Two states in which PostgreSQL's segments broke the election's model, and the sweep on real nodes |
| [The audit's replay](audit-of-the-replay.md) | Comparing the memory with the stored log, and which earlier losses leave a record |

| Clients and workers | |
|---|---|
| [Client write path](client-write-path.md) | The cost of writing server-sent events |
| [HTTP server](http-server.md) | One protocol on llhttp, requests read in batches, and what TLS costs |
| [Connection table](connection-table.md) | Compiled loops on the sockets and OpenSSL's records, and what a write costs |
| [Runtime](runtime.md) | Python 3.14 and OpenSSL 3.6, and the CPU per token against 0.2.0 |
| [Token path's budget](token-path-budget.md) | Every microsecond above the floor, and a second pass that gained little |
| [Work accounting](work-accounting.md) | Charging time and connections to a source or a credential, instead of a limit for each input |
| [Half-closed clients](half-closed-clients.md) | Telling a half-close from a disconnect |
| [Half-open clients](half-open-clients.md) | Telling a vanished client from a slow one |
| [Promises under overload](billing-under-overload.md) | Silent resumes, and three ways to bill a reader that had left |
| [OpenAI compatibility](openai-compatibility.md) | Keeping the promises through SDKs that neither resume nor deduplicate |
| [Clients' event loops](client-event-loops.md) | One Python client under gevent, eventlet, Trio and several asyncio loops |
| [Moderation](moderation.md) | Showing a service exactly what a worker would get, without hiding a billed stream |
| [Diagnosis](diagnosis.md) | A request's phases in 14 bytes of its receipt, and when a model counts as down |
| [The web page's unanswered requests](web-page-withdrawals.md) | Keeping a turn, or its cancel, through an outage before the receipt |
| [Web page](web-page.md) | A conversation that survives reloads, and a Cancel that stops the charge |
| [Worker agent](worker-agent.md) | One agent for volunteers, the load generator and the simulator |
| [llama-server continuation](llama-server-continuation.md) | Continuing a real model from token ids |
| [llama-server sampling](llama-sampling.md) | Every option of a volunteer's server, a model's defaults, and seeds |
| [Loaded weights](llama-weights.md) | Evidence that a server has loaded what its files hold now |
| [Probing a llama-server](llama-probe.md) | Verifying a server that cannot be inspected, by its log probabilities |
| [Probing every llama-server](llama-admission.md) | Why inspection no longer replaces the probe, and a tolerance that follows a server's rounding |
| [Literal prompts](literal-prompts.md) | Placeholders for control tokens and numbers, and audits between workers of two releases |
| [JSON output](json-output.md) | A grammar that survives a handoff, and who samples |
| [Tool calls and schemas](structured-output.md) | One grammar per request, verification in child processes, and calls parsed from the journal |
| [Answers that fit their schema](exact-schemas.md) | Rewriting what llguidance enforces wrongly, a property test, and patterns that workers cannot follow |
| [Reopening matchers](reopening-matchers.md) | Continuing hundreds of streams with different grammars after a takeover |
| [Capabilities](capabilities.md) | Streams that only some workers can serve |
| [llama-server prefill](llama-server-prefill.md) | Chunk sizes, the prompt cache and slots that share a context |
| [Contexts on llama-server](llama-context-cache.md) | Saving slots for each wallet, a checkpoint that crossed wallets, and extra sequences |
| [A worker's own llama-server](managed-llama-server.md) | Getting the model from the routers' entry, and what a router may not choose |
| [Invitations and standing](invitations.md) | An exact limit across crashes, and what a volunteer is told |
| [Shared credentials](shared-credentials.md) | Proving that two connections are two workers, without clocks |
| [Volunteers' installation](volunteer-installation.md) | Extras, Windows and pausing |
| [Reasoning](reasoning.md) | Splitting an answer as llama-server does, without leaving the data plane |

| Verification | |
|---|---|
| [First working version](first-working-version.md) | The baseline commit and its test results |
| [Baseline and scale runs](scale-runs.md) | The baseline's figures, and the runs of the peak on many machines |
| [The peak on 16 routers](peak-on-16-routers.md) | The runs of 0.6.0 on many machines, and the question that each answers |
| [Where the time goes](time-budget.md) | The phases of requests and stalls at the peak, beside their limits, and what the machines do |
| [The latency of a takeover](takeover-latency.md) | Twenty steps on a saturated successor: fewer steps, shorter passes and two successors |
| [The work of a large takeover](takeover-work.md) | Retries that fed a saturated successor, and the messages that it no longer gets |
| [Earlier figures](earlier-figures.md) | The runs of 0.2.0 to 0.4.0, which are the baselines of later work |
| [The journal at scale](journal-at-scale.md) | Quiet segments, lookups, the rate of a catch-up, and who takes over |
| [Simulator](simulator.md) | A whole cluster under seeded faults |
| [Fault injection](fault-injection.md) | Partitions and power loss on one machine |
| [Load generator](load-generator.md) | Thousands of clients and workers on real connections, and which of their work is native |
| [Conversation workloads](conversation-workloads.md) | Turns, workers' caches and wallet hashing in the benchmark, their baselines, and two false alarms |
| [Later turns](conversations.md) | Cache reports, the index, when a save pays, eviction, deletion, and hashing in the clients and in HAProxy |
| [Instruments](instruments.md) | Noticing crashes, the cause of a stalled event loop, and a stream's stall across leaders |
| [History checker](history-checker.md) | Judging the promises from what clients and workers recorded |
| [Independent check](independent-check.md) | The promises checked by a program written from the manual alone |
| [Comparison](peer-comparison.md) | Dynamo, sglang-router and nginx |
| [Dependency review](dependency-review.md) | The code read against the libraries and servers that it relies on |
| [Maintainer review](maintainer-review.md) | The manual followed by a newcomer, and the code's structure |
| [Package layout](package-layout.md) | Dividing four flat packages by job, and what the static checks missed |
| [Review of replaced tests](test-review-0.5.0.md) | Which tests the withdrawn promises of 0.5.0 changed, which were weaker, and what was restored |
| [Review of loosened tests](test-review-0.7.0.md) | Which loosened tests and checkers 0.7.0 restored, with the evidence, and which stay loose |
| [Old formats](old-formats.md) | Where the data of earlier releases is converted, and why it is not rewritten |
| [The time of the test suite](ci-time.md) | More processes, orders that gained nothing, and two causes of rare failures |
| [Stalls in a split](split-stalls.md) | Why workers with streams on both sides set the p99, and two remedies that failed |
| [The timings of release 0.6.0](release-timings.md) | Alternating runs against 0.4.0 and the first working version, with the disturbed and invalid ones |
| [The ledger's identity](ledger-identity.md) | How routers tell a first start from a ledger without its disk, and the paths that a wrong version could take |
| [Answers that wait for credits](waiting-for-credits.md) | How an answer waits for other streams' reservations without a timeout or a deadlock |
| [The delivery of close reports](close-report-delivery.md) | Why a report outlives its client in a shared thread, and what a program's exit still loses |
| [The steps of a restore](restore-steps.md) | Why the routers are stopped while transfers are repeated, and how stale reservations are found |
