# charges-7: a retry pays twice if an identical request was closed less than 2 s before it

Status: fixed

**Rule.** A keyless retry [gets a new answer, and the ledger refunds an earlier attempt](../retry-refunds.md). The test is
`test_retry_of_a_lost_answer_pays_once_if_an_identical_request_has_just_closed` in `tests/simulation/billing/test_retry_refunds.py`. The
rest of this file describes 0.4.0, in which a retry joined a stream.

**Found by** an independent tester of the fixes to charges, pay and rotation (a model).

**How it showed.** After a double click and one lost response, an answer of 60 tokens cost 120 credits.

**Cause.** The closed request holds the derived key, and is cancelled only 2 s after its close. The retry continues it.

**Fix.** None. The routers see the same messages if the first response arrived, and the second request lost its
connection and is retrying. There the retry must continue that stream, or two calls get one answer. Only a key tells the
two runs apart.

**Failed attempts and rejected options.** Judging by the time since the close was considered. An SDK's first retry comes
within 0.5 s, but a slow connection delays it, so that would only exchange some double charges for wrong answers.

A tester (a model) proposed a 409 instead. It would fail the retry of every call that overlaps an identical one, as
[known-1](known-1-retry-of-a-refused-request.md) explains.

**Test.** `test_charges_7_retry_of_a_lost_answer_pays_once_if_an_identical_request_has_just_closed`, expected to fail.

**Cost.** None.

**What remains.** All of it, for calls with neither a key nor our transport.
