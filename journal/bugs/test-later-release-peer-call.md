# The test of a later release failed if a router asked its mock peer for revocations

**Found by** a developer (a model), from a failure of `test_routers_ignore_what_they_do_not_know_and_answer_the_rest`.

**How it showed.** The mock process raised `AttributeError` for a `PeerCall`, which aborted its links.

**Cause.** It passed every frame but a `CoreBatch` to its membership. Routers poll their peers with such calls every 0.25 s, so the test passed only if it ended first.

**Fix.** The mock ignores them. The assertions are unchanged, and the product did not change. An independent tester (a model)
confirmed both, with two mutants.

**Cost.** None.
