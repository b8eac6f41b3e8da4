# routing-9: other streams' long prompts keep a deleted prompt on the disks twice as long

Status: fixed

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

Another wallet has 300 to 420 open streams with prompts of 500 kB, in another segment. A response is deleted just after
that segment's snapshot.

Expected: About 30 s. Got: The prompt was still in the log files after 57 to 58 s.

Runs on real processes: 4 of 4. The control passed in its one run (20 s).

A second test found the same bug as core-2. With 200 open prompts of 480 kB (96 MB in one segment), the deleted prompt
was in the log files of two or three routers 56 to 62 s after the deletion, in 2 of 2 runs with two deletions each. With
short prompts it left after 4 to 20 s. By reading, archives of 1 GB make the scrubber's pass take over 4 minutes, and
the delay can then reach the snapshot's size divided by 1 MiB/s. That test also proposed to let a deletion mark the
segments that share its log files as due within 20 s.

## Cause

Segments share log files, and `Compactor.check_timeouts` (`journal/consensus/compaction.py`) waits 1 s for each MiB of a
snapshot, here 90 to 180 s. Only the scrubber's `rewrite_metadata` ends that earlier. By reading, its period of 60 s
grows by 1 s for each 4 MiB of archives.

## Fix

Prompts are [overwritten in place](../prompt-overwriting.md) in a file that is overdue. The answer's tokens cannot be, so for 20 s after a deletion
no segment's snapshot interval is lengthened.

## Test

`test_log_file_of_a_deleted_item_is_removed_beside_a_segment_with_a_large_state` in `tests/simulation/journal/test_prompt_overwriting.py`.

## Cost

While responses are being deleted, a large segment writes its snapshot every 10 to 20 s instead of about every 60 s.
