# known-18: a leader with a full disk was replaced after more than 9 s

## Found
known-18, from the known issues of release 0.3.0; reproduced by an independent tester (a model).

## How it showed
The replacement took up to 9.5 s, so a follower's crash at 9.1 s stopped the stream.

## Cause
The 5 s began only when the new leader had taken over, 3 s after the detection.

## Fix
A follower counts them from the moment at which the gossip reports the disk.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_leader_with_a_full_disk_is_replaced_five_seconds_after_the_detection`.

## Cost
Not measured.
