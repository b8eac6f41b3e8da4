# latency-1: A slow primary that has no synchronous standby yet cannot be replaced

Status: open

## Found by

latency-1, the fixer of storage-5 (a model), from the source. It was not reproduced, and has no test.

## Cause

The sync key names only the primary after a promotion or formation, and while one last standby replaces another. If the
primary's links are then too slow for a new replication connection, no standby enters the key, and none may be promoted.

## Other attempts and options

None was attempted. Longer replication timeouts while the key names no standby might let one enter it.
