# Ledger arbitration: two running members are enough

## Problem
Three bugs had stayed open for several releases, and each attempt had moved one of their waits:

| Bug | Two members run, and the segment waits |
|---|---|
| [known-8](bugs/known-8-removed-voter-cannot-help.md) | C was removed, A dies, and C returns. |
| [known-7](bugs/known-7-slow-overlapping-restarts.md) | C is down, and the graceful restarts of A and B overlap. |
| [journal-2](bugs/journal-2-new-segment-counts-dead-router.md) | A new segment counts on the dead C, and B crashes. |

They have one cause. A member knows that nothing can commit without it, but it has no safe store for that fact: its own disk may return as a backup, and the
peer that would witness it is gone. [No rule among the members](segment-progress.md#removing-a-voter-without-a-replacement) avoids that. The ledger was rejected as the store because safety
would depend on it. Since [its confirmation](ledger-confirmation.md), safety does anyway.

## The rule
**A member without which nothing more can commit may ask the ledger for the next generation.** That is one of two voters, or a leader that holds a resignation.
The [exact rules](../src/nobleflow/journal/README.md#arbitration-by-the-ledger) are beside the code. journal-2 then needs no rule of its own: a segment may begin without a router that is down, because
that is now cheap to undo.

| Part | Why | Weakening |
|---|---|---|
| The requester leaves its generation at once. | Otherwise its peer can decide another successor through the log. | `requester_continues` |
| It requests only just after an answer of the ledger. | A request cannot be withdrawn. During an outage it would keep the member from a peer that returns. | |
| With a pending proposal, it requests that one. | The other voter may have decided it. | `request_ignores_proposal` |
| Its next boot must ask the ledger before it recovers. | That boot may have a disk from before the request. | `two_voters_need_no_ledger`, `resigned_report_needs_no_ledger` |
| That question records the boot's incarnation, and the ledger refuses a request with a lower one. | A request can arrive after its sender's restart. A mere read would not stop it. | `late_request_is_accepted` |
| The ledger confirms no lower incarnation than it has. | Of two live boots, the later one to ask must supersede the other. | |
| A leader seals only with a resignation. | Otherwise its followers can elect another. | `seal_needs_no_resignation` |
| A sealed generation admits each member's first boot without a recovery. | It has lost nothing of that generation. This is the record of a clean stop that a backup cannot use twice. | `every_boot_is_admitted` |
| That boot needs the sealed position, unless it is the third member. | Any two members must include one with every committed entry. | `admission_needs_no_log` |
| Every boot in a sealed generation must ask the ledger. | Otherwise a later one would pass as the first. | `sealed_recovery_needs_no_ledger` |

## Options
All but the chosen one were judged on paper.

| Option | Verdict |
|---|---|
| Remove the absent member as soon as another drains | It closes known-7 only if the same two return. It also takes away what a resignation gives without the ledger. |
| Decide every successor of two voters in the ledger | The requester need not leave its generation. But a late request names boots that may have been superseded meanwhile, and an ordinary addition would wait for the ledger. |
| Name the boots in the requested generation, as a proposal does | The seal's members have no boots yet. A second live boot of the other voter could also have superseded the named one. |
| Admit every first boot, and let only a log with the sealed position win | A voter's uncommitted tail may be on one disk only, so unanimous elections need an exception, and new disks another. |
| Store the members of each commit quorum in the ledger, as in Vertical Paxos | It would also cover a crash beside a member that is down and not yet removed. Every failover would then need the ledger. |
| Admit first boots that have the position | Chosen. Elections and commits are unchanged. |

## The model
`tests/model` has both requests. A request may reach the ledger arbitrarily late, also after its sender's restart. The progress check requires that one of two voters advances with any
third process, and that two admissible members of a sealed generation do. It gives a set of processes the ledger only where the rules need it.

| Mode | Processes | Terms | Log length | Changes | Faults | Requests | First voters | States without a violation |
|---|---|---|---|---|---|---|---|---|
| `old_disks` | 3 | 2 | 1 | 1 | 0 | 1 | 2 | 21,975,917 |
| `old_disks` | 3 | 1 | 1 | 1 | 1 | 1 | 2 | 4,621,146 |
| `old_disks` | 4 | 1 | 1 | 1 | 0 | 2 | 2 | 2,522,617 |
| `old_disks` | 3 | 1 | 2 | 2 | 0 | 1 | 3 | 8,774,534 |
| `old_disks` | 3 | 1 | 1 | 1 | 2 | 1 | 3 | 17,824,387 |
| `new_disks` | 3 | 1 | 1 | 1 | 0 | 1 | 2 | 1,669,454 |
| `new_disks` | 3 | 1 | 1 | 1 | 1 | 1 | 3 | 9,209,947 |
| `two_boots` | 3 | 2 | 1 | 1 | 0 | 1 | 2 | 86,386,198 |

Each weakening above has a counterexample of 5 to 26 steps. Three larger searches did not finish in 12 to 15 minutes on a busy machine: two terms with a fault, once from three voters and once with two requests,
and a seal with two live boots. `two_boots` allows only two incarnations here, and a sealed generation uses those for its own members. So it says little about a second boot in such a generation,
and a ledger that confirms lower incarnations had no counterexample in it. By hand, that takes four. A scripted test covers the rule.

The model corrected nothing in the rules, but two things in itself:

- Nobody leads a sealed generation's first term, so the first searches had one election fewer there than we thought. `sealed_recovery_needs_no_ledger` had no counterexample in 45 million states, which showed it.
- Starting with two voters, it found two leaders in 17 steps under the *earlier* rules: one voter runs on two machines, the other loses its disk, and recovers from the superseded machine.
  That machine is an old disk, so this is two losses. With three members, the third remembers the incarnation. The model's assumption now says so.

## Simulations and real processes
`tests/simulation/journal/arbitration_faults.py` adds both requests to the journal's random faults, also beside healthy peers, and delays the ledger's operations by up to 4 s.
`tests/simulation/journal/test_arbitration.py` scripts each weakening, and fails for each of the 11 mutants of the rules in `tests/mutation/journal.toml`.

No seed of 330 lost an entry. Two did not finish a segment, because a proposed member and a member had both lost their disks, which is [outside the assumptions](bugs/new-disks-3-pending-change-and-two-new-disks.md).
The run now counts a proposed member's disk, and 300 seeds pass, with 1,605 sealed generations. So do 15 seeds of the cluster's `attrition`.

The testers' scripts for the three bugs pass on real processes, and so does the rolling upgrade from 0.6.0. In one further run, all three routers got SIGTERM together, and the two followers alone continued the stream.
We did not measure the stall of a takeover, or the ledger's load in a restart at the peak.

## Cost
- After a crash of one of two voters, the segment waits for the ledger. Before, it did not. A graceful restart still needs none. The proof of known-8 shows that one of the two waits must
  remain, and this one ends with an outage in which no new request is served either.
- In a sealed generation, every restart needs the ledger. That lasts until the segment closes or changes a member. The two other members continue meanwhile.
- Each recovery writes up to two rows of `fences`, which are deleted with the generations.
- If the ledger fails within the round trip of a request, the requester waits for it, even if the other voter returns.
- A ledger that is restored from a backup forgets requests and first boots. As with its generations, a fork then still needs an old disk.

## What still waits
- A crash of one member while another is down and not yet removed. The crashed one may have committed with the absent one, and lost that.
- Two voters that both stop, of which only one returns. It may be a backup, and nobody else has the log.
- One of two voters, if an earlier boot of it asked the ledger with a higher incarnation and never reached its peer. The ledger then refuses its request.
- A voter that crashed with fewer entries than the sealed position, if the added member fails before that voter has recovered.
