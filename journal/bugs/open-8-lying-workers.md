# open-8: lying workers can cut an answer or fail a valid prompt

Status: open

Listed as open-8 by a review of the project's journal (a model).

## How it showed

In the simulator, a worker reports `stop` after 3 of 100 tokens. The answer ends as `stop`, and the worker is paid.
Workers that call every prompt invalid fail a valid one beside a free correct worker.

## Cause

Routers have neither the weights nor a tokenizer, and a sampled answer cannot be compared with a second one.

## Why it is not fixed

It needs a second inference of every answer, on a trusted machine. None was attempted.
[Worker trust](../worker-trust.md) has the checks that exist. Valid garbage and the delay by a worker that sends no token
have no expected-to-fail test.

A tester (a model) showed that false refusals need no inference: with `invalid_prompt` confirmed only after every free worker
was asked, that test passes. It was not adopted, because one free request would then reach the whole fleet, as in edge-1.

## Test

Expected to fail, in `tests/known_issues/test_worker_issues.py`:
`test_open_8_worker_that_reports_a_false_stop_does_not_cut_the_answer`,
`test_open_8_false_refusals_do_not_fail_a_valid_prompt_while_a_correct_worker_is_free`.
