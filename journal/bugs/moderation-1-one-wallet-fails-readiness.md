# moderation-1: one wallet's call took two healthy routers out of the load balancer

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** The shared moderation service answered 429 for one wallet, whose SDK then tried all three routers. Two failed `/readyz` for as long
as they were watched.

**Cause.** The probe had the ids of the failed call, so it failed like that call. An unready router gets no other request.

**Fix.** The probe has the ids with which the working router last got a verdict. The router's own last good ids would not do: it may have none, or
they may be the refused wallet's.

**Test.** `test_refusal_of_one_wallet_leaves_all_routers_ready` in `tests/integration/test_moderation_and_diagnosis.py`.

**Cost.** One optional field in a process's status. Until the other router has had a verdict, this one stays unready. So it does
if that verdict was for the wallet that is now refused, until the other router serves another wallet. A tester saw that only in a quiet cluster.
