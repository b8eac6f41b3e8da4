# Ledger confirmation: restarted members wait for a witness, without a timeout

## Problem
Take backups of the members A, B and C, replace all three, and start the backups. Their disks and messages are those of a power
failure, after which they must advance. Release 0.4.0 [asked the ledger](ledger-fences.md), but went on after 1.5 s, because streams were to
survive a restart of all routers during its outage. So former members could elect a second leader ([consensus-1](bugs/consensus-1-former-members.md)),
an expired stream could run again ([operations-2](bugs/operations-2-horizons-of-format-2.md)), and returning members could contradict a forced close
([open-9](bugs/open-9-second-ending-after-force-close.md)). Each earlier fix guessed which of the two runs it was in. We withdrew the promise instead.

## The rule
The [exact rules](../src/nobleflow/journal/README.md) are restart rules 10 to 12 and generation rule 6.

| Part | Why |
|---|---|
| A recovering member's report counts only if the ledger has confirmed both it and the querier in their present recoveries. | An answer can be arbitrarily old, so one side's is not enough. A report of a member that is not recovering needs no ledger, so single and rolling restarts need none. |
| The ledger stores the configuration, and a recovering member that it names adopts it. | The only member that knew of the commit may have lost its disk. With only the number, the others could neither be confirmed nor learn the generation. |
| A leader proposes no change while its generation is unrecorded. | A replaced member counts in the assumption on old disks until its replacement is recorded. Without this part, that would be every member that an outage has replaced. |
| A revoked segment is never confirmed. `force-close` revokes before it ends a stream. | In 0.4.0 the record followed the endings, so members could return in between. |
| An expired segment is confirmed only with an open reservation, and its generation is kept until then. | Retention deletes the generation, and a ledger without one would confirm generation 0. Routers that were down for a week must still finish their streams. |
| A log is unverified once its member has counted a recovering report. Its leader asks whether a stream has settled, without a timeout. | Members that lost a tombstone are of the latest generation, so the confirmation passes. The flag travels with `Append`, so a later leader asks too. |
| An obsolete or expired copy is deleted after two answers without an open reservation, `retention_seconds` apart. | A settled stream does not prove that its segment has expired. No open stream for that long means that a true copy has expired too, so the tombstone may spread. |

It replaced the restarted member's timeout, the takeover's timeout, the detection of logs of formats 1 and 2, and the state of a log that
"lacks a generation", which had a special case in campaigns, commits, heartbeats and acknowledgements.

The wait of 1.5 s after a stall remains. It is no part of any guarantee now, but usually stops members that an operator wrongly declared powered off.

## Options
The state counts are a prototype's, from the model with 3 processes, 2 terms, a log of 2 and 1 change. The final model reproduces the counterexamples that have a weakening.

| Option | Result | Weakening |
|---|---|---|
| Go on after a timeout, as in 0.4.0 | Two leaders in 19 steps | `reports_need_no_confirmation` |
| Only remove the timeout | Two leaders in 20 steps: unconfirmed members still report and vote. This was the first guess. | |
| Only the querier, or only the reporter, asks | Two leaders in 20 steps | `only_querier_is_confirmed`, `only_reporter_is_confirmed` |
| Both ask for the number, and a pending proposal passes | Two leaders in 22 steps | `pending_proposal_is_confirmed` |
| Both ask for the exact number | Stuck in 6 steps | `ledger_stores_only_numbers` |
| Both ask, and the ledger stores the configuration | Safe in 20.3 M states | |
| A majority of all routers as the witness | Not built. It needs an agreed list of routers, and restored ones are a majority of their old list. | |
| A consensus group for metadata | Not built. It has the same old disks. | |

The prototype asked again after each restart of any member, and counted only the latest answer. The model shows that one answer for each
recovery is enough, so a restart of all routers costs one operation for each member, and a single restart costs only the restarted member's.

Other choices:

| Question | Choice |
|---|---|
| A table for configurations, or rows of `fences`? | Rows, whose subject ends in the configuration. They need no migration, and a row of 0.4.0 is one without a configuration. PostgreSQL's index limits a subject, so a configuration above 1,024 bytes (about 100 different members) is recorded by its number. |
| Count open reservations in every answer? | No. That loads every open receipt three times in a restart. Only an expired or obsolete copy asks for the count. |
| Let `force-close` detect a paused router by connecting to its port? | Not built. A proxy or another service on that port would block the command for good, and a partition stays invisible. |
| A lease for `force-close`? | No. Members beyond a partition may have ended the stream before the lease expired. |

