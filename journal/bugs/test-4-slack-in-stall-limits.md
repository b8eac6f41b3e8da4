# test-4: every stall limit of the scenarios had 5 s of slack

Status: open

Found as test-4 by a review of the project's tests (a model).

## How it showed

Since commit cc0dccd, CI accepted a stall of 5.54 s during a flood instead of 0.54 s, and 10 s after a fault instead of 5 s.

## Cause

The scenarios shared the machine with all other tests.

## Fix

`--slack-seconds` is removed. The scenarios with a stall limit have the marker `real_time`. `make test` and CI run them
after all other tests, with four cores for each.

The runs also showed a bug of the product. An empty wallet's requests counted toward the CPU limit while they waited for
a read of the wallet, so other users got 429 beside six streams. They no longer count.

## Test

`test_requests_of_an_empty_wallet_do_not_count_toward_the_cpu_limit` in `tests/simulation/admission/test_admission.py`, and
`tests/audit/test_scenarios.py`. The scenarios ran on four cores of a busy machine:

| Scenarios | Passed | Longest stall | Limit |
|---|---|---|---|
| `progress.only_one_member_can_write` | 3 of 3 | 4.56 to 4.59 s | 5 s |
| Other `progress.*` | 30 of 30 | 1.57 s; 0.11 s | 5 s; 2 s |
| `admission.many_readers`, `streams_without_readers` | 6 of 6 | 0.33 s | 1 s, 2 s |
| `resources.references_to_large_prompt` | 3 of 3 | 0.18 s | 0.54 s |
| `floods.*`, the first two runs | 21 of 22; the 429 above | 0.51 s | 0.54 s |

## Cost

`make test` has a second step.

## What remains

While the hypervisor took about half of the CPU time, floods stalled streams for up to 1.22 s, and other users' requests
timed out in `floods.many_headers`. A router read in batches of 60 ms during its first 15 s, when the floods run.

Those batches now need recent work for a credential. On three busy cores, `floods.many_headers` then stalled streams for 0.11 and 0.26 s, against 0.40 and 0.27 s in alternate runs before.
`test_batch_is_as_long_as_the_other_work_of_a_pass` covers that. The bug stays open because no run had a starved host, and a flood with many credentials still gets the long batches.

`python -m audit scenarios` applies the limit of 0.54 s. `make test` reports a flood's stall between that and 2 s as an
expected failure. So does `test_4_flood_stalls_streams_by_at_most_half_a_second` in `tests/known_issues/test_loosened_checks.py`.
