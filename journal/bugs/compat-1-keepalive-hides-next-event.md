# compat-1: a client that skips comment blocks lost the event after each keepalive

Status: fixed

**Found by** a tester who applied other projects' public bug reports (a model).

**How it showed.** Dify's provider splits a stream at blank lines, and skips a block that begins with a colon. It lost the first
token of 9 of 9 answers, and the error `no_replacement`.

**Cause.** The OpenAI encodings' keepalive had no blank line, so it shared a block with the next event. The client's
verification writes one before every first token. The blank line was left out because the Python SDK dispatches an empty event, and
raises, for a blank line after any `id:`. That was one protection too many: these encodings have no `id:` either.

**Rule.** Every write ends with a blank line, and all three APIs share one keepalive. The OpenAI encodings still have no `id:`.

**Test.** `test_event_framing.py` reads each API's stream, with three kinds of end, through five parsers: by lines, by blocks, by HTTP
chunks, by the standard, and the Python SDK's own. Six of its nine cases failed before. On a running cluster, the Python SDKs 0.28.1, 1.0.1
and 1.109.1 and the JavaScript SDKs 4.0.0 and 4.104.0 each read one whole chat answer.

**Limit.** The native API needs `id:` for `EventSource`. A parser with the Python SDK's defect sees an empty, unnamed event for
each keepalive there, as before, and loses none.

**Cost.** One byte for each keepalive.
