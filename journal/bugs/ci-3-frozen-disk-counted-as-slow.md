# ci-3: a frozen disk lengthened the wait for a commit

Status: fixed, before any release

Found by a developer (a model), in one run of the scenario `progress.only_one_member_can_write`.

**How it showed.** With one follower dead and the other's disk frozen, a reader must get `unavailable` within 5 s. It took 4.67 to over 5 s
in five runs, and 4.44 to 4.57 s in four runs from before [the longer timeout for tolerated slow disks](../slow-routers.md).

**Cause.** A frozen disk is slow after 0.5 s, and hangs only after 3 s. Until gossip reported the hang, the leader expected slow commits.

**Fix.** Slow commits are expected only once a slow disk has been tolerated for 3 s. Three runs then took 4.53 to 4.56 s.

**Test.** That scenario, unchanged.

**Cost.** The usual timeouts apply to the first 3 s of a cluster's slow disks.
