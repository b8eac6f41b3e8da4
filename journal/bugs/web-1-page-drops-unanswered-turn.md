# web-1, web-2, web-4: the web page dropped a turn, or its cancel, in an outage before the receipt

Status: fixed

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** The link was cut for 30 s after a router had the request. The turn vanished, 2,000 credits stayed held, and 11
were charged 5 minutes later. A Cancel during the outage was lost. After a short outage, the notice blamed the routers' storage.

**Rule.** The page repeats a request until a router answers, and withdraws each one that it gives up until a router confirms that.
See [the decision](../web-page-withdrawals.md).

**Test.** `test_turn_continues_after_an_outage_before_its_receipt` and `test_cancel_during_an_outage_before_the_receipt_costs_nothing`.

The same tester's smaller finds are covered by `test_notices_end_with_their_cause`,
`test_controls_keep_the_focus_and_are_large_enough_to_touch` and `test_operator_view_warns_of_a_lost_ledger_and_lost_routers`.
