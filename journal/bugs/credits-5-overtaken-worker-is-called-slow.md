# credits-5: healthy workers were replaced as `slow` after a mass loss of workers

**Status.** No fault of the scheduler. The explanation for volunteers is fixed.

**Found by** an independent test at the peak's density (run by a model), which saw 6 to 13 such streams when 70% of the workers vanished.

**How it showed.** Two runs of that load had 29 and 20 handoffs with that cause. The first is invalid, because the load generator was up to 0.5 s late. The second logged each decision.

**Cause.** The guess was a wrong sample of the decode speed, as in [handoffs-9](handoffs-9-fault-free-worker-is-replaced-as-slow.md). But the second run had only four slow samples, on four workers, and none was marked as slow.
All 20 workers were still in STARTING, without a token, after the stream had waited for over 8 s. Another worker had tokens while they needed over 1 s more, which is `PromotionRule.AFTER_EARLY_TOKENS`. They lost a part of a prefill, and no token.

**Fix.** The rule stays, because the caller would otherwise wait longer. The manual and `nobleflow standing` blamed only the worker's speed, and now name this cause too.
