# slowness-2: leaders on tolerated slow disks still release their streams

Status: fixed

Found by an independent test of the fix of routing-6 (run by a model).

## How it showed

With syncs of 1.5 s on three routers, or of 1.7 s on two, leaders released their streams 6 to 12 times in 45 s, and streams stalled for 6 to 8 s. The script of routing-6 passed, because it
allows 15 s.

## Cause

A batch that starts a file has several syncs. After 3 s its disk counts as hung instead of slow, which ended the expectation of slow commits just when a commit needed it.

## Fix

A first fix kept that expectation for 9 s after its last evidence. One run each then had no release on three slow routers, and two on two. Slow disks also had to be tolerated for 3 s first, because
[a frozen disk](ci-3-frozen-disk-counted-as-slow.md) must still end in an error within 5 s, and a long batch at the very start looked the same.

The storage now counts its syncs within a batch. A disk hangs only if one sync takes 3 s. A completed sync of over 1 s shows that it is not frozen, and gossip carries that, so the expectation begins at once.
One run each on real processes then had no release, on two slow routers and on three, and stalls of 5 and 4 s.

## Test

`test_stream_flows_and_resumes_while_every_write_takes_1_7_seconds` and `test_leader_keeps_its_streams_when_slow_disks_begin_with_a_long_batch`, in `tests/simulation/router/test_slow_router.py`.
The simulated disk of the latter now reports the three syncs of its long batch. Without them, nothing could tell it from a frozen disk.

## Cost

A disk that freezes within a batch of several syncs counts as hung 3 s after its last completed sync, instead of 3 s after the batch began.
