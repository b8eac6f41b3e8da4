# callers-2: a refused non-streaming repeat kept a reservation for 5 minutes

**Found by** a review of the code (a model). It was reproduced in the simulator only.

**How it showed.** A streaming caller closed before its receipt. Its repeat with `stream=false` got 429 from the limit on
unpaid work. Nobody had the receipt, but the stream was not withdrawn after 3 s.

**Cause.** The leader assumed that every reader may have delivered the receipt. Only BUFFER corrected that, and a refused
repeat causes none.

**Fix.** A non-streaming reader never counts as having delivered the receipt.

**Test.** `test_refused_non_streaming_repeat_does_not_prevent_the_withdrawal` in
`tests/simulation/billing/test_proof_of_presence.py`.

**Cost.** None.
