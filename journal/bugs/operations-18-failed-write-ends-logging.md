# operations-18: One failed write ended a process's logging

## Found by

operations-18, independent tester of the operator's tools (a model).

## How it showed

After the log's disk had been full for 3 s, nothing more was logged, and no record counted as dropped.

## Cause

The `OSError` ended the writer thread. Partial writes were ignored.

## Fix

A failed write drops and counts only its record. Partial writes are continued, and the record after a cut one starts on
a new line.

## Test

`tests/unit/network/test_logs.py`: `test_logging_continues_after_a_failed_and_a_partial_write`.

## Cost

None.
