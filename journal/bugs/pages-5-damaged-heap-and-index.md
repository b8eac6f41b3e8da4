# pages-5: a copy with an unreadable heap page and index was never repaired

Status: fixed

**Found by** an independent tester of the fix to [pages-3](pages-3-repair-discards-readable-rows.md) (a model).

**How it showed.** A heap page and the first page of its index failed their checksums, in only one copy. Every repair was refused, and the ledger stayed down.

**Cause.** That fix reads the intact pages of a damaged copy. `REINDEX` failed on the heap, and the planner reads each index's first page even for a scan of the heap.

**Fix.** If `REINDEX` fails, the repair drops that copy's indexes, and creates them again after the rewrite. A partition is detached meanwhile. A refused repair rolls that back.

**Test.** `test_copy_with_an_unreadable_heap_and_index_is_repaired`.

**Cost.** None.
