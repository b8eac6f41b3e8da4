# review-6: each revocation rewrites all earlier ones in every process

Status: open

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

With one million revoked keys, or a tenth of 10 million wallets, the list took 300 MB in each process, and 2.3 s at each
start. Each change cost 0.1 s on the event loop and 1.35 s of compression, while its confirmation times out after 3 s.
The audits' suspensions use the same list.

## Cause

`RevocationSync.store_entries` (`router/runtime/revocation_sync.py`) encodes, compresses and replaces the whole list
after each change, and `_load_file` decodes it into Python objects.

## Proposed fix

Append new entries to the file, with a checksum for each block, and keep hashes of the keys in memory. No fix has been
tried.

## Test

Expected to fail, in `tests/known_issues/test_scale_issues.py`: `test_review_6_one_revocation_writes_few_bytes`. It
passes with a short list.
