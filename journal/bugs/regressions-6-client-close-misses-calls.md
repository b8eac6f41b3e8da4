# regressions-6: `client.close()` still left credits reserved in two cases

**Found by** an independent tester of recent fixes (a model). A gap in the fix of
[words-1](words-1-closed-client-keeps-reservation.md).

**How it showed.** 1,000 credits were reserved 20 s after the close, if a call had no response yet or its router had
just gone silent.

**Cause.** The transport tracked a call only after its response. The close waited 1 s, while the report waited 3 s for
the first router. JavaScript's report at exit had the second mistake too.

**Fix.** A call and its report's task are registered before the first attempt, so the client's close and the shutdown of
`asyncio.run` find both. The fix of witnesses-2 covers the silent router: an unanswered report also goes to the next one.

**Rejected options.** A longer wait in the close would grow with the number of silent routers.

**Test.** `test_closing_the_sdk_ends_and_reports_a_call_without_a_response`,
`test_call_that_the_shutdown_of_its_event_loop_cancels_is_reported` and
`test_timeout_is_reported_to_another_router_before_the_program_ends`.

**Cost.** One task for each Python call.
