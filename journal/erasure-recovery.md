# Deletions: when a copy may be served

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

## What remains
- A holder that reaches no other still serves what was deleted in its absence. So do new holders that copy from it, if both
  holders of the deletion are down.
- A disk that is restored from an old image looks verified. With the second holder down, it undoes the deletion until that returns.
- An emptied disk that restarts again before it hears of the segment no longer reports the loss.
- A holder that is cut off from both others, and hears their heartbeats through a fourth router, does not notice its absence.
