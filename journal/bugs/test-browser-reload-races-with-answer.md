# test-browser: the test of reloads raced with its answer's end

**Found by** a developer (a model).

**How it showed.** `test_conversation_and_answer_survive_reload_and_navigation` failed once on oversubscribed cores: its
answer of 400 tokens had ended before Cancel was clicked.

**Cause.** The scenario needs one open answer for four page loads, and that answer took only 10 s.

**Fix.** Its workers write 8 tokens a second. The steps and assertions are unchanged.

**Test.** An independent tester (a model) confirmed that it still fails for a skipped offset, a dropped idempotency key
and merged tokens.

**Cost.** The test takes a few seconds longer.
