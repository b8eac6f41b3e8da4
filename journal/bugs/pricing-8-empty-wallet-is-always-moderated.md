# pricing-8: an empty wallet caused a moderation call for each flagged prompt

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A wallet without credits sent 300 flagged prompts, and the service got all of them.

**Cause.** A wallet was read before moderation only if admission had refused it recently, and a flagged request never reaches admission.

**Fix.** Any request that moderation does not pass on marks its wallet for that read, also if the service fails or the caller leaves.

**Test.** `test_flagged_prompts_of_an_empty_wallet_stop_reaching_the_service`.

**Cost.** For 30 s after such a request, the wallet's requests at that process wait for reads of the ledger.
