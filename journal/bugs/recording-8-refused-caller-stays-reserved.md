# recording-8: a caller that got 503 kept its reservation for 5 minutes

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A router stopped hearing the others for 3 s. Some keyless callers got 503 and no receipt, and their credits were still reserved 20
s later.

**Cause.** The followers had committed ACCEPT, and a new leader assumes that the receipt was sent. The failing reader let its lease lapse, and told
nobody.

**Fix.** Such a reader sends the same cancelling close as an OpenAI client's, and repeats it until a leader has committed it. That repetition ended
after 10 s, so a longer partition turned any close into an abandoned stream. It now lasts 5 minutes. No message changed, so leaders of 0.6.0 obey it.

**Test.** `test_reservation_is_released_after_the_partition` in `tests/simulation/billing/test_refused_callers.py`.

**Cost.** During a partition, each such close is a search once a second.
