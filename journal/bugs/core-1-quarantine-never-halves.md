# core-1: completed answers do not halve a worker's next quarantine

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

`docs/volunteers.md` promises that a quarantine's period doubles up to 300 s, and halves with each finished job. An
honest worker that sometimes fails got 2, 4, 8, 16 and 32 s instead of 2 s each time, in 3 of 3 runs, and no job for
that long. From the ninth failure at one leader process, each costs 300 s until that process restarts.

To reproduce it, start three routers, connect the worker to the second, and send every request to the first. Repeat five
times: let the worker answer one `prepare` with `refused` and the reason `failed`, let a temporary worker on the third
router write that answer, stop that worker, and complete three answers of five tokens on the first. Read `seconds` in
the routers' `worker quarantined` events. If the requests go to the worker's own router, all five are 2 s. With several
routers or processes, the leader is usually another process.

## Cause

`Penalties._start_quarantine` (`scheduling/trust/penalties.py`) runs at the leader, with that process's
`doubling_count`. Only the worker's registry lowers the count (`stop_job` in `scheduling/workers/session.py` calls
`record_completed_job`). `HistoryTable.record_quarantine` then merges with `max`, which also undoes the registry's
decrements.

## Fix

The registry announces each reduction to all processes. That also ends the probation everywhere. If the announcement is lost, the next quarantine is as long as before.

## Test

`test_completed_answers_halve_the_next_quarantine_at_another_process`.

## Cost

At most one more announcement for each quarantine.
