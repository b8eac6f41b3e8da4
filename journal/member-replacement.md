# Replacing a member, instead of moving streams

## Problem

A segment had three fixed members, on the argument that streams are short. But an abandoned stream keeps its segment
open for five minutes, and a restarted member needs both peers to recover. We lost one of three routers for good and
restarted another gracefully 60 s later: 42 of 75 open streams hung for the 400 s that we watched. With five routers and
120 s, 3 of 112 hung. Finished streams stayed at two copies, so retiring two routers needed ten minutes in between.

## Options

| Option | Verdict |
|---|---|
| Move each unsettled stream to a healthy segment, with `MOVE`, `ADOPT` and `MOVED` records | Not built. It is a two-phase commit between two logs, either of which can lose its quorum halfway. It needs a snapshot format for streams, a forwarding record for each, and a takeover that every reader notices. It does nothing for finished streams, or with two routers. |
| With two routers, a member that shuts down cleanly leaves a proof with the other | Not built. On paper, the proof needs a single witness and a handshake, or a restored backup can use it twice. It does not cover a crash. |
| Change the segment's members through its own log | Chosen. It stays inside the journal, the leader keeps leading, and a new member is a member with an empty disk, which the restart rules already handle. It copies the whole log, not only the unsettled streams. |

**A configuration of two voters replaces the proof of a clean restart.** The two-router hang comes from doubt: the dead member may have
committed something with the restarted one, whose disk may have lost it. Once both survivors have committed the dead
member's removal, every commit and election needs both, so either alone knows everything. The other can then restart
gracefully, crash, or lose its disk. The price is that the removed member is no help until it is added again: a
partition that moves from one router to the next would stop the segment. So a voter is removed only after 30 s, or at
once when a survivor drains.

**Closed segments need no consensus.** An archive never changes, so its holders are a set that only grows. We first
sketched a versioned configuration for them too. A stale member could then adopt it as if the segment were open.

## The model

This section describes the rules of release 0.2.0. They could strand a segment, and [were replaced](segment-progress.md) together with their model.

`tests/model/check` searches a model of one segment exhaustively, and takes about a quarter of an hour. It assumes that at most
one process has lost state and not recovered, counting the present members and the former ones that once carried the
segment into a new generation. It checks that no term has two leaders, that every later leader holds what was committed,
and that commits agree. It does not check progress; the simulations do.

| Processes | Terms | Log length | Changes | States | Result |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 2 | 3,331,947 | No violation |
| 3 | 2 | 3 | 2 | 45,501,827 | No violation |
| 3 | 3 | 2 | 1 | 197,956,736 | No violation; not repeated after configurations named the added boot |
| 4 | 2 | 2 | 1 | 66,835,323 | No violation |
| 4 | 2 | 2 | 2 | 237,647,131 | No violation, in 22 minutes |

