# pauses-1: two identical keyless calls paid for three answers

**Found by** an independent tester of the fixes to retries, pauses and workers (a model).

**How it showed.** A response was lost, and an identical call began during the SDK's backoff. 400 tokens cost 600.

**Cause.** The fix of [known-2](known-2-retry-after-a-stopped-twin.md) made the retry leave the second call's stream. It
returns the lost answer only if the two calls overlapped, so it started a third.

**Fix.** A retry leaves that stream only if the previous call had not completed when the stream began.

**Failed attempts and rejected options.** Returning the completed answer would be wrong if the retry is the second
call's, after a half-open attempt.

**Test.** `test_two_identical_calls_pay_for_two_answers_if_the_second_begins_as_the_first_response_is_lost`.

**Cost.** Both calls get the second answer again, as in [open-11](open-11-identical-calls-share-an-answer.md).
