# Short-lived segments, and receipts that name them

## Problem

Promise 1 makes the routers themselves a quorum for 2.4 million tokens a second, and any router must find any stream
after any crash. The usual answer is a long-lived replicated log with snapshots, compaction, membership changes and a
directory. Each of those is a protocol with its own ways to lose data.

## Options

The figures are from the prototypes that preceded this code.

| Option | Measured | Verdict |
|---|---|---|
| NATS JetStream, three replicas | 131-154 µs per token; 1,400-1,600 tokens/s with a sync on every write; 4-7 s without a leader | Too slow, and by default it acknowledges before it syncs |
| A Python Raft library | Two had no wheel for 3.11; the third never syncs on append | Unusable |
| Long-lived Multi-Raft, or ownership in etcd | Not built | Needs snapshots and membership changes; etcd revoked a renewed lease in 1 of 10 leader pauses |
| NVIDIA Dynamo's way: the prefix in one frontend's memory | 54-76 µs per token | A frontend crash truncates every stream; no resume, no billing |
| A batched quorum log of our own | 1-3 µs per token for each follower | Chosen |

A stream lives for seconds, so a replica group never has to outlive its members. A process opens a Raft log with three
fixed members, fills it for 30 s, and opens the next. A dead member is not replaced; the next segment simply leaves it out.

## What we changed while building it

**The id is the directory.** A segment id is 4 bytes of time, 8 random bytes and three 5-byte process ids. The first
plan was a 63-bit integer, which is quicker to hash. With about two new segments a second and 31 random bits, a
collision has a chance of about 3% a year, and a collision mixes two logs. Messages name a segment once per tick, so
27 bytes cost nothing measurable.

**Receipts carry an unkeyed wallet tag.** A router that gets an unknown receipt cannot tell a typing mistake from a
member that lost its disk, so it would have to answer 503 for ever. A keyed MAC would solve that but would break open
streams when secrets rotate. Five bytes of an unkeyed hash over the receipt and its wallet id give a quick 404 for typos
and for other wallets' receipts. A deliberate forgery gets past the tag and then meets the leader's real check.

**An archive instead of "prompts stored apart".** The starting design kept the log for the retention period and stored
prompts separately so that they could be deleted earlier. But one finished stream is scattered over a log of about
450,000 runs, so a resume would scan tens of megabytes. Now each member writes one archive item per stream when it
applies `SETTLED`. Closing drops the whole log, prompts included. The price is one more way to catch up: a member that
missed the close fetches the archive.

**Followers are chosen on a ring, not by hash.** Rendezvous hashing gives each process a Poisson-distributed number of
leaders to follow, with a mean of two, so one in twenty would follow five or more. With routers on a ring and process
`i` starting `2i` steps along it, every process follows exactly two, and a dead router's four processes fail over to
eight different routers (`tests/unit/streams/test_followers.py`).

**Tokens are JSON lines in one bytearray.** A follower appends a run with one concatenation and creates no object per
token. Each line starts with its offset, so a resume bisects the bytes and needs no index.

## What it costs

One abandoned stream keeps its whole segment open for the 5-minute resume window. With 0.5% of clients abandoning,
that is nearly every segment, so a process holds about 33 open segments and 5.5 minutes of log, not 3 and one minute.
We saw this on paper and accepted it. It is the main term in disk use and in the time that an empty disk needs to catch
up. Moving a lingering stream into a newer segment would fix it, but would break "the receipt names the segment".
