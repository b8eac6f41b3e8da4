# inference-14: a restore broke a draft model

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A second turn aborted a server with `--model-draft`. With a concurrent call, the restored slot got another user's token.

**Cause.** A restore fills only the main model's cache, so the draft model's next batch has a gap.

**Fix.** A server that may speculate keeps no contexts in host memory. `/slots` says so, and a server with `--no-slots` is assumed to speculate.

**Failed attempts and rejected options.** `speculative.types` in a call's settings is `none` for a server that has only `--model-draft`, and drafts.
So it cannot tell n-grams from a draft model either.

**Test.** `test_later_turn_on_a_server_with_a_draft_model_is_right`.

**Cost.** Those servers keep conversations only in slots, also with n-gram speculation.
