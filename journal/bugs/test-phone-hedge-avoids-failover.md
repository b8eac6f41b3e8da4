# test-phone: the phone's test killed a router that did not serve its answer

**Found by** the full test suite, traced by a developer (a model).

**How it showed.** `test_phone_that_opened_the_page_during_an_outage_fails_over_and_follows_the_answer` once saw no
change of router, although the answer was completed and paid.

**Cause.** By the logs, the page had aborted its request at its own router, so a hedge had probably won before that
router was killed.

**Fix.** The scenario blocks streams of the other routers until the first tokens. Its assertions and timeouts are
unchanged.

**Test.** That test. The failure was not reproduced.

**Cost.** None.
