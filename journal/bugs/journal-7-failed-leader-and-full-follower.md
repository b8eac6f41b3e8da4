# journal-7: a leader with a full disk stayed while a follower was low on space

## Found
journal-7, by an independent tester of the journal (a model).

## How it showed
Nothing changed for 30 s beside two spare routers, and one more crash stopped the stream.

## Cause
A handover needed two healthy followers, and a replacement a healthy retained voter.

## Fix
Both need only members that can write, and prefer healthy ones. A draining leader also hands over to such a follower if it
has no other.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_failed_leader_and_nearly_full_follower_are_both_replaced`.

## Cost
One more field in a follower's reply.
