# operations-11: a full disk kept a deleted prompt

Status: open

## Found
operations-11, by an independent tester of the operators' tools (a model).

## How it showed
75 s after its deletion, the prompt was still on a running router whose disk was full.

## Cause
Items were overwritten, and logs released, only after a new catalog had been written.

## Fix
After a failed batch, erased items are overwritten first, deleted ones
[once a peer has stored the deletion](storage-6-failed-deletion-damages-item.md). A replaced member releases its log without the catalog. So
does the holder of a closed segment, after 20 s, if
[two other routers have stored its archive](storage-1-full-disks-release-all-logs.md). A log file that
nobody needs is deleted even if its last writes failed.

## Other attempts, and limits
The first fix covered only the archive. The same case then showed the prompt in the log.

A log file stays while another open segment needs it. A copy-on-write file system may refuse the overwrite.

## Test
`tests/simulation/journal/test_erasures.py`: `test_deleted_item_is_overwritten_on_a_disk_that_takes_no_new_file` and
`test_deleted_prompt_leaves_the_log_of_a_full_disk`.

## Cost
After a restart on the full disk, the router logs the overwritten items as corrupt, and fetches the segment from its
peers.

## What remains
On a full disk, a log file stays while an open segment needs it. The process leaves such segments after 5 s, or after 30 s
with three routers, so the prompt stays only if it cannot be removed: with two routers left, or without a quorum.
The log of a closed segment stays until both other voters have stored its archive, and
[for good](logs-1-released-log-of-two-voters.md) if it has changed a member.

Releasing that log after 25 s was tried in the simulator. It removes the prompt, and loses confirmed data: an entry commits
while the third member is down, the full member restarts, the leader loses its disk, and the third returns. No member then has
the entry, although only one disk was lost. With the log, all three have it. So no fix is possible on a disk that allows only
the deletion of files, as in the test and on a copy-on-write file system.

Other file systems allow an overwrite in place, which was not built. A prompt shares its entry and checksum with other
streams' records, so a torn overwrite loses them in the same way. It needs a format that stores prompts separately.

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_operations_11_deleted_prompt_leaves_a_full_disk_with_two_routers_left`.
