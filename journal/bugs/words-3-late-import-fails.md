# words-3: the transport could not be imported after the main thread had ended

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** The import raised `RuntimeError`.

**Cause.** The fix of [permits-4](permits-4-close-report-is-lost-at-exit.md) imported a module that registers an exit
handler.

**Fix.** That import moved to the registration of our own handler, which already tolerates the error.

**Test.** `test_transport_can_be_imported_after_the_main_thread_has_ended`.

**Cost.** None.
