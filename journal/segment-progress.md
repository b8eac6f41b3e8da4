# A quorum that can talk and write must advance

## Problem
The models of the [restart rules](restart-rules.md) and of [member replacement](member-replacement.md) checked safety
only, and the simulator repaired every fault within 8 s. Tests on real processes then stranded streams on healthy routers:

| Steps | What happened |
|---|---|
| The leader's writes fail, and a follower dies 20 s later | A leader with a bad disk could not change members, and heartbeats counted as a quorum. Readers got keepalives for 48 s. |
| The leader dies between proposing and committing a change | An election needed both retained voters, and the dead leader was one of them. |
| One of three routers pauses for 2.5 s during another's drain | The drain removed the paused voter, and the two voters that remained included the one that then left. |
| `force-close` in the first two cases | It refused, because it predicted a quorum from the members' phases. |
| `status` after a disk's replacement | It exited with 0: the empty process knew of no segment that it lacked. |

We found two more of the kind while stating the property. A member that could not write sent nothing once the term had
risen, so a restart of either other member stopped the segment. And an added member needed term reports from both
retained voters, so the loss of one just after the commit stopped it too.

## The property
Take any reachable state, and cut off any processes. The others must commit again if they hold a quorum: two members
that can write and have recovered from any restart, or all members, of which two can write. While a change is pending
they need a quorum of both configurations, as in joint consensus.

## Changing members
| Option | Verdict |
|---|---|
| Let the two intact members abort the change | Unsafe, on paper. The dead leader may have adopted it. If the other retained voter later loses its disk, it recovers from that leader in the aborted generation. A further round trip only moves the window. |
| Joint consensus, with the added member voting while the change is pending | Not built. A process must then keep, restore and eventually discard a log of a segment of which it may never become a member. |
| Let the removed member's term report replace a retained voter's | Not built. That member has usually crashed, so its term proves nothing. |
| Make each generation a new beginning | Chosen. |

A generation now has its own range of terms, and names the boots of its members, as a segment's header does for the first
one. A named boot is older than the generation and has nothing of it to lose, so it votes at once; any other recovers
under the restart rules. The proposer leads the first term without an election, as the opener does, so streams notice nothing.
The old generation is sealed: both retained voters hold all committed entries before the proposal, and nothing commits
after it. Any two members can then decide the change, and elections need no special rule. That removed three rules and added two.

## Removing a voter without a replacement
Of three routers, C has been absent for 30 s, and the leader A removes it, so that A or B can then crash and return.
If A dies instead and C returns, B and C wait for A. No rule among the members avoids both waits:

1. Suppose that B and C may advance without A. They commit an entry, C is cut off again, and B returns with an older disk.
2. To A and B, that looks exactly like a plain crash of B. If they may advance, they lose the entry, with one lost disk.

So B must give up C before A can rely on it, and A can die just after that. The rules only choose the moment.

| Option | Verdict |
|---|---|
| Never remove a voter | While C is down, which can be days, any crash of A or B hangs every open stream. |
| B holds every committed entry, so let it add C again alone | The weakening `last_voter_adds_members`: two configurations in one generation, after 13 steps and one lost disk. |
| Let the ledger arbitrate, as in Vertical Paxos | Not built. It would avoid both waits, on paper, but the journal's safety would depend on the ledger never returning to a backup. |
| Propose at once, as before | B gave up C even if A and B could no longer commit: a hung disk in a quiet segment, or lost replies. If A then died, the removal was completed for nobody's benefit. |
| First commit a no-op on A and B | Chosen. The proposal follows in the same step as that commit, so a fault must begin within one round trip to leave it pending. To the model, the no-op is data, and the rules are the same. |

## Disks that fail or hang
| Decision | Alternative |
|---|---|
| A leader whose entries wait for 3 s releases its streams, and keeps its term. It takes them again when a no-op commits. | Stepping down. A follower that is still recovering could not elect anyone afterwards. One rule for all causes also covers those that we have not thought of. |
| The limit is 3 s. | With 1 s, every slow sync on two shared disks would cost a takeover of all streams. |
| A leader that cannot write needs both followers for its quorum, and hands over after 3 s of an unhealthy disk. | Removing itself. The next leader does that with the existing rule. |
| A member that cannot write still answers. Its vote counts only when all vote and the other two votes are durable. It campaigns only if its disk has entries that another lacks. | Counting its vote fully loses a term after a restart and one lost disk, in 13 steps. |
| `force-close` watches for a leader that commits, for 4 s. A forced leader commits what any one member has stored. | Predicting the election was the defect. |

