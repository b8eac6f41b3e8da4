# operations-11: a full disk kept a deleted prompt

Status: fixed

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

## The second fix
The prompt still stayed wherever the log could not be released: with two routers left, without a quorum, or
[after a change of members](logs-1-released-log-of-two-voters.md).

Releasing that log after 25 s was tried in the simulator. It removes the prompt, and loses confirmed data: an entry commits
while the third member is down, the full member restarts, the leader loses its disk, and the third returns.

Prompts are now [overwritten in place](../prompt-overwriting.md), in logs and snapshots. `tests/simulation/journal/test_prompt_overwriting.py` has the cases, including that one.
On three real routers, with one killed and one on a full tmpfs, a deleted and an unstored prompt were gone after 30 s. A stored one stayed, and the restart found no corruption (one run).

The answer's tokens remain: [overwrites-1](overwrites-1-deleted-tokens-stay-on-a-full-disk.md).
