# One election rule for the ledger's nodes

## Problem

Under Patroni, a commit waited for both standbys, and a promotion needed an entry in etcd that only a working primary could write.
Six bugs followed from that, and each earlier fix had added a special case.

| Bug | What stopped the ledger |
|---|---|
| stress-2 | One standby with syncs of 900 ms made the cluster refuse 35 to 69% of the requests, while `ledger status` exited with 0. |
| stress-1 | A primary resumed during its failover and sent more WAL to the standby that lost the race. Both were cloned, and nothing committed until one clone had finished. |
| [money-4](bugs/money-4-paused-successor.md), [latency-1](bugs/latency-1-slow-primary-without-standby.md) | A new primary paused or slowed down before it had a standby. |
| [links-3](bugs/links-3-slow-primary-keeps-etcd-leadership.md), links-4 | Slow links exceeded the timeouts of etcd and of replication, which had to be 1 s because commits waited for every standby. |

## Patroni's quorum mode does not detach

We read `ha.py` of Patroni 4.1.6. `_is_healthiest_node` asks each member's REST API for its position, and counts a "quorum vote" for each
that is not ahead. The voter is not told, changes nothing, and keeps its `primary_conninfo`. Its only protection against a live primary is
that the lease has expired, after at least 20 s, and that the primary has then demoted itself. A watchdog that revokes the lock after a second
removes that protection: the old primary commits through the loser of the race. The model below shows that loss
(`standby_votes_while_attached`). Adding a detach step and a promise would have replaced the leader race, the sync key and the follow logic,
which is all that we used Patroni for. So we replaced it, and etcd with it.

## The rule

`election.py` has it, without I/O.

1. A commit needs the primary and either standby (`ANY 1`). A standby's name contains the random id of the timeline, and it takes that name only
   after it has verified that its WAL is a prefix.
2. A **ballot** is a term and two or three attempt ids. A node joins one ballot per term. Each voter detaches and publishes its position, and
   each computes the same winner, so there is no request to promote and no second round.
3. A restarted node takes the term from both peers, and a **minimum rank** from a position that the primary read after it had seen the restart.
   Two voters suffice if the winner reaches both minimum ranks. Otherwise all three vote, by the rule that the formation already had.

Decisions on the way:

| Question | Choice, and the alternative |
|---|---|
| Requests or heartbeats? | Each node pushes its whole state on every change and ten times a second. A constant delay then is no silence, so slow links need no special case. The prototype polled, and had to add round trips to its timeout. |
| When may a restarted node vote? | The prototype waited until it had caught up, which for a clone takes hours. With the minimum rank, an empty node can vote for the other standby at once. |
| Which position bounds a restarted node? | If no earlier attempt of it was listed in this term, the primary's position at its election, and otherwise the current one. With only the second, two nodes could not replace a new primary with slow links. A standby had to catch up first, which took 16.6 and 18.4 s at 600 ms: it receives the current segment twice, in TCP's slow start. The prototype's 7 s came from segments of 1 MB and a proxy without slow start. |
| What if a vote is still in transit when its sender restarts? | The restarted node would learn the old term from both peers, acknowledge for the old primary, and then its old vote would elect another. So a node votes only after it has seen the others join. The prototype's model could not express this. |
| What if two nodes have restarted? | We first meant to take the term from their disks. A disk from before a restore would then depose a healthy primary. Now all three vote. |
| Where is the term stored? | It is the timeline's number. With a comment in the history file, as in the prototype, an abandoned promotion and its successor share a number, and overwrite each other's files in a WAL archive. PostgreSQL takes the first number without a history file, so empty files fill the gap. |
| When has a standby detached? | A reload is asynchronous, so seeing no WAL receiver proves nothing. The receiver verifies the primary through a symbolic link, which we remove first. |
| When has it replayed everything? | `xlogrecovery.c` can sleep once after the receiver's exit, before it reads the last WAL, so the wait event alone is no proof. If the replayed position is below the received one, `pg_waldump` must find no whole record in between. |
| Who replaces a primary that responds? | It does so itself, with a clean shutdown, after which it needs no clone. That serves a stall, slow links, a damaged page and SIGTERM. |

## Upgrading from 0.5.0

The two protocols cannot run side by side, since Patroni knows no terms. So a node runs Patroni at cluster version 1, from the package
`version1`, and the election from version 2 on. It learns the version from its file, from a peer's status, or from the row in a restored
database. Three empty nodes of this release raise it themselves, and never start etcd.

| Option for the change | Verdict |
|---|---|
| Elect as soon as all three run this release | Turning back would need the opposite change too. |
| Every node restarts, and all three vote | Safe, but a crash at that moment stops the ledger until that node returns. |
| **A node that Patroni could have promoted keeps its vote** | Chosen. It has not restarted, and every commit of version 1 is also on two disks. So any two such nodes can elect. |

Each node first stops its etcd, so that Patroni promotes nobody. Then the primary shuts down cleanly, and after it the standbys, so all three have the same WAL.
Our first order was one standby, the primary, the other standby, each through Patroni's own shutdown. It took 4.4 s, and failed one test run of four:
a stopping standby reports `catching_up`, so the other took itself for the first. No order is needed for safety:
a ballot needs two nodes that have left, and the third can neither commit nor keep etcd's quorum alone. Patroni may still promote that third node, so an
elected timeline outranks any of Patroni's, whatever its number. A disk of version 1 that returns later cannot pass the startup barrier, which
needs both peers.

## Results

