# test-3: a test of a takeover restarted the dead leader

Found as test-3 by a review of the project's tests (a model).

## How it showed

Commit 83203e4 added the restart, which hid known-17.

## Cause

The test had been changed instead of the system.

## Fix

The fix of [known-17](known-17-model-change-interrupts.md) removed the restart. The test was compared with the parent of 83203e4.

## Test

`test_members_that_lack_a_vocabulary_fetch_it_and_continue_the_stream_after_a_takeover` in `tests/simulation/streams/test_vocabularies.py`.

## Cost

None.
