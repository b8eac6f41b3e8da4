# Review of the tests that 0.5.0 replaced

The fixes of wrong answers and charges withdrew some promises, which the changelog lists under "Changed promises". A test of such a promise had to be
replaced by an equally strict one. Someone who wrote none of the fixes read the changes to existing tests and checkers between e4e7ab18 and 76ac6ebb.

## What was replaced
| Withdrawn promise | What its tests require now |
|---|---|
| A keyless retry continues the earlier attempt. | It gets a new receipt, and the earlier attempt's refund is exact. |
| Streams survive a restart of all routers without the ledger. | No token and no end for 40 s, and then the whole answer once the ledger returns. |
| Any number of members is replaced without the ledger. | Exactly one is, and the next within 2 s of the ledger's return. |
| Settled streams are readable without the ledger. | After the same faults, they are served, get 503 during an outage, and are served again. |
| Clocks order a revocation and an end. | END alone decides, in both directions and across a change of leader. |

No mutant was removed. Two retention periods in fault tests rose from 1 s to 30 s and 60 s, because the stale copy that they probe is now deleted after that period.
Both keep the copy exposed for longer. No seed was changed to avoid a failure, although a new client action gives the simulator's `clients` seeds other runs.

## What was weaker, and is restored
| Weakness | Now |
|---|---|
| The benchmark's and the audit's checkers merged a worker's consecutive epochs for every cause. So a worker could continue after invalid output and be paid, which the routers never allow. | Both report that again. The simulator's checker always did. |
| The audit excused routers that restarted together for the whole fault of any ledger node, even if the other two nodes could serve. | If one of three nodes stops, the excuse ends with the documented failover, after 8 s. Other faults, and those within 60 s after another node's, count in full. This was tested on constructed records only. |
| The seven cases of which credential is paid after a reissue were deleted with the ledger's decision, and the router's decision got none. | `tests/unit/router/test_payee_revocation.py` has them, and the mutant `replaced_credential_is_paid` fails it. |
| A replacement member had to know a deletion on joining, without any report. The new test of the journal allows it one announcement. | The old assertion no longer holds for a member that catches up from the log, whose reads ask the ledger instead. A new test on whole routers requires it of a member that gets a snapshot. |

## What stays weaker
- **The model searches `new_disks` with a log of 1 instead of 2** for two terms and one change, because [the larger search](ledger-confirmation.md#the-model) did not finish.
  Four searches were added or took its place, but none contains it.
- **The model's progress check exempts a proposed member with a new disk.** Without that exemption, the search with one change has the same 10,806,605 states and passes.
  The new search with two changes then stops after 9 steps at [new-disks-3](bugs/new-disks-3-pending-change-and-two-new-disks.md), as the model of 0.4.0 does.
  So the exemption hides no regression there.
- **No search needs the limit of one change during an outage of the ledger.** Without it, `old_disks 3 1 3 2 0` passes in 1,058,908 states.
  The limit rests on an argument and a scripted test.
- **Paused or partitioned members without the ledger can still end a force-closed stream again.** The expected failures for that are gone because assumption 5
  now excludes the case, and not because it was fixed.
