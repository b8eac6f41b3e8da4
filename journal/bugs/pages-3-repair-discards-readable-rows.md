# pages-3: the repair on PostgreSQL discarded the only intact copy of some rows

Status: fixed

**Found by** an independent tester of [the mirror](../ledger-mirror.md) (a model).

**How it showed.** A page of `transfers` was zeroed, and a page of `mirror.transfers` with other rows got a flipped bit. The repair rewrote the
mirror from the first copy, and repeated deposits were applied twice.

**Cause.** One unreadable page excluded its whole copy from the repair, so the other copy's silent loss became the truth. The sweep damages one page
at a time, and so could not show it.

**Fix.** The repair bisects each copy into its readable pages, and uses all of their rows. The rows of an unreadable page are unknown, so it
rewrites nothing if the other copy then shows damage too. Of the same kind: receipts were filtered by `totals` and `partitions` even if the repair of those
had failed, and are now left alone. `ledger audit` reports a table that cannot be repaired, instead of repeating without end.

**What remains.** If the same rows are zeroed in one copy and unreadable in the other, the repair cannot know that they existed.

**Test.** `test_repair_keeps_the_readable_rows_of_a_copy_with_an_unreadable_page` and
`test_receipts_are_not_repaired_while_the_list_of_their_hours_is_damaged`.

**Cost.** Such a pair of faults needs a failover or a restore, even if every row still has an intact copy.
