# ledger-18: after a lost response, `wallet create` told the operator to deposit again

**Found by** an independent tester of the ledger (a model).

**How it showed.** The command created and funded the wallet, and printed "already exists; add credits". `ledger
release` printed a count of 0 in the same way.

**Cause.** Both trusted the count of changed rows, which is 0 when the client has repeated the operation.

**Fix.** Both read the state before they change it. The message names the existing wallet's deposits, and gives no
advice. `segment force-close` still prints the count of its last attempt, on which no step depends.

**Rejected options.** Storing an id for each creation would add a row for the sake of a message.

**Test.** `test_new_wallet_is_not_reported_as_existing_after_a_lost_response`.

**Cost.** One or two more ledger calls for each command.
