# recovery-6: after the retention, a replay reads each batch 30 times

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A start after the deletion of an hour with 56,000 pages took 21.9 s instead of 5.7 s, with 232,249 reads of 7,717 batches.

**Cause.** A batch that clears pages removes them from the cache, and a later one may need them. So the replay stopped after each such batch, and read, hashed and decompressed the other 31 of its load again.

**Fix.** It keeps the decoded batches, and after the first that clears a page, it loads the missing pages of each before it applies it.

**Test.** `test_replay_reads_each_batch_once_although_all_clear_pages`.

**Cost.** None.
