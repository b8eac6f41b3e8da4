# apps-5: a killed grammar process failed a valid request with 400

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** SIGKILL of a busy compiler gave "a schema is too complex", and of an isolated verifier `invalid_prompt`.

**Cause.** Any exit during a request counted as an exceeded limit.

**Fix.** A compilation is repeated once in a new process. A stream ends only at its second failure in an isolated process.

**Failed attempts and rejected options.** Reporting the signal would not separate the causes: an allocation fails with SIGABRT whichever stream holds the memory.

**Test.** `test_schema_is_compiled_again_if_its_process_is_killed` in `tests/unit/grammar/test_processes.py`, and `test_grammar_that_crashes_its_process_is_isolated_and_then_ends_only_its_own_stream` in `tests/simulation/streams/test_grammars.py`.

**Cost.** A schema that is really too complex uses its CPU limit twice.
