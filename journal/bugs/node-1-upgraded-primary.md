# node-1: An upgraded primary accepted no standby of the previous release

## Found by

node-1, independent tester of the fixes to the replicated ledger (a model).

## How it showed

By the source, a failover to the first upgraded node stopped all commits.

## Cause

A primary names only standbys that report the id of its timeline, which the previous release does not know.

## Fix

An upgraded standby always reports that tag, as `unverified` at first. A standby without it is of the previous release,
and is accepted once it streams the primary's timeline number.

## Other attempts and options

Preventing the promotion of upgraded nodes would leave no candidate once both standbys are upgraded.

## Test

`tests/unit/ledger/test_ledger_node_history.py`: `test_only_a_standby_on_the_timeline_may_become_synchronous`.

## Cost

Until it is upgraded, a standby has the previous release's weakness for a reused timeline number.
