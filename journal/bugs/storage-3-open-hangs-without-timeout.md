# storage-3: a service hung if its new database connection went silent

**Found by** an independent tester of the storage (a model).

**How it showed.** A proxy stopped forwarding one connection during the last queries of `open`. Requests got 503 for the
90 s observed.

**Cause.** `_select_plan_mode` ran in the migration's block, which has no timeout.

**Fix.** It has its own timeout. Nothing else was tried.

**Test.** `test_open_times_out_whichever_message_is_lost`.

**Cost.** None. A migration still has no timeout, because it may take long.
