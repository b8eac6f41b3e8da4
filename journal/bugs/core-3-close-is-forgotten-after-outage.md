# core-3: the close of an OpenAI stream was forgotten after 10 s without a quorum

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Both followers were paused for 16 s, and the caller closed. Its 4,000 credits stayed reserved for the resume window.

**Cause.** The reader's router repeated the close for only 10 s.

**Fix.** It repeats it for 5 minutes, as for [recording-8](recording-8-refused-caller-stays-reserved.md).

**Test.** The cases of 20 s of `test_reservation_is_released_after_the_partition` in `tests/simulation/billing/test_refused_callers.py`.

**Cost.** As for recording-8.
