# dependency-6: a transient reply ended a download

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** One 403 or 408 of a CDN ended the worker. A 206 with a shorter range made it delete the partial file and blame the digest.

**Cause.** Only 429 and 5xx were retried, and the end of any response with a length was taken for the end of the file.

**Fix.** 408 is retried, and so is a 403 after a redirect, five times in a row. If `Content-Range` shows that the file has more, the worker requests
the rest.

**Test.** `test_download_is_repeated_after_a_transient_refusal`, `test_download_continues_after_a_shorter_range`.

**Cost.** A permanent 403 after a redirect is reported 25 s later.
