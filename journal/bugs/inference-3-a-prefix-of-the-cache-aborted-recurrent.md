# inference-3: a prefix of the cache aborted recurrent servers

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** One JSON request aborted four servers of an LFM2 model, and pairs of plain requests aborted all six.

**Cause.** If a prompt ends exactly at a checkpoint, the server steps back by one token, which a recurrent state cannot do. The worker avoided only a
prompt that equals the whole cache, and did so by sending a shorter prefix.

**Fix.** No prompt is a prefix of the slot's tokens, on any model: a call with another last token precedes it. A saved entry now records all tokens of
its file, because a call can complete after its job has left, and the rule needs an exact record.

**Failed attempts and rejected options.** Reusing no cache would evaluate the whole prompt for each second listing.

**Test.** `test_prompt_that_ends_at_a_checkpoint_does_not_abort_the_server`. The fake server of the unit tests now fails for every such prompt.

**Cost.** One more call when an answer is regenerated. With recurrent layers, a second listing evaluates the tokens since the last checkpoint twice
instead of once.
