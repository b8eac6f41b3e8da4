# credits-1: an answer was cut for credits that a discarded answer never spent

**Status.** Fixed from cluster version 3 on, but for [the order that no rule can avoid](../waiting-for-credits.md#which-credits-count-as-spent).

**Found by** an independent test of the callers (run by a model).

**How it showed.** A wallet of 700 credits had two requests without `max_tokens`. The non-streaming one used up its reservation of 525 and lost its caller. The other one ended as `length`
after 175 tokens, and 525 credits remained. That test's loads had four such answers, and two more early ends whose records were not kept.

**Cause.** The ledger counted every exhausted reservation as spent until it grew or settled. But a buffered answer is charged only if it reaches its caller, and any answer may be refunded at its settlement.

**Fix.** A reservation counts as spent only while its answer waits with a caller who pays. The leader removes the mark when the caller leaves, when the stream ends, and after a takeover. A refused answer gets no mark.
A streaming answer never counts a buffered one's credits as spent.

**Tests.** `test_answer_gets_the_credits_of_a_buffered_answer_whose_caller_has_left` and `test_buffered_answer_gets_the_credits_of_another_whose_caller_has_left` in `tests/simulation/billing/test_prices.py`,
and `test_only_a_buffered_answer_counts_the_credits_of_another_buffered_one_as_spent` in `tests/unit/ledger/test_key_rules.py`.

**Cost.** An answer may wait for the resume window of another whose caller has left, and still end as `length`. A takeover sends one operation for each partial reservation. Three rows have one more byte.
