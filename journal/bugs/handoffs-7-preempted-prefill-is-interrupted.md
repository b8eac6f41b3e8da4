# handoffs-7: a stream whose worker is healthy is interrupted for another stream's handoff

Status: documented limit

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** In a full fleet, a handoff took the slot of a stream that was prefilling, and that stream ended as
`no_replacement` 10 s later, at no charge. The fix of streams-9 had hidden this by shortening the other answer in
`test_handoff_in_a_full_fleet_takes_the_slot_of_a_stream_without_a_token`.

**Cause.** Two accepted streams are left with one slot, and the one with tokens gets it.

**Fix.** None is possible within the promises.

**Failed attempts and rejected options.** A preemption needs no detection, so the search was given 14 s instead of 10.
The test still failed, so that was undone. Without the preemption, the stream with tokens would be interrupted instead,
and charged.

**Test.** [The guarantees](../../docs/guarantees.md#two-streams-cannot-share-the-last-slot) state this limit.
`test_stream_that_loses_the_last_slot_to_a_handoff_is_interrupted_after_10_seconds_at_no_charge` in
`tests/simulation/scheduling/test_warm_standbys.py` checks it, with the original test's scenario. The shortened one stays there too, under a name that
states its condition.

**Cost.** None.

**What remains.** The original test required that both streams complete, and that the first stalls for under 0.7 s. The
first then holds the only slot until 17.7 s after the loss, so the second has neither a worker nor an end for that long.
The promise is one or the other within 15 s, and waiting longer is streams-9.
