# regressions-2: a second restart of a model's router left its busy workers' slots unusable for two minutes

Status: fixed from cluster version 3 on, for workers of 0.7.0

**Found by** an independent tester of the fixes to drains, permits and retries (a model).

**How it showed.** The model's only router restarted gracefully twice. Requests got 429 beside six free slots, and a
handoff ended as `no_replacement`.

**Cause.** The fix of fleet-3 allowed one move of a guest in two minutes, also after a move that had succeeded.

**Fix.** The target announces the success once the leaders of all jobs have answered there, and every process then
allows the next move.

**Failed attempts and rejected options.** Allowing a move to any router that has restarted would not cover a worker that
left its target for another reason.

**Test.** `test_busy_worker_offers_its_slots_after_each_restart_of_the_router_with_its_model`.
`test_no_process_repeats_the_move_of_a_guest` asserted the delay after a move that succeeded, which is this bug. Its
move now fails, and its assertion is unchanged.

**Cost.** One more announcement for each move. If it is lost, the delay remains.

**Further tests.** An independent reviewer of the tests (a model) added `tests/unit/scheduling/test_guests.py`. Removing
either call of `_reaches_all_leaders` fails one of its two tests.

**What remained.** After a lost announcement, the worker's free slots were unusable for up to two minutes. It was shown only in the simulator, by dropping the message.

**Second fix.** During the delay the worker asks a target every 2.5 s, and moves once the leaders of all its jobs answer there. [Design and measurements](../workers-across-partitions.md).
`test_guest_offers_its_slots_although_the_announcement_of_its_last_move_was_lost` shows it.
