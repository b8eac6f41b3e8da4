# callers-3: a body that took over 6 s to download never arrived

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** At 64 kbit/s, the JavaScript transport aborted each download of an answer of 68 kB after 6 s, and raised after 60 s. So did `get_message`. The plain SDK got the answer.

**Cause.** One timeout covered the whole body.

**Fix.** It applies to each chunk, in the JavaScript transport and in both native clients. The first case now gets the answer.

**Test.** `test_download_that_advances_may_take_longer_than_the_response_timeout` in `tests/unit/client/test_slow_requests.py`.

**Cost.** A router that sends a byte every few seconds is no longer abandoned.
