# slots-1: a planned restart made running streams lose their slots

Found as lifecycle-1 by the independent tester of a stream's life (a model).

## How it showed

A router that led 130 streams of the shipped transport got SIGTERM in a full fleet. New requests preempted 29 to 68 of
them, and 7 to 22 had no token for over 20 s.

## Cause

A draining router keeps a segment of over 100 streams for up to 15 s, but redirects its readers after 2.5 s. A reader in
the leader's process unsubscribed as if its client had left, so the slot was lent at once.

## Fix

`Unsubscribe.has_successor` says that the router, and not the client, has detached the reader. The stream then keeps its
slot as it does for an unverified reader: until it has been unbilled for 3 s. Further readers do not extend that.

## Test

`test_stream_keeps_its_slot_while_its_draining_leader_redirects_the_reader` in
`tests/simulation/streams/test_reader_changes.py`.

## Cost

If the client does not resume, its slot is lent 3 s later. It is not billed meanwhile.
