# refunds-1: `ledger audit` failed with a million refunds

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model), by reading. `benchmarks/ledger_history.py` confirmed it.

**How it showed.** With 500,000 refunds within the retention, the audit kept the writer waiting for 1.6 s. With a million, every attempt ended with PostgreSQL's `idle-in-transaction timeout`.

**Cause.** One query returned all refunds, and the service compared them with the second copy's on its event loop, inside the transaction.

**Fix.** The refunds are read 500 at a time in the order of their sequence, each with the sum of its receipt's. The first attempt used the order of the table's key, in which a receipt's refunds are adjacent.
But each receipt then needed another page, and it took more CPU time than the old code.

These are CPU seconds of the service on PostgreSQL, with a million wallets and 300 hours of receipts that were all refunded. Each is one run, on cores that were shared with other tests.

| Refunds | Audit before | By the key | By the sequence | Start | `self-dealing` | `receipt list` without a match |
|---|---|---|---|---|---|---|
| 500,000 | 85 | 117 | 30 | 2.7 | 4.4 | 1.9 |
| 1,000,000 | Fails | Not run | 52 | 4.7 | 12.5 | 4.1 |
| 2,000,000 | Not run | Not run | 89 | 5.7 | 29.3 | 11.4 |

The audit now keeps the writer waiting for at most 0.13 s. The last two columns grew 2.3 to 2.8 times for each doubling, and that was not explained.

The same benchmark timed a start with 10 million wallets after 60,000, 120,000 and 240,000 batches of one receipt: 13, 19 and 23 CPU seconds.

**Test.** `test_audit_reads_refunds_in_pages_and_sums_those_of_a_receipt_across_pages`, which failed before the fix.

**Cost.** One probe of the index for each refund.
