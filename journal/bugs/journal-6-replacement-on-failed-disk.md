# journal-6: a member with a failed disk was replaced by its own router's processes

## Found
journal-6, by an independent tester of the journal (a model).

## How it showed
A router with eight processes was still a member 25 s after its disk had failed.

## Cause
Disk health is per process, and an idle one has not noticed the failure.

## Fix
No process is added while another one of its router reports an unhealthy disk.

## Test
`tests/simulation/journal/test_member_selection.py`: `test_member_with_a_failed_disk_is_replaced_by_another_router`.

## Cost
Not measured.