## A graceful stop
With one router silent, nobody knows which of two will be back first.

| Option | The silent one returns first | The stopped one does |
|---|---|---|
| Remove the silent voter at once, as before | Waits | Advances |
| Remove it after a delay | Waits if it was silent for longer | Advances |
| The stopping member resigns | Advances, even after a crash | Advances |

Just before it exits, a member promises its leaders never to vote again. No election can then be won without the leader,
whose term is therefore the latest, and who may say so in place of the missing term report. The promise lives in the
leader's memory, so a restored backup cannot use it twice, which was our objection to a proof on the disk. The price is that
the promise dies with the leader. Release 0.2.0 survived overlapping restarts of both remaining routers, and this at first did not.

| While the third has been absent for under 30 s | Now |
|---|---|
| Both drain at the same time | They remove the third at once. That costs nothing, because it cannot advance with one restarted member. |
| One drains while the other is down after a graceful stop | The drain waits up to 10 s for the other to return and recover. Without that limit, stopping a cluster one router at a time would end in a drain timeout. |
| The second crashes, or exits, before the first is back | The segment waits for the third. |

For a crash, the last row follows from the argument above: the leader may have advanced with the third. For two graceful
stops, matching records of a clean stop on both disks would do, since at most one can be a restored backup. We did not build that:
a member would have to erase its record before it answers anyone, so one that cannot write could no longer help another to recover.

## The model
These counts precede [the ledger's confirmation](ledger-confirmation.md#the-model), which has the present ones.

`tests/model/check` searches `segment.h`, and tests `progress.h` in every state for every set of processes. It runs one
fair schedule, so it shows that the rules allow progress; the simulator shows that the timers find it. Appends stay
deliverable for ever. Votes and reports are atomic. One disk at a time can stop writing, and a restart then returns to what it
held. Disk losses are unbounded; "faults" counts restarts, resignations and disk failures. Terms count in each generation.

| Processes | Terms | Log length | Changes | Faults | States without a violation |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 0 | 2 | 18,863,354 |
| 3 | 2 | 1 | 0 | 3 | 9,928,060 |
| 3 | 3 | 1 | 0 | 2 | 50,286,104 |
| 3 | 2 | 2 | 1 | 0 | 1,636,178 |
| 3 | 2 | 1 | 1 | 2 | 9,163,792 |
| 3 | 1 | 3 | 2 | 0 | 379,952 |
| 4 | 2 | 1 | 1 | 1 | 85,145,947 |

Four processes with a log of two did not fit in 20 GB. The last two rows ran under a weaker assumption, in which a removed
member that had not decided its removal could lose its disk at any time. With two faults that fails, in 22 steps, so the model
counts all former members, as the manual does.

Each of the 17 weakenings has a counterexample, and a test in `test_journal_configurations.py` or `test_journal_progress.py`
whose docstring names it. Five violate progress in one to four steps, and four of those five are the earlier rules.

**The model corrected the design once,** in 26 steps, after the code had passed all its tests. We had ended a resignation when
the leader began the next boot's catch-up. But that boot can vote as soon as it has the leader's term report, and a third boot
then never learned of the vote. The report now ends it. That fix broke a scripted test, which the model could not see:
the leader, no longer holding a resignation, stepped down before the boot's first reply. It now stays until that boot has recovered.

One weakening had no counterexample and was dropped. A voter that cannot write compares only its durable log, which
we thought necessary. It only saves a takeover.

## The simulator and real processes
The `lasting` scenario adds up faults that stay: failing and hung disks, kills, pauses, partitions, graceful stops, and
a kill a few milliseconds after a proposal. After each step, a new reader must get tokens if the property's quorum exists, and
otherwise tokens or `unavailable`, with `status` agreeing. Of 440 seeds one failed, through the scenario's own fault: it took
two hangs 0.2 s apart for two short ones. Three reinserted defects are each found within the suite's seeds.

`tests/integration/test_segment_progress.py` shuts down or freezes a router's file system. Ten of its eleven tests fail on
release 0.2.0's journal.

## What `status` counts
Each process lists its copies, and the answering one counts complete copies for each segment. It asks a second time about
any that look short, because a segment opens and expires at different times on its members. Making the empty process
wait for word from every peer would have needed a link to each.

## What the independent check found afterwards
All three lay outside the model, in who becomes or stays a member.

- `nobleflow drain` did not wait at all if fewer than three routers were serving at its start. It now waits until no segment needs the router.
- A draining process exited during an election that needed its vote. It now waits while another member is alive.
- With one of three routers restarting, a new segment could name a long-retired router as its third member. It now names the dead router that ran last.
