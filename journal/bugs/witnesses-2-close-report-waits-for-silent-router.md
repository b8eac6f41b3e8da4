# witnesses-2: a close report at exit spent its whole second on a silent router

## Found
witnesses-2, from a lead of an independent tester (a model) who read the code. Reproduced on real processes.

## How it showed
A program with one of our transports gave up a call that had no response, and ended. The call's router was silent and another
one ran, but the stream was not settled within 60 s.

## Cause
A report tried the routers in sequence, each for the idle timeout of 3 s, and an exit waits only 1 s.

## Fix
In Python and JavaScript, every close report that is unanswered for 0.25 s also goes to the next router. The first answer ends
the other attempts.

## Other attempts, and limits
A report at exit reaches at most four silent routers. The credits then stay reserved for 5 minutes, as after a kill.

## Test
`tests/integration/test_transport_billing.py`: `test_report_at_exit_reaches_another_router_if_the_first_is_silent`.

## Cost
A slow report can arrive more than once, which has no further effect.
`test_closing_a_stream_cancels_it_unless_the_caller_can_resume` therefore compares the reported receipts as a set.

## Review of the changed test
An independent reviewer of the tests (a model) found the old comparison wrong, because a slow report may arrive twice.
The new one still fails without `Nobleflow-Closed` in either language. But it was weaker: it passed if an answered
report also went to the next router. `test_answered_python_report_goes_to_no_other_router` and
`test_answered_javascript_report_goes_to_no_other_router` now fail for that, without depending on timing.
