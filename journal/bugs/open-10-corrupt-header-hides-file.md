# open-10: a corrupt record header hid the rest of a log file

## Found
open-10, by the journal's random simulation.

## How it showed
One flipped bit also hid the records of segments that were opened later. With one empty disk, those lost entries.

## Cause
The scan ended at the header, because a search for the next one could find a header forged in a prompt.

## Fix
A write gets a marker with 27 secret random bytes when it turns to another segment, or after 4 KiB. The scan continues at the
next marker, also after a zeroed header, so the damage stays within the segments of its own write.

## Other attempts, and limits
Correcting single bits through the checksum would not cover a bad sector. Files of earlier formats have no markers, and
neither has a directory in which the first record of every log file is damaged.

## Test
`tests/simulation/journal/test_scrubbing.py`: `test_corrupt_record_header_does_not_hide_later_writes`.

## Cost
Up to 63 bytes for each write of the log, and a start reads each log file to its end. Time not measured.
