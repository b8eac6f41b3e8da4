# Overwriting prompts in the log

## Problem
A prompt left the log only when its whole file was deleted. That needs a new snapshot of every segment in the file, or a durable close of each.
So it needed free space ([operations-11](bugs/operations-11-full-disk-keeps-text.md)), all other members (logs-2), and small
states of other wallets (routing-9). Earlier fixes released a log in more and more cases, and two of them lost confirmed answers.

An overwrite needs none of that. It had been rejected because a prompt shares its record's checksum with other streams' tokens, so a torn overwrite would lose those.

## Options
Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| A file for each prompt | A second sync before every acceptance, on three routers, and a new format. |
| A record format whose checksum omits prompts | It needs a new cluster version, covers no existing file, and a second checksum must tell corruption from erasure. |
| A key for each prompt, which is erased | The same, plus encryption of every prompt. |
| Reserved space for a last snapshot | A snapshot has no bound, and a closed segment's release is not about space (logs-2). |
| **Replace the prompt by bytes with the same CRC** | Chosen. No format changes, earlier releases' files are covered, and nothing is added to a commit. |

## How it works
CRC-32 is linear. Filler of the same length, with four computed bytes at its end, has the CRC of the bytes that it replaces, so the record's checksum stays valid.
Each 512-byte sector's part is replaced by itself, so any mixture of old and new sectors is valid too. The part with the mark is written first, so a partial result is recognized.

- **Only overdue files are read.** Compaction removes a file within 21 s of its last write, and only a file that is older is scanned, on the storage thread.
  Remembering each prompt's position at its commit would cost every stream, and miss entries that were restored but not applied.
- **Offsets are never cached.** A snapshot can be replaced, and an overwrite at a stale offset would be invisible to the checksum. A guard by the span's CRC would fail for two streams with the same prompt.
- **A prompt goes only if a replay cannot need it:** its item is deleted on some disk, has expired, has no prompt, or was durable before this boot.
  A settled stream's `SETTLED` is committed, so no elected leader resumes it.
- **A replay may still meet an overwritten prompt,** also on a follower that gets the entry from a restarted leader. If the item would have the prompt, it counts as missing, and the peers
  supply it or its erasure. A forced close gets a request without a prompt.
- **Failed writes are edited in memory.** Each retry stores the part that fits, so it would restore the prompt. The archive's buffer had the same leak, which nobody had reported.

The tokens of a deleted answer cannot be overwritten like that ([overwrites-1](bugs/overwrites-1-deleted-tokens-stay-on-a-full-disk.md)). So for 20 s after a deletion, large segments also get the usual snapshot interval.

## Cost
- Overwriting takes 5.5 to 6.3 ms of CPU time for each MiB of prompts (three runs on a busy machine), on the storage thread, and two syncs for each MiB of the file that has any.
- While responses are being deleted, a segment of 200 MB writes its snapshot every 10 to 20 s instead of about every 60 s.
- Four bytes of each sector remain, which are a checksum of the text, as the record's header and the archive's index always were. A prompt's first or last four bytes can remain.
- A drive that tears a single sector can corrupt the record, which counts as one member's loss of data.
- A copy-on-write file system may refuse the overwrite, and keeps the old blocks anyway.
