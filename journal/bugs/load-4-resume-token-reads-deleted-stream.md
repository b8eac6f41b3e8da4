# load-4: a resume token still read the assignments of a deleted stream

Found as load-4 by the independent tester of a recorded load under faults (a model).

## How it showed

The token got 200 from the leader until the settlement, and 410 from the others. The API key got 404.

## Cause

A query without a wallet counted as an operator's or a worker's, and a resume token has no wallet.

## Fix

A query says that it comes from a resume token, and is then answered like its owner's.

## Test

`test_resume_token_does_not_find_a_deleted_stream` in `tests/simulation/journal/test_stored_streams.py`.

## Cost

One more field in a message between routers.
