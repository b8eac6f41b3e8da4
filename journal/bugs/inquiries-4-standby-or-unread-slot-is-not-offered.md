# inquiries-4: a worker with only a standby or unread streams is not offered

Status: open

**Found by** an independent test of the fixes of 0.7.0, on real processes (run by a model).

**How it shows.** A stream lost its worker, and ended as `no_replacement`. Beyond the partition, a worker had only a standby, or an unread stream in its only slot.

**Cause.** An offer needs a free slot, and a standby counts as a job with a reader.

**Proposed fix, not tried.** Count preemptible slots, and treat a standby as an unread job.

**Test.** `test_inquiries_4_handoff_gets_the_slot_of_an_unread_stream_on_the_other_side`, expected to fail.
