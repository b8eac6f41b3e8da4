# ledger-5: A full disk on the primary stopped the ledger

## Found by

ledger-5, independent tester of the ledger (a model).

## How it showed

No commit succeeded for 40 s, while `ledger status` showed three healthy roles.

## Cause

The standbys probed only `SELECT 1`, and the status read only roles.

## Fix

A node with less than 16 MiB free leaves the cluster like a crashed one, and names the reason. It rejoins with 192 MiB.
A primary that fails to commit for any other reason is replaced as in [record-7](record-7-primary-cut-from-routers.md).

## Other attempts and options

One threshold for both is not enough: leaving deletes etcd's files, which frees enough space to join and fail again.

## Test

`tests/integration/test_ledger_node_health.py`: `test_primary_with_a_full_disk_leaves_the_cluster_until_it_has_space`.

## Cost

A node does not start with less than 192 MiB free.
