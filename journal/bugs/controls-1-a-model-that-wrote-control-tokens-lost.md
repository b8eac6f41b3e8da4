# controls-1: a model that wrote control tokens lost its workers

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `ignore_eos` and a repetition penalty of 0.1, a generated model repeated a control token. Each worker was replaced as
`invalid`, and the stream ended as `no_replacement`.

**Cause.** Routers limit tokens that render nothing, so that users do not pay for them. An honest worker sampled without regard to that limit.

**Fix.** The limit is part of the sampler: while the answer so far has used it up, the worker denies control tokens. That depends only on the prefix,
so it survives a handoff. The auditor accepts a token with or without the rule, and only at those offsets.

**Failed attempts and rejected options.** A worker may not end an answer early with `length`, and a higher limit would let any worker charge for
nothing.

**Test.** `test_answer_stays_within_the_routers_limit_of_control_tokens`.

**Cost.** From that offset on, the answer differs from the reference server's, which the routers would not have delivered. Each call counts the
answer's control tokens.
