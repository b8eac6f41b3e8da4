# inference-9: a cancelled job inherited another context

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A deleted prompt stayed cached if a cancelled request of the same wallet had held its slot without making a call.

**Cause.** `release_slot` stored the slot's tokens under the leaving job's receipt.

**Fix.** A job that made no call keeps the tokens only if they are a prefix of its own context. Otherwise the slot is erased.

**Test.** `test_job_that_made_no_call_does_not_inherit_another_responses_context`.

**Cost.** One comparison of the context when such a job leaves.
