# inference-6: the order of samplers convicted honest workers

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With penalties after top-k in the entry, two requests at temperature 0 convicted a worker on the reference server.

**Cause.** At temperature 0 the server samples, in the entry's order. The auditor applies penalties first.

**Fix.** The auditor refuses such an entry at its start, and names the change. It also refuses an order without `temperature`, in which the server
would draw at random at temperature 0. A stored request with such an order is not scored.

**Failed attempts and rejected options.** A worker that draws such tokens itself would leave workers of 0.6.0 to be convicted. An auditor that follows
the order needs top-p over the whole vocabulary for each token. Above temperature 0, audited models already apply penalties first.

**Test.** `test_scorer_refuses_what_would_fail_honest_workers`, `test_unscorable_requests_are_refused_and_leave_the_scorer_usable`.

**Cost.** An operator with such an entry must edit `sampling.samplers`.
