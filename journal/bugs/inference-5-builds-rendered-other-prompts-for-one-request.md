# inference-5: builds rendered other prompts for one request

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** An auditor on build 9222 convicted a worker on 7423 for repeating 48.8583701 from an earlier call. On 9222 the user got 48.8584.

**Cause.** The template engine of 9222 writes six digits. The fingerprint's sample call has only a string, and the auditor assumed that its prompt was
the worker's.

**Fix.** Numbers pass through the template as placeholders, and arguments get one spacing: see [literal prompts](../literal-prompts.md). The entry
also has hashes of seven prompts in which builds may differ. A worker or an auditor with another hash exits, and names the case.

**Test.** `test_numbers_keep_their_digits`, `test_server_that_builds_other_prompts_is_refused`,
`test_auditor_accepts_the_prompts_of_both_releases_and_no_other`.

**Cost.** Build 7423 is refused. An entry gets the hashes only by a new `nobleflow fingerprint`. Workers of 0.6.0 do not compare them.
