# etcd-1: etcd's leadership kept moving while all links were slow, and the ledger stopped

Status: fixed

## Found by

etcd-1, independent tester of the ledger (a model).

## How it showed

With a round trip of 340 ms on all three links, etcd's leadership kept moving, and 1 of 5 runs stopped for over 90 s.
In 4 repeats of 70 s at 340 or 400 ms, the leader changed 3 to 7 times, and 2 runs stopped until the links recovered.
Nothing was lost. It is a regression from the fix of storage-5 (844364d).

## Cause

An etcd leader transferred its leadership whenever both of its peers were slow, although the next leader's links were just
as slow. Each election over such links interrupts the quorum, and so risks a failover and then latency-1.

## Fix

A follower decides. If the leader needs over 0.3 s and the third node at most 0.15 s in three consecutive samples, it asks
the leader to transfer to the third node. The new leader thus has a fast quorum. Only the follower with the lower name
acts, and at most every 30 s, also after a failure.

In 4 runs at 340 or 400 ms the leader never changed, and deposits continued. A single slow leader was replaced in every run.

## Other attempts and options

None failed. Undoing the transfer would bring back cause 3 of storage-5. Letting the leader decide needs a new field in
the nodes' status.

## Test

`test_etcd_leadership_moves_only_to_a_node_with_a_fast_link`. It replaces the test of the leader's own decision.

## Cost

The request crosses the slow link, so a transfer takes about 2 s longer: 3 to 5 s at 600 ms. There is none if the leader
does not respond within 5 s, or while the follower with the lower name runs release 0.3.0. Each node makes two more
requests per second to its etcd.
