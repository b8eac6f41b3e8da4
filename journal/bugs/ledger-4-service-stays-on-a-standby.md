# ledger-4: after a switchover, both services stayed on the old primary for ever

**Found by** an independent tester of the ledger (a model).

**How it showed.** The DSN's name led to the old primary, now a standby, for 2 s. Commands still failed 40 s later.

**Cause.** A service kept its connection to a standby, to poll for a promotion.

**Fix.** It connects again every 2 s.

**Rejected options.** A new connection for every poll would authenticate 20 times a second during a failover.

**Test.** `test_service_leaves_a_standby_when_its_dsn_leads_to_a_primary`.

**Cost.** One connection every 2 s on each standby.
