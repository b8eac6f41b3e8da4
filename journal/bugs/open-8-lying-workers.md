# open-8: lying workers could cut an answer or fail a valid prompt, and were paid

Status: documented limit

Listed as open-8 by a review of the project's journal (a model).

## How it showed

In the simulator, a worker reported `stop` after 3 of 100 tokens. The answer ended as `stop`, and the worker was paid.
Workers that called every prompt invalid failed a valid one beside a free correct worker, and could do so again.

## Cause

Routers have neither the weights nor a tokenizer, and a sampled answer cannot be compared with a second one.

## Fix

[Audits](../audits.md) score a sample of the answers, and tokenize refused prompts. A liar is suspended, its users are refunded, and its pay is clawed back.

## What remains

The two expected failures asserted that the lie never reaches the client. That needs a second inference of every answer before its end is sent, so every stream would wait for
the operator's machine. It is now [a limit in the guarantees](../../docs/guarantees.md#a-lie-is-found-only-after-its-answer).

A tester (a model) showed that false refusals need no inference: with `invalid_prompt` confirmed only after every free worker
was asked, that test passes. It was not adopted, because one free request would then reach the whole fleet, as in edge-1.

## Test

`tests/integration/test_audits.py` has both lies on a running cluster, and `tests/integration/ledger/test_worker_audits.py` has the money.
