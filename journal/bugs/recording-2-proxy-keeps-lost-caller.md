# recording-2: HAProxy keeps a lost non-streaming caller for about 11 s

Status: open

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Packets to a caller were lost from the moment at which it sent its request. An answer of 8 s was charged, 489 credits for no byte.
If the loss began 0.1 s later, the call was cancelled after 5 s and free.

**Cause.** The caller retransmits its request after 0.2, 0.6, 1.4, 3.0 and 6.2 s, and each packet restarts the kernel's keepalive timer. `tcp-ut` applies only to
unacknowledged data, and HAProxy has nothing to send.

**Attempts.** HAProxy forwards no partial response head, so the only data that a router can give it is an interim response. A small server sent each kind to three clients:

| Interim status | Python's `http.client`, which `urllib` and `requests` use | httpx | `fetch` of Node.js 20 |
|---|---|---|---|
| 100 | Works | Works | Fails with `bad response` |
| 102 or 103 | Takes it for the final status | Works | Works |

So each would break every non-streaming call of a common client, to shorten a window that [remains at 5 s](../../docs/guarantees.md#a-proxy-hides-what-its-caller-received).
Choosing by `User-Agent` would guess for all other clients. An early 200 with padding loses the status of each later error, and with it the SDKs' retries.
By calculation, only a keepalive timeout below 3.2 s fits between the retransmissions, and that would reset callers after shorter losses than the 3 s that [partitions-4](partitions-4-short-outage-resets-idle-call.md) allows.

An SDK's retry or a close report refunds the answer, as for the 5 s.

**Test.** `test_recording_2_haproxy_detaches_a_caller_that_was_lost_before_its_request` in `tests/known_issues/test_proxy_issues.py`, expected to fail. It passes if the loss begins 0.1 s later.

**Cost.** None.
