# admin-4: a restore of the ledger cut an open answer, and reported `length`

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The answer ended after 750 of 1,000 tokens, with 3,000 credits available.

**Cause.** The restored ledger answered the extension of an unknown receipt with `invalid`. The leader took every answer
without growth for exhausted credits.

**Fix.** After `invalid`, the answer runs to its limit. It cannot be charged anyway, like one with `max_tokens`. The client
used that status for any error of the operation too, so it now repeats an extension until the rules have answered.

**Failed attempts and rejected options.** An interruption would save the worker's unpaid tokens, but cost the user an
answer that the other streams of that moment get.

**Test.** `test_answer_whose_reservation_a_restore_has_lost_is_complete`.

**Cost.** Such an answer is free up to the length that its wallet could pay for at its acceptance.
