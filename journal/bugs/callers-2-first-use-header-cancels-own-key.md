# callers-2: marking a key's first use made a close cancel the request

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** The manual advises `Nobleflow-Attempt: 0` with a key's first use. A non-streaming OpenAI request with that header and its own key timed out at the caller.
Every repeat got 409 `cancelled`, or an empty response. Nothing was charged.

**Cause.** The router took every key with that header for one that a transport had generated, whose close cancels.

**Fix.** A first attempt counts as a transport's only with `Nobleflow-Resumable: true` too, which both transports have sent since 0.3.0. The simulator's transports now send it as well.
Letting every repeat replace a cancelled stream was rejected, because it would still discard the answer that the key promises to continue.

**Test.** `test_close_does_not_cancel_a_request_that_marks_the_first_use_of_its_own_key`. The first case passes on real processes, on both routes.

**Cost.** A client of your own that sends both headers is still treated as a transport. The manual says so.
