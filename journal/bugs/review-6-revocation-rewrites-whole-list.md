# review-6: each revocation rewrites all earlier ones in every process

Status: fixed

Found by an independent review of the design of release 0.6.0 (by a model). It was confirmed offline, and not on a real
cluster.

## How it showed

With one million revoked keys, or a tenth of 10 million wallets, the list took 300 MB in each process, and 2.3 s at each
start. Each change cost 0.1 s on the event loop and 1.35 s of compression, while its confirmation times out after 3 s.
The audits' suspensions use the same list.

## Cause

`RevocationSync.store_entries` (`router/runtime/revocation_sync.py`) encodes, compresses and replaces the whole list
after each change, and `_load_file` decodes it into Python objects.

## Fix

From cluster version 3 on, the file holds at most the newest 256 entries. Earlier ones are in chunk files that never change, and the file has their number and their checksum.
With one million entries, storing one more took 3.4, 1.3 and 1.2 ms, against 898, 848 and 877 ms at version 2, alternately. A confirmation also looks for its entry from the list's end.

Appending to the one file was rejected twice over. `zlib.decompress` ignores trailing bytes, so 0.6.0 would take the first block for the whole list, and accept revoked keys.
And a torn last block looks like a damaged one that was already confirmed. A dictionary of the entries' indexes took 39 MB more than the set, and was dropped.

## Test

`tests/unit/router/test_revocation_store.py`, with the limit of 1,000 bytes of the earlier expected failure, damaged chunks, and a failure at each write.

## Cost

One more file for every 256 single revocations. Memory and the start are unchanged, and proportional to the list: 347 MB for a million keys in each process. The manual states that.
