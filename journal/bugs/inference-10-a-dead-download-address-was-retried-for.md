# inference-10: a dead download address was retried for ever

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A worker whose first download failed kept trying that URL after the operator had replaced it.

**Cause.** The worker kept the entry, and connected to no router until the download succeeded.

**Fix.** After a failed download it asks the routers for the entry again.

**Test.** `test_worker_asks_for_the_entry_again_after_a_failed_download`.

**Cost.** Each retry needs a router, and prints its reason again.