Disk losses are unbounded. Appends stay deliverable for ever, which also stands for old disks: an empty member can
rejoin any generation and receive any earlier log. Votes, term reports and the last step of a recovery are atomic, and
writes are durable at once; the [restart rules' model](restart-rules.md) covered those delays within one generation. A
restart with an intact disk is left out, because it only takes abilities away. With it, the search did not finish in a
minute at the smallest useful bounds. States are stored as 64-bit fingerprints.

| Weakening | Shortest counterexample | Test in `test_journal_configurations.py` that fails when the code is weakened so |
|---|---|---|
| The configuration commits with any two members | 10 steps | `configuration_does_not_commit_with_the_member_that_it_removes` |
| A pending configuration does not restrict elections | 12 | `pending_configuration_changes_no_member_and_needs_both_retained_voters` |
| A configuration takes effect when it is appended | 10 | Both of these |
| Messages of an earlier generation are handled | 17 | `removed_member_gets_no_vote_and_cannot_raise_the_term` |
| An added member is not recovering | 9 | `new_member_is_recovering_until_both_retained_voters_know_its_generation` |
| A returning member is not recovering | 17 | The same |
| Any boot of an added member may vote without the log | 17 | `later_boot_of_an_added_member_must_catch_up_before_it_votes` |
| A removed member forgets that it left | 15 | `former_members_do_not_revive_the_first_generation` |
| Former members may lose their disks freely | 22 | The same, when the leader stops repeating the configuration to them |

The tests script each counterexample up to the step that the rule forbids. The random simulation of the journal caught
only three of the first eight that we tried in its 40 seeds. Our first test of the election rule passed without the
rule: the winner could not commit, so it never announced itself.

**The model corrected the design once.** We had argued that a member that was only partitioned can return as a voter
as a full voter, since it has lost nothing. The checker answered in 3 s. The leader and the returned member elect in the
new generation while the other survivor is still in the old one. The leader then loses its disk, recovers from that
survivor in the old generation, and the term is won twice. A returning member now recovers like a new one, which makes
both survivors adopt its generation first.

## What the simulations and real processes found

`python -m tests.simulation.journal.faults 0 400 configurations` changes configurations at random, also of healthy members, under all
of the journal's faults. `python -m tests.simulation.cluster attrition 200 100` loses or retires routers for good under
long streams. Both pass. Before configurations named the added boot, 2,000 and 200 seeds passed, as did 300 of `faults`, half
of which shorten the delays to a second or less.

- **A drain outran the failure detector** (`attrition`, 1 of the first 80 seeds). A router with nothing to move exited
  0.45 s after another lost power, before anyone had noticed. A drain now lasts at least 1.5 s.
- **The drain of one of two routers always timed out** if it held a busy worker. The other router has no healthy
  follower then, so it refuses workers. A drain no longer waits for workers that have nowhere to go.

## Two power losses, 15 s apart

Five routers ran on five 4-core virtual machines, one process each, with the traffic of `full-restart.toml` from a
sixth. Two of them, which shared segments, lost power at 150 s and 165 s and never returned.

| Rule for an added member | Scale | Accepted | Interrupted | Hung | Other violations |
|---|---|---|---|---|---|
| It votes once it has the whole log | 0.078 | 45,701 | 0 | At least 8 | Silence |
| It votes after the term exchange | 0.078 | 43,963 | 0 | 0 | Silence; one `charge_without_reader` |
| The same | 0.025 | 19,941 | 0 | 0 | None |

Scale 0.078 is the peak's load per process. This set-up could not carry it: thousands of false handoffs and silences of
over a second began long before the first fault, and we did not find out whether the network or the disks were the limit.
That made it the better test. Fetching the logs took up to 30 s, so the second loss fell inside the transfer, and left
one voter where it hit the leader. No simulation had shown this, because their logs are copied in milliseconds. The
configuration now names the added boot, as a segment's header does for the first three. That boot has nothing to lose, so it
can vote with an empty log; the model confirms it, and shows that a later boot cannot.

At scale 0.025, every new member could vote within 6 s of the loss. The p99 stalls of the two losses were 5.9 and 7.6 s,
with clients that do not hedge and have an idle timeout of 5 s; other streams had 0.27 s.

With three routers on one 8-core machine at scale 0.047, we killed one for good and restarted another gracefully 60 s
later. No stream hung. But the two survivors carried 1.5 times their peak load, and the reconnections overloaded them:
the p99 stall was 34 s, with 1,284 violations, of which the ten that were printed were silences. With the restart 35 s
after the loss it was 15 s, without violations.

The [violations are explained](billing-under-overload.md) elsewhere. `router-losses.toml` and `restart-during-loss.toml` now
repeat both scenarios; [performance.md](../docs/performance.md#router-failures) has their results.

## Replay after a restart

After a restart of all routers, a segment's new leader must apply its log before it serves. One segment at the peak
costs about 0.2 s of CPU time, yet the last takeover came 21 s after the start. The replay got 4 ms of each iteration of
the event loop, and reconnecting clients made the iterations long. It now gets as much time as all other work, up to
80 ms at once, while a segment waits for it. We ran `full-restart.toml` at scale 0.047 with the restart at 160 s,
alternately on two 8-core machines.

| Machine | Last takeover before, s | After | p99 stall before, s | After |
|---|---|---|---|---|
| First | 18.3 | 6.0 | 20.5, 23.8 | 20.5 |
| Second | 29.3 | 11.9 | 29.8 | 39.2 with 879 violations, 24.0 |

The takeovers are from each machine's first run of a version; in both runs after the change, overloaded leaders later
lost their quorum. Four more runs, with the restart at 95 s, gave 19.9 and 25.7 s before, and 25.3 and 22.4 s after.

The replay is about three times shorter, and the stall is no better. After the takeovers, a stream's client, leader and
worker are on different routers, and the processes stay saturated. A profile of a similar restart was flat: 28% peer
messages, 20% timeouts, 11% garbage collection, 4% applying entries. That overload is the next thing to fix. Scanning
the log before the process serves took 1.0 s after 160 s of load and 2.8 s after 340 s.

## Finding a segment

The receipt names the first members, and all three may be gone. Gossiping every changed configuration would cost each of 64
processes about 190 messages a second after the loss of one router in 16, by our estimate. Asking everyone during each
search would open a full mesh of links just when a router has died. So a search asks the members that it knows, which
answer even during an election, and asks everyone only if none of them holds the segment.

## Changing `processes`

The three members of a segment share a process index, so lowering `processes` on all routers removed all three copies.
Spreading the indexes would only have made that rarer. Adopting another process's directory would need several
journals in one process, and several process ids on one link. The supervisor instead starts a process for every
directory that it finds. One beyond `processes` advertises no capacity, and deletes its directory when it is empty.
