# permits-2: one cancelled long prompt idled the fleet for 25 s

**Found by** an independent tester of the permits and close reports (a model).

**How it showed.** After a prompt of 440 kB was cancelled, its wallet's next long prompts held every slot for 25 s, and
other wallets got 429. A regression of the fix of edge-1.

**Cause.** The permit waited for a possible report of harm until the job's timeout. A worker sent nothing for a stopped
job that did no harm.

**Fix.** The worker refuses such a job with `unknown_job`. Its registry tells the coordinator of every answer, of a
closed connection, and of a `Stop` for a worker of an earlier release. A released permit ends once that has happened for
each of its workers.

**Test.** `test_cancelled_prompt_releases_its_permit_once_its_worker_can_report_no_harm`, and the tests of stopped long
prompts in `tests/unit/worker/test_llama.py`.

**Cost.** `Hello` has the optional field `answers_stopped_jobs`, and each long prompt takes one more message. Waiting
prompts still hold their slots, within their wallet's share, while an earlier one is really tokenized. Lending those
slots would let new requests go before accepted streams.
