# stalls-1: a paused router blamed its stall on the hypervisor

**Found by** a failure of `test_wait_for_a_paused_router_is_reported_in_full`, which a developer traced (a model).

**How it showed.** A pause of 6.2 s on a busy host was logged as 3.8 s of `hypervisor` and 2.4 s of `stop_signal`.

**Cause.** The time stolen from any CPU of the process's affinity was counted first, although a stopped process waits
for none.

**Fix.** A stall with a stop signal has no stolen time.

**Test.** `test_stop_is_not_attributed_to_the_stolen_time_of_other_processes`.

**Cost.** None.
