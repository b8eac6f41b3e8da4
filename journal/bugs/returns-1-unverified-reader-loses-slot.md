# returns-1: a returning reader lost its slot while it was being verified

Status: fixed

**Found by** one failure of `test_cluster_recovers_from_congestion[8]`, which did not recur. Six further seeds of that scenario preempted no stream.

**How it showed.** In the simulator, a reader returned and its acknowledgement was late. A new request took its stream's slot, and the reader waited for the next free one.

**Cause.** A lent slot stayed lent until a reader was verified. At a new leader, the 3 s for a reader's return and its verification were the same 3 s.

**Fix.** The first reader that returns after billing has stopped holds the slot for 3 s. Later ones do not, so reconnecting cannot hold a worker for free.

**Test.** `test_returning_reader_keeps_its_slot_while_it_is_being_verified` fails without it. `test_slot_transition` now attaches its unverified reader before it measures the timeout.
It was not shown on real processes.

**Cost.** A client that acknowledges nothing can hold its slot for 3 s more, once. The 3 s do not grow during congestion.
