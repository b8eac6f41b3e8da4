# slowness-2: leaders on tolerated slow disks still release their streams

Status: open

Found by an independent test of the fix of routing-6 (run by a model).

## How it showed

With syncs of 1.5 s on three routers, or of 1.7 s on two, leaders released their streams 6 to 12 times in 45 s, and streams stalled for 6 to 8 s. The script of routing-6 passed, because it
allows 15 s.

## Cause

A batch that starts a file has several syncs. After 3 s its disk counts as hung instead of slow, which ended the expectation of slow commits just when a commit needed it.

## Fix

Partly made: that expectation now lasts for 9 s after its last evidence. One run each then had no release on three slow routers, and two on two. Those two were not traced.

One case remains for certain. Slow disks must have been tolerated for 3 s, because [a frozen disk](ci-3-frozen-disk-counted-as-slow.md) must still end in an error within 5 s. A long batch at the
very start looks the same.

## Test

`test_stream_flows_and_resumes_while_every_write_takes_1_7_seconds` covers the fix. `test_slowness_2_leader_keeps_its_streams_when_slow_disks_begin_with_a_long_batch` is expected to fail.
