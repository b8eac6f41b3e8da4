# inference-15: speculation changed penalties on recurrent models

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With a draft model on LFM2, four of four answers with a frequency penalty differed within 20 tokens, and audits convicted the
worker.

**Cause.** Build 9222 applies penalties wrongly after a rejected draft on such a model, and the worker's calls of four tokens let it draft.

**Fix.** If the server may speculate and has recurrent layers, every call samples one token. The worker detects those layers by changing an early
token of a cached prompt, and counting the evaluated tokens.

**Failed attempts and rejected options.** Build 9222 ignores `speculative.n_max` and `speculative.type` in a call. A rule for penalties alone would
rely on knowing every other effect of that restore.

**Test.** `test_speculation_does_not_change_the_penalties_of_a_recurrent_model`.

**Cost.** Such a server gains nothing from speculation, and makes four times as many calls. The detection cannot tell sliding-window layers from recurrent ones, so those pay too.
