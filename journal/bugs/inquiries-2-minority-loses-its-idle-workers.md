# inquiries-2: behind HAProxy, a minority's idle workers left and could not return

Status: fixed

**Found by** an independent test of [the inquiries](../workers-across-partitions.md) (run by a model).

**How it showed.** A stream on a side without the ledger lost three workers in turn, and ended as `no_replacement` beside 12 idle ones. With 0.6.0 it continued.

**Cause.** Each process kept one idle worker, and counted on inquiries for more. HAProxy passes none to a router that fails `/readyz`.

**Fix.** Each process keeps three idle workers for each used slot of its side. A busy side therefore keeps all, as in 0.6.0, and releases them as its streams end.

**Rejected.** Routing workers by `/healthz` would also send every reconnecting worker to that side. It was not built.

**Test.** `test_idle_workers_go_to_the_ledger_except_three_for_each_open_stream`. The first case passes on real processes.

**Cost.** The side with the ledger gets those workers later. A stream that loses more workers than its side has kept is still interrupted behind a load balancer.
