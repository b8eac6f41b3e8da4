# responses-1: the wait for the revocations is added to a response's 4 s

Status: fixed

**Found by** the [independent check](../independent-check.md#applications-prices-and-an-upgrade-for-release-060), with seed 2.

**How it showed.** A router's partition healed just as the other two lost power. Two resumes got their 503 after 5.0 and 5.2 s,
with the message "the request was not accepted in 4.0 s". Both had arrived about 1 s before the router reached the ledger again.

**Cause.** `wait_for_revocations` holds a request for up to 1.5 s while the router's list is unconfirmed. The reader, and with it the
deadline of 4 s, is created only afterwards. So a response can take 5.5 s.

**Fix.** A request has [one deadline](recording-7-reference-waits-twice.md), from its arrival, and its reader gets what is left of it.

**Test.** `test_wait_for_the_revocations_counts_toward_the_response_time`, in `tests/integration/test_response_time.py`. Before the fix it measured 4.62 s three times.
