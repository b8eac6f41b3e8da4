# etcd-2: `ledger status` did not show a node with a damaged page

Status: fixed

## Found by

The fixer of primaries-1 (a model), as a limit of that fix.

## How it showed

After the switchover, only the node's log said that its database was damaged.

## Cause

The node reported `has_damaged_page` to its peers, but the command did not print it.

## Fix

`waiting_reason` includes `database has a damaged page`.

## Other attempts and options

Exit code 4 was rejected. The node still replicates, and its repair and a rotation both wait for exit code 0.

One failover had taken 24 s with the check for damaged pages, and one 13 s without. That did not repeat: after a kill of the
primary, deposits waited 2.6 s in two runs with the check, and 2.3 s and 2.4 s in two without. The check reads only
`pg_stat_database`. Gaps of 10 to 23 s did occur with slow links, when the remaining standby had diverged and was cloned.

## Test

`test_ledger_status_shows_a_damaged_page`.

## Cost

None. A node forgets the damage when its servers restart, until it reads that page as the primary again.
