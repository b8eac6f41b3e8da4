# routes-2: the first concurrent resumes across a cut link sometimes get 503

**Found by** an independent tester of the fixes to forwarding and partitions (a model).

**How it showed.** 3 and 6 of 12 resumes failed in two of five runs, both on busy cores. A retry succeeded.

**Cause.** All but two searching readers skip three of four repetitions. If the cut was detected late, they timed out
after 1.3 s without having used the new route. In the simulator, 12 resumes were spread over 0.26 s for that reason.
The 503 itself did not show there.

**Fix.** When a link is newly known to be cut, every reader that has asked that process repeats its search at once.

**Failed attempts and rejected options.** Skipping no search while any link is cut would bring back the load of a
reconnect storm for as long as the cut lasts.

**Test.** `test_concurrent_resumes_all_use_a_new_route_at_once` in `tests/simulation/streams/test_forwarded_reads.py`.
A second case, with a cut of 10 s, was dropped: by then the unread streams have lost their workers, so it measured prefills.

**Cost.** One more search of each such reader for each cut.
