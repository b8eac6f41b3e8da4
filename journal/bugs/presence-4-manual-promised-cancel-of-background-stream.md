# presence-4: the manual said that closing any native stream before its receipt cancels it

**Found by** an independent tester of the fixes to readers and retries (a model).

**How it showed.** A `background` stream was closed while a relay withheld its response, and all 600 tokens were
charged.

**Cause.** The sentence came with the fix of open-13, and contradicted the promise that a `background` stream runs to
its end regardless.

**Fix.** The sentence names that exception. The charge itself is open-7, which remains.

**Test.** None, because no behavior changed.

**Cost.** None.
