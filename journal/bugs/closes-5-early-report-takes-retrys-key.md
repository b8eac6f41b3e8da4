# closes-5: the report of an earlier timeout took the key of a later retry

**Found by** the fixer of [workload-2](workload-2-non-streaming-close-is-not-reported.md) (a model), in the code. It was
reproduced with scripted servers, not with a cluster.

**How it showed.** A streaming Python call timed out twice. If the first timeout's 10 s ended during the SDK's second
backoff, the stream was reported, and the next retry got a new key. It could pay twice.

**Cause.** The report looked its entry up by key, and found the entry of the second timeout.

**Fix.** Each call keeps its own entry, which records whether a retry has taken it.

**Test.** `test_retry_window_of_an_earlier_timeout_does_not_report_a_later_one`.

**Cost.** None.
