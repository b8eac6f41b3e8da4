# handoffs-9: a worker without a fault was replaced as slow

Status: fixed

**Found by** the cluster simulator.

**How it showed.** `python -m tests.simulation.cluster prices 1170` failed in `check_handoffs_have_causes` at ef8bc60c. The run
injects no fault. A worker with two slots, which decodes 15 and prefills 400 tokens a second, lost a stream at offset 15 with
the cause `slow`.

**Cause.** The first guess, another job's prefill, was half right: periods with a prefill are no samples of the decode speed. But the router had stopped that
job, and forgot its prefill at once, while the worker had to finish a chunk of 1.3 s. A trace showed four periods with at most one token and no other job.
Two such stops gave the four slow samples that a replacement needs.

**Fix.** A period is no sample until the chunk of a stopped job can have ended. The seed passes.

**Test.** `test_prefill_chunk_of_a_stopped_job_does_not_count_as_slow_decoding`, in `tests/simulation/scheduling/test_postponed_deadlines.py`.
