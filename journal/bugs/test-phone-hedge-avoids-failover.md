# test-phone: the phone's test killed a router that did not serve its answer

**Found by** the full test suite, traced by a developer (a model).

**How it showed.** `test_phone_that_opened_the_page_during_an_outage_fails_over_and_follows_the_answer` once saw no
change of router, although the answer was completed and paid.

**Cause.** By the logs, the page had aborted its request at its own router, so a hedge had probably won before that
router was killed.

**Fix.** The scenario blocks streams of the other routers until the first tokens. Its assertions and timeouts are
unchanged.

**Test.** That test.

**Cost.** None.

**Review of the changed test.** An independent reviewer of the tests (a model) found the old test wrong and the new one
as strict. With the request to the page's own router delayed by 2.5 s, the old scenario fails and the new one passes.
Both fail if `/v1/service` omits the routers that are down. The scenario does not need the page's periodic refresh of
that list, and passes without it.
