# reads-4: the known issue members-3 understated the effect of two old disks

**Found by** an independent tester of the fixes to reads and close reports (a model).

**How it showed.** Both routers that had stored a deletion returned on old disks. All three served the response, although the ledger
ran. The README said that this needs an outage.

**Cause.** A copy stops being stale once every holder has answered, even if all of them were stale, and then does not ask the ledger.

**Fix.** Only the README changed, because two old disks are outside the guarantees' assumptions. Fetching the ledger's list after every
restart of all holders would cover it, and was not built.

**Test.** None. With one old disk the tester's script passes.

**Cost.** None.
