# record-4: an accepted OpenAI retry gave up its slot

Found as record-4 by the independent tester who checks recorded loads (a model).

## How it showed

A later request took the slot, and the retry got only keepalives for 27 s.

## Cause

A retry closes its first reader, queries the stream and attaches again. In between, the stream counted as unread.

## Fix

A request that may be a repeat keeps its slot for 1 s when its reader first leaves before any token.

## Test

`test_accepted_retry_keeps_its_slot_while_it_changes_readers` in `tests/simulation/scheduling/test_promised_capacity.py`.

## Cost

If that caller has really left, its slot is lent 1 s later.
