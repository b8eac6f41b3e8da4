# apps-9: after a takeover, streams with tools stalled for seconds or for ever

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With 220 streams of 40 tools, none got another token in 60 s, and over 1,000 handoffs blamed correct workers. With 600 wallets, the median stall was over 5 s.

**Cause.** One request opened every matcher, and compiled each grammar before any verdict. After 15 s the working process was discarded, and the next got the same request.

**Fix.** Reasoning needs no compiled grammar, and a reopened matcher compiles only the tools that its answer names. Openings are bounded, and a process times out only while its status does not change. See [the design](../reopening-matchers.md).

**Failed attempts and rejected options.** Without the reduction to the named tools, streams inside a call still stalled for up to 15 s.

**Test.** `test_matchers_are_reopened_a_few_at_a_time_and_no_worker_is_blamed` in `tests/simulation/streams/test_grammars.py`, and in `tests/unit/grammar`, the tests of the reasoning matcher, of reopened matchers, and `test_process_times_out_only_once_its_status_stops_changing`.

**Cost.** A stream that waits for its opening has its tokens sent again. A grammar is compiled at the end of the reasoning instead of at its start.
