# admin-1: a ledger that started once without its disk finalized the upgrade

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The ledger was upgraded, and the routers still ran 0.5.0. After the ledger had run for 5 s on an empty
directory, all routers had stored version 2, exited, and refused every later start.

**Cause.** A new ledger starts at the newest version, and the link's handshake spreads that to whoever connects.

**Fix.** A router adopts a version only from the ledger whose id it knows. A service does not tell its version to a
release that lacks the version at which the ledger was created. See [the design](../ledger-identity.md).

**Failed attempts and rejected options.** They are in the design, with four other paths that the version could take.

**Test.** `test_new_ledger_refuses_an_earlier_release_without_raising_it`,
`test_new_ledger_is_used_and_raises_the_version_only_after_its_confirmation`,
`test_client_that_met_a_new_ledger_first_does_not_raise_the_real_one` and
`test_router_that_lost_its_disk_with_the_ledger_refuses_it_like_the_others`.

**Cost.** A ledger that replaces a lost one needs `ledger confirm`.
