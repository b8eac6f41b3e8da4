# handoffs-8: the test of a growing cluster checks a mean instead of one count

**Found by** the independent tester of the fixes to handoffs (a model).

`test_cluster_grows_from_3_routers_to_40_and_back_under_load` required 20 leading routers at one instant. Restored, that form
counts 18.

The count follows the test's own random numbers. Its clients arrive as a Poisson process and choose a router at random, which
then leads their stream. In one run of the same scenario outside pytest, the 20 routers that led a stream were exactly the 20
that had a client. Over four seeds, counts at intervals of 1 s ranged from 19 to 34, within 5 of what a uniform choice gives for
the number of open streams. No fault of the routers was found, so the mean stays. The original form is not kept as a strict
expected failure, because any change of the schedule can make it pass.
