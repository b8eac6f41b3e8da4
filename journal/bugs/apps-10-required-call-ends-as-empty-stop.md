# apps-10: a lone trigger token ended as an empty `stop`

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `mistral` and `max_tokens: 1`, up to four correct workers were replaced, and a required call ended as `stop` without a call.

**Cause.** The trigger renders nothing, and an epoch that reaches its end with only such tokens counted as an empty answer.

**Fix.** That rule no longer applies to a stream with a grammar, whose verifier has already refused every other empty token. This also covers a trigger that is the only token after a handoff, or before the end of a reservation.

**Test.** `test_trigger_token_that_reaches_max_tokens_ends_the_answer_as_length` in `tests/simulation/streams/test_grammars.py`.

**Cost.** One comparison for a run without text.
