# Tombstones: exact ranges instead of a time per opener

## Problem
A process must remember that a segment has expired: to answer 410, and so that a long-absent member cannot revive the
segment from its old log. Release 0.2.0 kept 1,024 tombstones. It reduced older ones to a horizon, the newest opening time
among them for each opener, and took every unknown segment from before the horizon for expired.

That inference is wrong for a segment that is still open, and for an opener whose clock has moved back.
`tests/simulation/journal/test_tombstones.py` reproduces each consequence with the old defaults:

| Steps | Result in 0.2.0 |
|---|---|
| A segment stays open while 1,100 newer ones expire | Non-members answer 410, and refuse to become members. |
| A replaced member returns, and its two former peers have been replaced too | Both say "older than my horizon". It writes a real tombstone, and when it is added again, **all members delete the live segment.** |
| The opener's clock is corrected, or becomes slow | Its followers refuse every new segment. |
| Every disk is replaced in turn | Only 1,024 tombstones are copied, so older segments are unknown again. |

We had believed that two peers' horizons made a deletion safe. That held until members could be replaced.

## Options
| Option | Verdict |
|---|---|
| Keep the horizon as "possibly expired", and join on evidence that the segment lives | Not built. A paused leader supplies the same evidence, and a wrong clock still blocks new segments. |
| Keep every tombstone | Not built. A process holds 8,640 segments a day, which is 85 MB a year in a file that is rewritten every 10 s. |
| **Number the segments, and keep ranges of numbers** | Chosen. It is exact and uses no clock. |

The 8 random bytes of a segment id are now a counter that starts at a random value in each boot, so receipts keep their
format. A range takes 16 bytes. A statement that a segment has expired is true everywhere, so processes exchange all their
ranges and form the union. That fills the gaps that other members' segments leave, and one range remains for each boot of
each process, plus one for each segment that outlives its successor. With 64 processes and a restart of all every week,
that is 53 KB a year. Nothing is ever forgotten.

A new boot's numbers meet an old range with a probability of about 10^-11 after 10^8 segments.

## What it removed
The horizons, the vote of two peers, the cap on the records of departures, and one message per tombstone and minute to
each peer. An expired receipt now gets 410 even after all the routers that held it have been retired.

Release 0.3.0 dropped the horizons of a format 2 catalog, which [was wrong](bugs/operations-2-horizons-of-format-2.md).
Receipts that had already lost their tombstones get 503.

## The inventory
Release 0.3.0 sent its ranges once a minute to the peers that had sent it a journal message. An idle cluster sends none, so
new disks and routers got no tombstones, and a stale copy could win.

Each process now keeps, for each neighbor's boot, the ranges that it has acknowledged, and sends the difference once a
second. An idle cluster is silent. Sending everything each time was not built, because each tombstone of format 2 is a
range of its own, about 350 KB for 64 processes.

The same messages carry a second set: the segments that have committed an entry and have no tombstone. It is only read by
`status`, which reports a segment in it that no running router holds.
