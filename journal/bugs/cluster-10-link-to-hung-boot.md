# cluster-10: the replacement of a hung router did not join

Found by the independent tester of networks (a model).

## How it showed
It still failed `quorum` after 90 s.

## Cause
Links were kept by process id, and the hung boot's kernel kept its link open.

## Fix
A link belongs to one boot and address.

## Tests
`test_frames_go_to_a_new_boot_while_the_link_to_the_hung_one_is_open`.

## Cost and limits
One more lookup for each frame; not measured.
