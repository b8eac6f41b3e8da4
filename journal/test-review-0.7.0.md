# Review of the loosened tests before 0.7.0

A review of 0.6.0 listed 15 tests or checkers that were loosened or flaky, and three unexplained cases. Someone who wrote none of this release's fixes went through
them, on three cores of a machine with a load average of 30 to 60. No stricter check showed a bug of the product. Nobody else has reviewed these changes yet.

## Restored
| Id | Weakness | Now, and the evidence |
|---|---|---|
| loosened-1 | `one_bill` excused any charged call without an answer near a router's fault. | It needs the documented cause: one charged receipt, a lost last attempt, and without a key no retry that a router answered. The load records the routers' responses for that. Eight constructed cases. |
| loosened-5 | A `paid` claim passed for any epoch held, a liar's refund without a clawback, and `usage` and `rates` were skipped under wrong clocks. | A claim must name an epoch of the last worker of a done stream. A convicted payee's refund needs its clawback. `usage` is always checked, and `rates` allows one burst for each change of the ledger's clock. `tests/audit/test_billing_checkers.py` |
| loosened-6 | No mutant tested the simulator's exemptions for extensions, grammars and the refund allowance. | Nine mutants, all killed. A late extension survived `test_prices.py`, and the refund rules had no unit test at a price above 1, so each has a new test. The simulator no longer imports the allowance from the product. |
| loosened-12 | `GATED_CHANGES` relied on untested gates. | `tests/unit/ledger/test_gated_values.py` tests the gates of key refusals, suspensions and restorations, with two mutants, and fails for an unused exemption. It runs no earlier release. The moderation code and two operations of version 3 still rest on their comments. |
| loosened-10 | The upgrade test did not require an empty disk to regain its copies. | It waits for that, with a timeout of 60 s. All 12 cases passed, and the longest wait was 1 s. The rolling upgrade's test finalizes through the command. |
| unlisted-16 | The seed `workers 13` gave other frames in each run. | The id of an SDK's retry came from `secrets`. In 30 seeds, the times of all events were equal in two processes, and the frames of three differed, by that id. The simulator now seeds it, and its test of reproducibility compares every frame. |
| | The journal's observer accepted any overwritten entry, and a simulated overwrite never failed on a full disk. | An overwrite fails the run unless the item was deleted, has expired or is in that disk's archive. Some full disks refuse overwrites, and report that as a real disk does. A mutant that overwrites early is killed. |

One real run tested the audit's changes: `local --seed 7 --tls --applications --audits --changes --duration 120`, with 7 steps of the ledger's clocks and 8 clawbacks.
It had no violation or inconclusive case in 324 checks of `one_bill`, 2,569 of `claims`, 298 of `usage` and 2 of `rates`. It was starved of CPU, so most timing checks were inconclusive.

That run failed with five violations of `reattachment`. A leader whose clock was 300 days behind had dated those handoffs, and no worker had recorded them, so the checker looked for faults
300 days earlier. It now subtracts the recorded offset. With the run's offsets, all five fall among overlapping faults of several routers, and none is a violation.

## Already done
| Id | State |
|---|---|
| loosened-4 | The two expected failures of limit-15 are ordinary tests, because [interruptions-2](bugs/interruptions-2-exit-precedes-report.md) and [sdks-3](bugs/sdks-3-close-discards-reports.md) are fixed. open-8 and open-9 stay limits, with arguments in the guarantees. |
| unlisted-14 | Both scripts of streams-10 passed in 3 of 3 runs. The one earlier failure stays unexplained. |

## Still loose
| Id | State |
|---|---|
| loosened-2 | `test_wrong_clocks.py` and the scenario `Trickles` each passed 3 of 3 runs on one core, which at times also ran a second cluster. The cause of their failures is unknown. The spinning of libfaketime (106b96f0) cannot explain a test that does not use it. |
| loosened-3 | The larger search of the model was not run. |
| loosened-5 | A prompt count of 0 still passes before an upgrade is complete, because the ledger stores none then. The charge is checked against the audit's own count. A deleted stream's claims are checked only against the workers' records. |
| loosened-7 | A new test takes the excuse through to the verdict, but also on constructed records. The real run had no joint restart during a fault of the ledger. |
| loosened-8, loosened-9 | Unchanged. They are wall-clock limits, which a busy machine cannot decide. test-4 is a known issue. |
| loosened-13 | No bound was restored. The packages' limits rose again, from 17 to 17.3 MB and from 43 to 43.4 MB (82795d31). The source grew by 0.48 MB since 0.6.0, which explains that. |
| loosened-11 | The old timings were not run. By reading, the changes for nginx, lost pages and invitations alter only the set-up, and remove no assertion. The silent worker's was not reviewed. |
| loosened-14 | 25 new `overload` seeds, from 7000, passed. The silence of 2.8 s is untraced, and `make check` still leaves the longer sweeps to `make test`. |
| loosened-15 | Five mutants no longer matched the source. They are updated and killed, and all others match. `replacement_reopens_a_closed_key` survived the tests of close reports, and got a unit test. The whole mutation check, the older scripts and the three missing cases were not run. |
| test-10 | Open. The record still does not name a stream's leader. |

## Other changed tests
| Change | As strict as before? |
|---|---|
| `progress.removed_router_joins_no_segment` (6de6c13f) | Yes. It now excludes removed routers from every position, and requires exactly the three remaining members after the return. The stopped router need no longer be a member while it is down, which 8d219bde changed on purpose. |
| `test_certificates_of_a_new_authority_need_no_restart` (82795d31) | Its assertions are unchanged, and its ledger now has the shipped unit's CA file. It no longer covers a change of authority on a ledger without that file. |
