# pricing-1: two concurrent `key limit` commands succeeded, and one erased the other's budget

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** One command set a budget of 10 and the other a rate. Both exited with 0, and the key spent 300 credits.

**Cause.** The command read the four limits, merged its options, and wrote all four. The ledger's fence noticed the other
write, but the client then repeated the same stale values.

**Fix.** `SetKeyLimits.kept_names` names the limits that the command was not given, and the ledger keeps its own values of
those. No other command writes back to the ledger what it has read: `pardon` and `payouts` send a condition or an amount.
`secrets rotate` and `secrets management-token` did so with their file, around a question and calls to the cluster. They
now compare the file under a lock before they replace it, and fail if it has changed.

**Failed attempts and rejected options.** A new operation would need version 3, so `key limit` would fail during the upgrade.
Sending only the changed values would let a service of 0.6.0, which ignores the new field, erase the others every time.

**Test.** `tests/unit/test_concurrent_commands.py`.

**Cost.** None.
