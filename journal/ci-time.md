# The time of the test suite

## Problem

`.ci/run` took 27 and 33 minutes on two machines with 32 cores. The parallel step used 12 processes, which left most cores idle.

One run of that step with 24 processes, on a machine that other work held at a load of 60, took 941 s and gave these sums:

| Tests | Seconds | Bound by |
|---|---|---|
| Integration | 10,576 | Mostly waits |
| Simulation | 5,092 | CPU; 1,825 s are the 33 runs of `test_overload_recovery.py` |
| The audit's scenarios | 3,003 | Mostly waits |
| Unit | 1,199 | 300 s are one timeout that the measurement caused |

## Options

The orders were compared in a model of xdist's work stealing, with those durations and 20 random draws. Its figures are medians.

| Option | Gain | Verdict |
|---|---|---|
| 24 processes instead of 12 | 1,471 s to 760 s in the model | Chosen. A machine with fewer cores runs one process for each. |
| The longest tests first | 760 s to between 750 and 762 s, for four lists of tests | Not built. Work stealing is already within 9% of the ideal. |
| The same for `make check` | 219 s to 193 s, against an ideal of 159 s | Not built. It hands out one test at a time instead, and the unit tests last, which needs no list. With two at a time, a process's queue grows. |
| `make check` runs only the first seeds of the two longest sweeps, and `make test` all of them | 50 of their 75 tests, and about 2,000 of the 5,000 s | Chosen. `make check` took 134 s on 32 idle cores, against 205 s before. A change that breaks one seed in 20 now shows only in `make test`. |
| Installing the tools beside the Python packages, and compiling the kernels beside the native module | The tools took 52 s and both compilations 51 s, of 209 s. The gain was not timed. | Chosen. Lint now also runs beside the tests, and `make install` runs once instead of twice. |
| A shared cluster for tests without faults | One start, of 3 to 8 s, for each test | Built, and used by 15 existing tests. Most others kill nodes, add scripted workers, or assert cluster-wide lists. |
| A higher threshold for the garbage collector in simulations | 40.1 to 37.6 CPU seconds for one test | Not built. The rest of the profile is flat. |
| More than two floods at once | Up to 2 minutes | Rejected, because their stall limits need idle cores. |

## Two causes of rare failures

**The test's own process paused.** In that run, `test_held_back_tokens.py` saw all three routers fall silent for the same 2.8 s. Its proxy runs in
the test's process. A full garbage collection there takes 0.59 CPU seconds with only the collected tests in memory, and more after simulations. We did not
trace that pause itself. Each test with a cluster now starts with a collection and `gc.freeze()`. In a frozen heap, the longest collection took 0.15 s.
Doing that before every test was a mistake: 69 simulations then kept 250 GB of address space mapped, instead of 0.5 GB.

**A defect looked like a busy machine.** `test_overloaded_ledger_does_useful_work_and_the_cluster_recovers` failed once in ten runs on busy cores. These slow its
sender from 50 to about 18 requests a second, and [a mild overload was worse than a heavy one](bugs/mild-ledger-overload-raises-the-latency-target.md).
A first idea was to send on an absolute schedule. That passed on idle cores, failed 8 of 8 runs on starved ones, and would have hidden the defect.
