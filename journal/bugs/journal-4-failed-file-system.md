# journal-4: a failed XFS file system stopped the whole router

## Found
journal-4, by an independent tester of the journal (a model).

## How it showed
The supervisor exited with a traceback, and an open answer was cut.

## Cause
It lists `data_dir` every 0.1 s, and did not expect an error. Each process does the same every second.

## Fix
If the directory cannot be listed, the last list stays in use.

## Test
`tests/unit/router/test_data_directory.py`: `test_failed_file_system_keeps_the_last_list_of_processes`.

## Cost
Not measured.
