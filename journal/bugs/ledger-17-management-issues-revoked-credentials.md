# ledger-17: a router issued the credential or key that it had just revoked

**Found by** an independent tester of the ledger (a model).

**How it showed.** Right after a reissue or a key's revocation, the management API returned the revoked one with 200.

**Cause.** Both routes read the router's copy of the revocations, which lags behind the ledger.

**Fix.** They ask the ledger, with the new operation `GetRevocations`. Nothing else was tried.

**Test.** `test_router_never_issues_what_it_has_just_revoked`. It can pass without the fix for keys, so
`test_revoked_key_is_not_issued_before_the_router_receives_the_revocation` forces that order.

**Cost.** One more ledger call for each request; not measured. `POST /volunteers` gets 503 during a ledger outage.
