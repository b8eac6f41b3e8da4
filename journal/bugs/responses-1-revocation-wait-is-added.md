# responses-1: the wait for the revocations is added to a response's 4 s

Status: open

**Found by** the [independent check](../independent-check.md#applications-prices-and-an-upgrade-for-release-060), with seed 2.

**How it showed.** A router's partition healed just as the other two lost power. Two resumes got their 503 after 5.0 and 5.2 s,
with the message "the request was not accepted in 4.0 s". Both had arrived about 1 s before the router reached the ledger again.

**Cause.** `wait_for_revocations` holds a request for up to 1.5 s while the router's list is unconfirmed. The reader, and with it the
deadline of 4 s, is created only afterwards. So a response can take 5.5 s.

**Fix.** None was tried. The deadlines would have to count from the request's arrival.

**Test.** `test_responses_1_wait_for_the_revocations_counts_toward_the_response_time`, expected to fail. It measured 4.62 s three times.

**What remains.** Only the error is late. Our clients time out after 6 s, and hedge after 1.2 s.
