# logs-2: a full disk keeps a deleted prompt if a member fails after the close

Status: open

**Found by** an independent tester of the fixes to full disks (a model).

**How it showed.** One disk filled, the segment closed, and another member was killed. A prompt that was deleted afterwards was still in the
full disk's log after 80 s, in 2 of 2 runs.

**Cause.** A regression from the fix of [serving-3](serving-3-two-released-logs.md): the release waits for that member's report.

**Fix.** None. Counting a holder that was added in its place is serving-3, which loses answers, so that fix was kept. Remembering the
member's report from before its failure would miss that it can return on an empty disk.

**Test.** `test_logs_2_deleted_prompt_leaves_a_full_disk_although_a_member_is_lost_after_the_close`, expected to fail.

**Cost.** None.
