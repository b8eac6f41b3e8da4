# ledger-8: `since` and `--hours` omitted receipts, and lists were not newest first

**Found by** an independent tester of the ledger (a model).

**How it showed.** `GET /receipts?since=T` omitted a receipt that was created at T+1, as did `receipt list` and
`volunteer self-dealing`. `limit=1` returned a receipt that was 13 s older than the newest.

**Cause.** The filter and the order used the primary key, which begins with the time at which the receipt's segment was
opened.

**Fix.** They use `created_at`. A segment accepts streams for at most 60 s, so a page in the order of the key bounds the
range that a second query sorts. A `created_at` more than 120 s after its segment's time, which needs a paused router or
a step of the clock, counts as 120 s. So no receipt falls between two pages.

**Rejected options.** An index on `created_at` would cost every reservation a third index entry.

**Test.** `test_lists_filter_and_order_by_the_creation_of_the_receipt_and_not_of_its_segment`.

**Cost.** A page takes up to three queries, and sorts two more minutes of receipts; not measured.