## The model
Former members may now restore any disk, once their replacement is recorded. The progress check gives a set of processes the ledger only
if two of them are recovering, so it also shows that a single restart needs none. All rows but `two_boots` check progress.

| Mode | Processes | Terms | Log length | Changes | Faults | States without a violation |
|---|---|---|---|---|---|---|
| `old_disks` | 3 | 2 | 2 | 0 | 2 | 49,836,739 |
| `old_disks` | 3 | 2 | 2 | 1 | 0 | 18,541,307 |
| `old_disks` | 3 | 2 | 1 | 1 | 1 | 8,560,221 |
| `old_disks` | 3 | 1 | 3 | 2 | 0 | 852,562 |
| `old_disks` | 3 | 1 | 2 | 2 | 1 | 2,138,828 |
| `old_disks` | 4 | 2 | 1 | 1 | 0 | 11,435,354 |
| `old_disks` | 4 | 1 | 2 | 2 | 0 | 11,392,628 |
| `new_disks` | 3 | 2 | 1 | 0 | 1 | 8,915,717 |
| `new_disks` | 3 | 2 | 1 | 1 | 0 | 10,806,605 |
| `new_disks` | 3 | 1 | 2 | 2 | 0 | 1,600,485 |
| `two_boots` | 3 | 2 | 1 | 0 | 0 | 30,210,639 |
| `two_boots` | 3 | 1 | 2 | 1 | 0 | 90,986,501 |

The check used to search `new_disks` with two terms, a log of 2 and one change. With the ledger, that search had not finished after 25 minutes
and 6 GB, so the check now uses the two smaller ones above.

Three more weakenings have counterexamples: `expired_segment_is_confirmed` (22 steps), `replaced_members_never_count` (20) and
`every_report_needs_confirmation` (stuck in 2). All earlier ones still have theirs. The search with two changes and new disks first stopped at
[new-disks-3](bugs/new-disks-3-pending-change-and-two-new-disks.md), as the earlier model does with those bounds; it now requires no progress in that case.

The queue of states now stores only their nonzero bytes. Before that, `two_boots` ran out of 4 GB in 33 s; afterwards it finished within 6 GB.

The model has no weakening for a proposal while the generation is unrecorded. By hand, its counterexample needs four processes, two terms,
two changes and about 26 steps, and we stopped that search after four minutes. A scripted test covers the rule. Revocations only withhold confirmations, and the
rules for unverified and obsolete logs concern runs outside the assumptions, so they are not in the model either.

## Simulations and real processes
Every simulated journal now has a ledger. `run_restored_former_members` in `tests/simulation/journal/identity_faults.py` restores former members from
backups, beside crashes, partitions and outages of the ledger. Its first version chose each backup by age, and 24 seeds did not notice a ledger
that confirms everything. It now prefers a generation whose members all have a backup, and a test requires that it notices.

No seed failed: 500 of that run, with 3,453 restored copies, 100 each with second boots and new disks, 450 of the journal (300 with changes of
members), and of the whole cluster 800 of `faults` and 40 each of `attrition` and `lasting`.

`tests/integration/test_ledger_fences.py` runs restored former members, members that were powered off for a forced close, and full and rolling
restarts without the ledger. Each of the 11 mutants of the rule in `tests/mutation/journal.toml` fails a test.

## Cost
- If two members of a segment recover at once, its streams wait for the ledger.
- During an outage of the ledger, a segment changes its members at most once, and not at all under a leader that has restarted.
- `force-close` needs the ledger.
- If 0.4.0 recorded a generation that no disk has, the segment waits for `force-close`. That needs a crash between the adoption and its sync, or the loss of
  the proposer's disk, just before the upgrade. Confirming a pending proposal instead is the option with two leaders.
- A ledger that is restored from a backup confirms whichever generation asks first, so former members count in the assumption again.

A restart of all routers with the ledger up takes as long as before, because the answer arrives while the routers connect to each other.
We killed and started three routers with 12 open streams in 12 segments and a SQLite ledger, eight times with each version, alternating in runs of four, on four busy cores:

| Seconds | Before: median (range) | After: median (range) |
|---|---|---|
| From the last router's start of service to the last takeover | 0.12 (0.07 to 0.28) | 0.10 (0.07 to 0.13) |
| From starting the programs to new tokens on all streams | 1.33 (1.15 to 1.49) | 1.35 (1.13 to 1.62) |

That was not measured with PostgreSQL or at the peak's size.
