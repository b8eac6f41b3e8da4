# charges-1: one wrong secrets file stopped a correct router while the third was down

**Found by** an independent tester of the fixes to billing and rotation (a model).

**How it showed.** One of three routers had a file with a rehearsed rotation. When the second restarted, the third cancelled
its streams, and its workers exited.

**Cause.** Since the fix of accounts-3, a router that was down had no vote, so one of one was a majority. So was the first
response after a start or a change of the file.

**Fix.** A router gives up its secret only if at least two others are ahead, unless it knows only one other. After a
start, a response from a router that is ahead does not end the wait of at most a second.

**Test.** `tests/unit/router/test_secrets_sync.py`: `test_one_wrong_file_retires_no_secret_while_the_third_router_is_down`
and `test_wrong_file_that_responds_first_is_never_followed`.

**Cost.** A router that missed a whole rotation keeps the retired secret until it has reached two others. That is part of
what remains of [operations-3](operations-3-stale-secrets-stop-the-fleet.md).
