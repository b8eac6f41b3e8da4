# limit-14: credits that other streams had only reserved cut an answer

Status: fixed from cluster version 3 on

**Found by** its own manual, as a limit. An independent test of release 0.6.0 (run by a model) then counted 709 such answers
among 26,795. Two reviews of the source found the two variants below.

**How it showed.** An answer without `max_tokens` ended as `length`, and its wallet had the credits again a moment later.

**Cause.** A refused extension ended the answer. Also, a request that found under 32 tokens available got that as its
limit. And an answer that stopped exactly at the end of its reservation asked for more, and so waited or ended as `length`.

**Fix.** The answer waits while another stream may release credits; see [the design](../waiting-for-credits.md). Its limit
always follows from the balance. A `stop` in the run that fills the reservation ends the answer.

**Failed attempts and rejected options.** They are in the design.

**Test.** `test_answer_waits_for_credits_that_another_stream_has_only_reserved`,
`test_answers_that_wait_for_each_other_end_when_the_balance_is_spent`,
`test_answer_that_stops_at_the_end_of_its_reservation_needs_no_ledger` and
`test_answer_waits_only_for_credits_that_may_be_released`.

**Cost.** The waiting answer keeps its worker's slot. It still waits during an outage of the ledger, because the only
alternative is a negative balance.
