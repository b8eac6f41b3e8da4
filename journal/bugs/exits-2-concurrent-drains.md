# exits-2: concurrent `drain` commands stop all holders of a segment

Status: fixed

## Found
exits-2, by an independent tester of the fixes to fences and deletions (a model).

## How it showed
Three concurrent `drain` commands among six routers left six segments unavailable, and all exited with 1.

With one remaining router, and the third command 3 s later, one exited with 0 although only draining routers had the
retained answers. Reads then got 503, and the runbook allowed wiping that router's disk.

## Cause
Each command checks the copies before any router has stopped. The routers exit after about 2 s, and a closed segment is
copied only after a holder has been absent for 5 s. The command's last check also counted the copies of draining routers.

## Fix
Partly fixed. `drain` does not succeed while another router drains, so it counts only copies on routers that remain.
Open segments move to other routers if two remain (exits-1).

## Other attempts, and limits
Closed segments still lose all running holders. The commands then exit with 1, and the answers are readable again once the
routers restart with their disks.

A stricter check in the command cannot prevent that, because the check and the stop are not atomic. A draining holder cannot
wait for a new copy either, because no message acknowledges one. That message, or a cluster-wide lock for `drain`, was not built.

## Test
`tests/unit/router/test_drain_command.py`.

## Cost
`drain` also waits for the exit of every other draining router, within its `--timeout-seconds`.

## The fix in 0.7.0
A draining holder stays until a holder that is not draining has reported a durable archive. If none has a healthy disk, it adds one at once.
The acknowledgement existed after all: `ItemsErased` has had `has_durable_archive` and `requests_reply` since 0.5.0, so this applies at every cluster version.

A lock in the ledger was not built. It would order only `drain` commands, and not signals, and a drain would then need the ledger.

`tests/simulation/router/test_graceful_exits.py`: `test_closed_segment_keeps_a_copy_after_concurrent_exits_of_its_holders`, which was the expected failure, and `test_single_drain_copies_no_closed_segment`.

The wait ends with `drain_timeout_seconds`, and the exit code is then 1. A process fetches 8 MiB/s, so by calculation the default covers about 200 MB for each receiver.
The segment has one copy for a few seconds, until its new holder has made two more.

On six real routers, three concurrent `drain` commands for a segment's holders all succeeded, and the others served its answer (one run).
