# routing-10: a reader that reconnected kept a worker that sent no token

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A replacement prefilled 40 tokens a second beside an idle worker, and the client reconnected after every 5 s without a token. There was no
handoff in 46 s, instead of one after 8 s.

**Cause.** That of [routing-1](routing-1-reconnection-interrupts-beside-a-free-slot.md): each verification of a reader counted as a token. There was a second way.
Each absence was not only left out of the wait, but also subtracted from it, up to 2 s. So the wait of a reader that was absent half of the time never grew.

**Fix.** An absence pauses the [`TokenWait`](../postponed-deadlines.md). The worker gets up to 2 s to resend its tokens after a reader's return, but that changes no
count, and ends once the stream has waited for 8 s.

**Test.** `test_reconnections_do_not_keep_a_replacement_that_sends_no_token`, in `tests/simulation/scheduling/test_postponed_deadlines.py`.
