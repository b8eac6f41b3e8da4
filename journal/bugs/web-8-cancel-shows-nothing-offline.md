# web-8: Cancel showed no reaction while the page was offline

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The summary kept saying that the page was retrying.

**Cause.** That status took precedence over `cancelling`.

**Fix.** The page says that it is cancelling, and that the tab must stay open. An answer that ends before the cancellation arrives still
ends as `stop`.

**Test.** `test_cancellation_is_shown_while_no_router_answers`.

**Cost.** None.