[The manual](../docs/ledger-failover.md#measurements) has the gaps, which were measured after the ledger's log had become the default. Patroni's gaps were not measured again. The figures
that this work started from are 0.4 to 1.6 s for a standby and 1.1 to 2.3 s for the primary.

| Measurement, on three cores of a busy machine | Result |
|---|---|
| Paused primary with the tables instead of the log, at 8,000 operations/s, which saturated the cores | 1.12, 1.32 and 1.42 s. A paused standby gave 0.38 to 0.60 s. |
| The same at 4,000 operations/s | 0.73, 0.92 and 0.95 s |
| One such failover: detection, detaching, promotion, the standby's connection | 0.46, 0.03, 0.09 and 0.14 s. The rest was the first batch. |
| Three idle nodes, once each, before the log | 0.12 cores against 0.33 with 0.5.0. The supervisors use 0.066 of that. |
| A new cluster's start, once each | 8.7 against 16.3 s |
| 45 busy processes on the same three cores, twice for 60 s | No failover |
| The change from Patroni, while other tests ran on the same cores | 4.9 s without a commit, most of it in starting PostgreSQL twice |

The cost: a primary that is silent for 0.45 s is replaced and usually cloned, where 0.5.0 waited for 1 s. Smaller WAL segments would save about 0.15 s of a failover, by calculation.
We did not try them, because `pg_upgrade` needs equal sizes and existing ledgers have 16 MB.

### A slow link beside a dead node

If the old primary stays down and the other two have a round trip of 600 ms, reservations stopped for 15.7 s at 8,000 operations/s, and for 14.7 s at 1,000. **The aim of 8 s is missed.** The second run's logs show where the time goes:

| Step | Seconds |
|---|---|
| The election, and the news of it | 0.5 |
| The standby's connection, the history file and the first request | 4.3 |
| The current segment on the old timeline, 3.5 MB that the standby already has | 4.6 |
| The change of the timeline | 1.8 |
| The same segment on the new timeline, and the first commits | 3.5 |

PostgreSQL always streams from the start of a segment. Giving the standby the history file first could save the old timeline's pass, which by calculation leaves about 10 s. That still misses the aim, and changes the files on which
the election's safety rests, so it was not built.

A later calculation went further, and was not built either. The new primary could switch its segment at once, and the standby could fetch the history file and its few missing bytes over a connection that is already open. That avoids both passes.
But the WAL receiver still needs six round trips to connect, and the first batch five or six in TCP's slow start, which the passes had paid for. With the election and the fetch, that is about 9 s.

## The model

`tests/model/ledger_election` runs the product's `advance_voter` on three nodes, with delayed, queued and cut heartbeats, restarts with any earlier
or empty disk of one node, false suspicions, handovers and expired ballots. Seven weakenings each lose a commit, and the same searches are safe without them.
The model does not include the change from version 1, restores, or PostgreSQL's own steps.

It found no lost commit, but two faults of liveness that the tests on real nodes had passed:

- With one stale heartbeat, a ballot failed and was proposed again at the speed of the network, and each used up a term. Now a node waits 0.25 s.
- A primary kept the ballot that it had won, and so was not available when both peers restarted. The three then waited without end.

The long searches found no violation in 1,127,887 states within four bounds (up to two commits, two failures or three restarts), nor in 10,000 random walks of
725,753 steps with four restarts and eight link faults each. One search first reported a loss, which is figure 8 of the Raft paper: the model had counted a record of an
earlier term as acknowledged once a standby had it. That record's client is gone by then, and the service commits a record of its own before any answer, also to a read.
The rule depends on that.

## The round that the prototype did not finish

One of the prototype's 45 rounds never regained three healthy nodes. Its logs are gone, so we cannot prove the cause, but we found one that has this effect. A clone has only the WAL
from its own start on. If it is later elected, a standby that is further behind has a prefix of its history, attaches, and asks without end for a segment that does not exist. The prototype
cloned only diverged standbys. We forced that order on it, and its standby logged `requested WAL segment has already been removed` until the run ended. Our soak meets the same state
about once in eight rounds, and clones the standby.

Our own soak then failed in its 52nd round, for another reason. A standby stayed attached to a primary that restarted with an old disk, and streamed from the server that replays the WAL
at a node's start. That server's shutdown waits until its standby confirms exactly the position that it has sent, and this standby was ahead. So the node never finished its start, and the other two
needed it. A standby now connects only to a primary (`target_session_attrs`), and that shutdown has a timeout.

After that fix, `--seed 2 --rounds 48` recovered in every round, after 5.8 s in the median and 38 s at most, and lost or doubled nothing. That was before [rows moved to buffers](ledger-throughput.md).
With the tree of pages and [the second round](ledger-throughput.md#second-round), `--seed 3 --rounds 24` recovered in every round too, after 3 to 31 s on three busy cores, and lost or doubled nothing.

## What failed on the way

- **A hung service died of SIGHUP at a handover.** PostgreSQL was the only process whose parent is in another group of the session, so its exit orphaned
  the node's process group, and the kernel signals such a group if a member is stopped. etcd had hidden that. An idle process now takes its place.
- **A handover waited for the slower standby,** 8.5 s on slow links, because a clean shutdown does. The election now starts when either has the last WAL.
- **A primary whose heartbeats passed but whose WAL did not was never replaced,** as an independent test showed with a firewall and with a small MTU. We had excused
  every stall while a standby was catching up. Now only its progress excuses one. A standby is also cloned only while it can query the primary.
