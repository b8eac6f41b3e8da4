# core-5: a repeat and its hedge each replaced a cancelled stream, and both were charged

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A transport's first connection closed before the receipt, and the ledger paused for 2.8 s. The stream was cancelled meanwhile. The
call then had three receipts under one key, and paid for the answer and about 5 tokens of the losing hedge.

**Cause.** Each attempt found the key's stream cut short, and then rebound the key without a condition.

**Fix.** The reservation names the receipt that it replaces. If the key names another by then, the attempt reads that stream. A delayed replacement
can therefore no longer unbind a later one either. Ledgers of 0.6.0 ignore the field.

**Test.** `test_concurrent_repeats_of_a_transport_replace_a_cancelled_stream_once` in `tests/simulation/billing/test_sdk_calls.py`.

**Cost.** A repeat whose stream has expired looks its key up once more.
