# storage-5: A slow link on the ledger's primary stopped the ledger without a failover

## Found by

storage-5, independent tester of storage (a model).

## How it showed

With a round trip of 600 ms between the primary and both standbys, no deposit succeeded for over 60 s. Nothing was lost.

## Cause

1. Each new replication connection exceeded `wal_receiver_timeout`, and Patroni removed both standbys from the sync key.
   Only a node in that key may be promoted.
2. A standby sampled the primary's commits only within 0.3 s of a response, but treated only 1 s of silence as a failure.
3. The slow node could stay etcd's leader. The other two nodes' writes then exceeded Patroni's timeout of 1 s.

## Fix

1. The primary keeps its last standbys in the sync key and in `synchronous_standby_names` until another one has caught
   up. Commits wait either way. It still removes a standby that has stopped or may need deleted WAL. This only delays a
   step of Patroni, which the model of the ledger already allows for any time.
2. Commits are sampled until the silence counts as a failure, and the sampling interval includes the response time.
3. An etcd leader transfers its leadership if both peers need over 0.3 s for three consecutive responses.
   [etcd-1](etcd-1-leadership-moves-between-slow-nodes.md) replaced this rule.

latency-1 remains.

## Other attempts and options

None failed. Promoting a standby outside the sync key could lose commits. Longer replication timeouts would lengthen
the stall after every silent failure of a standby.

## Test

`tests/unit/ledger/test_slow_primary.py`.

## Cost

If the last synchronous standby is killed while the other cannot catch up, it rejoins up to 20 s later, when its member
key expires. A retained standby is reported as `synchronous_standby` while it is disconnected. A slow primary that still
commits is not replaced. Each node makes two more requests per second to its etcd, and etcd's leader four to its peers.
