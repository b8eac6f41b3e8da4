# slowness-1: one lossy router of three makes the others send readers away

Status: fixed

Found by an independent test of the design for [slow routers](../slow-routers.md) (run by a model). No release has the bug.

## How it showed

One of three routers lost 20% of the packets on its peer links. Of 175 requests, 30 to 88 reads failed with `unavailable`, most of them on a healthy router. Release 0.6.0 had 9 or 10.
With another router dead and 15% loss it was 28 to 150, against 0 to 27. No token was wrong, and no stream was interrupted.

## Cause

Late frames from one router had stopped raising the common factor of all timeouts. Several waits for a segment's members still used only that factor.

## Fix

A reader's search uses its members' factors, and a query the largest. Among three routers, one late router raises the common factor again, because it is a member of every segment
and cannot be avoided. Both forms of the tester's script then passed, once each.

## Test

`test_one_late_router_raises_all_timeouts_if_it_is_a_member_of_every_segment`, in `tests/unit/cluster/test_congestion.py`.
