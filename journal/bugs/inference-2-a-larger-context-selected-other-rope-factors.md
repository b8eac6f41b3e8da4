# inference-2: a larger context selected other RoPE factors

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With LongRoPE, an entry of 4,096 tokens and a server of 8,192, all four answers differed from their first token, and audits
convicted the worker.

**Cause.** llama.cpp uses the long factors at every position if the context exceeds the original one. The worker accepted any larger context without a
probe.

**Fix.** The worker reads the tensor names and the original length from the GGUF header, and refuses a context on the other side of that length. The
[probe of every server](../llama-admission.md) covers unknown differences.

**Failed attempts and rejected options.** The probe alone names no cause, and may miss factors that are close. The metadata key alone would also
refuse YaRN models, whose output does not depend on the context.

**Test.** `test_context_that_selects_other_rope_factors_is_refused`.

**Cost.** Such a model cannot use a larger unified context.
