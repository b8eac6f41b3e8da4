# The first working version

Commit `d9eabf9b1465472c71fe62ad28a21c541458cc24`.

In a fresh clone of it, `make demo` installed the package and passed its six checks in 49 s, and all 69 end-to-end
tests passed: worker faults, untrusted workers, router faults, billing at each step from `OPEN` to `SETTLED`, the
streams API and `nobleflow dev`. Of the 849 tests in the whole suite, one failed: a ledger retention test
(`test_interrupted_deletion_balances_and_keeps_the_complete_export[sqlite]`) timed out.

Its scheduler is the simple reference: a random free slot, a 1 s silence timeout and a 3 s progress timeout.

The demo's longest waits between two tokens were 91 ms after the worker was killed and 170 ms after the leading router
was killed. That is one stream with a short prompt on a 32-core machine: an illustration, not a benchmark.

## What the first runs showed
The packages were written against their interfaces before any of them could run together, and the demo passed on the
first run in which a router started. There were two gaps between "ready" and "usable":
- A router passed `/readyz` up to 250 ms before it accepted workers. The product's agent retries; the scripted test
  worker did not, and 25 tests failed on it.
- A router without workers answers 429 until gossip has told it of the others' slots, so the local cluster waits for
  a gossip round before it calls itself ready. This one was found by reading the admission code, not by a test.
