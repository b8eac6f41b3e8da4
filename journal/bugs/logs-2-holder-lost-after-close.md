# logs-2: a full disk keeps a deleted prompt if a member fails after the close

Status: fixed

**Found by** an independent tester of the fixes to full disks (a model).

**How it showed.** One disk filled, the segment closed, and another member was killed. A prompt that was deleted afterwards was still in the
full disk's log after 80 s, in 2 of 2 runs.

**Cause.** A regression from the fix of [serving-3](serving-3-two-released-logs.md): the release waits for that member's report.

**Fix.** The log stays, and its prompt is [overwritten in place](../prompt-overwriting.md). Counting a holder that was added in the member's place is serving-3, which loses
answers. Remembering the member's report from before its failure would miss that it can return on an empty disk.

**Test.** `test_deleted_prompt_leaves_a_full_disk_although_a_member_is_lost_after_the_close` in `tests/simulation/journal/test_prompt_overwriting.py`.

**Cost.** That of the overwrite.
