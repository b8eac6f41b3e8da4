# recovery-2: no failover while the primary's restarted service replays its log

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After SIGKILL of the primary's service, deposits failed for 19 to 21 s with 8 million wallets, although both standbys had the state in memory.

**Cause.** A storage that took over 2.5 s to open counted as migrating, and a migration counted as progress. Opening had come to include the replay.

**Fix.** A primary whose service has replayed for 1 s hands over if a synchronous standby's service is ready. For a standby's stall detector, the primary's replay is progress only while its own service replays too.
Ignoring the replay altogether was rejected: after a start of all three nodes, the failovers would go to nodes that are no readier.

**Test.** `tests/unit/ledger/test_service_readiness.py`.

**Cost.** A start of all three nodes with a large ledger can have one handover more, to the service that is ready first.
