# recording-6: each reconnection of a worker restarted the 10 s of a stream without a reader

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A reader left, and 7 s later the worker moved to another router. It generated unpaid tokens for 18.2 s instead of 10 s.

**Cause.** The registry counts from the time at which it classifies the job as unread, and a new connection has a new job. A new leader classified it again too.

**Fix.** `ClassifyJob` has the age of the priority. A new leader takes it from the last `UNREAD` record. A registry of 0.6.0 ignores the field.

**Rejected.** The leader could stop the job itself, but a registry that is cut off from it needs its own timeout anyway.

**Test.** `test_job_without_a_reader_ends_in_time_after_a_reconnection_of_its_worker`, in `tests/simulation/scheduling/test_postponed_deadlines.py`.

**What remains.** `UNREAD` is written every 5 s, so a change of leader can still add that much, as it does to the resume window.
