# Deletions: when a copy may be served

These were the rules of 0.4.0. [Deletion lookups](deletion-lookups.md) replaced them.

## Problem
Two of a segment's three holders store a deletion, and announce it every 2 s. A replacement member served the response until
that announcement ([journal-5](bugs/journal-5-replacement-serves-deleted-response.md)). An empty disk and a returning router
served it for good while the third was down ([durability-5](bugs/durability-5-deletion-lost-with-one-disk.md)).

## Options
| Option | Verdict |
|---|---|
| Make deletions log entries | Not built. A closed segment has no log. |
| Confirm a deletion on all three holders | Not built. No response could be deleted while a router is down. |
| Serve only after hearing from another holder since the start | Not built. The last surviving router could never serve its charged answers. |
| **Stop serving only on evidence that a holder has lost its copy** | Chosen. |

## The rule
A new copy is *unverified*, and is not served. The catalog stores that. It becomes verified with the erasures of one verified
holder, or of all holders, or by `segment force-close`.

A holder may have missed a deletion after a restart, after a stall of 2 s, or if two other holders fell silent within 5 s of
each other. It then asks them, and keeps serving. If one of them started on an empty disk, the copy is *suspended*: it is
not served until another intact holder, or every holder, has answered.

## The ledger decides what the holders cannot
A and B confirm a deletion while C is down. B crashes, A returns from a backup, and C returns. To A and C that is the same as
a run without the deletion, in which they must serve (replicas-2). So no rule among the holders is both safe and available.

A deletion is confirmed only once the ledger has recorded it, because any holder can return from a backup. A copy is *stale*
after a restart or a stall, and whenever holders on two routers are silent, former members included. It stays so until those
have answered, or a member that is not stale. Meanwhile the holder asks the ledger before each read, and erases what the
ledger lists. The record is a row of `fences`, so the schema is unchanged.

If the holders of only one router stay silent, the ledger's list of the segment's deletions stands for their answers. A list
does not count if two routers were silent at any time after its request. A deletion that the list lacks is confirmed only
if a second holder still has it after the ledger's record, so that holder announces it or falls silent.

One silent holder can give a copy to another silent router, and confirm a deletion with it. So a holder also asks the
ledger for as long as one other holder and any other known router are silent. It may not know that router, but it knows the
segment's first members. So while two of those are silent and not retired, a deletion is not confirmed.

A holder that `nobleflow drain` has retired never answers. The catalog lists those, and holders report them in their
answers, so a new disk learns them. If only their answers are missing, the
holder still asks the ledger, but serves without it during an outage. That excludes two retired holders that may have
confirmed a deletion before their retirement, until the copy has fetched the ledger's list.

| Option | Verdict |
|---|---|
| A stale holder serves nothing | Two restarted routers would wait for the third, even a drained one. |
| A deletion waits for all holders | No deletion while one router is down. |
| Send deletions to all routers, like revocations | Clients could grow every router's memory without a bound. |

## What remains
- During an outage of the ledger, a deletion is missed if one holder that stored it has an old disk, and the other has one
  too or was retired ([proof](bugs/members-3-retired-holder-keeps-copies-stale.md)).
- Two holders miss a deletion beyond a partition, if one of them counts as retired there
  ([attempt and proof](bugs/fences-1-deletion-fails-after-a-drain.md)).
- Reads need the ledger while holders on two routers are silent, and after a restart during its outage if one is, or if two are retired.
- A holder that is cut off serves until its gossip times out, about 2 s.
- A holder that is cut off from both others, and hears their heartbeats through a fourth router, does not notice its absence.
