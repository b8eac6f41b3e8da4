# web-5: the page did not explain a key's budget

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** An answer stopped beside a full wallet without a reason, and the next got the API's raw error.

**Cause.** The page could read only the wallet's credits.

**Fix.** `GET /v1/wallet` has a `key` object for a key with limits. The page says whether the budget is used up or held by another answer.

**Test.** `test_limits_of_a_key_are_named_as_the_cause`.

**Cost.** That route also reads the key's row, in the same call of the ledger.
