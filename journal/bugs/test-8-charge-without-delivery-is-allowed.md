# test-8: a test allowed a charge for an answer that never arrived

**Found by** a review of the project's tests (a model).

**How it showed.** Commit eac2628 changed the assertion "charged exactly if it arrives" in
`test_undelivered_answers.py`.

**Cause.** The response now follows the commit of END, so a router can die between the two.

**Fix.** The old assertion cannot be restored. [open-7](open-7-half-open-caller-is-charged.md) has the argument, the
part that was fixed, and the expected failure for the rest.

**Test.** Those of open-7.

**Cost.** None.
