# handoffs-6: a restart of llama-server excluded its worker from a stream without a reader

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** The only worker's server restarted while the reader was away. The returning reader got
`no_replacement`.

**Cause.** The worker reports any loss of its server as harm, and the fix of streams-7 did not treat that report as a
preemption.

**Fix.** Without a reader, a worker's first report of harm is a preemption. It still counts toward the four reports that
end the search, and the same worker's second one within 64 tokens excludes it. A related bug was found while reading
this code: a stream whose slot had been lent never ended after four reports while any slot was in use. Its 10 s now
count.

**Failed attempts and rejected options.** Ignoring such reports would let a reader that reconnects crash servers without
a bound (edge-1).

**Test.** `test_stream_without_a_reader_returns_once_to_a_worker_whose_back_end_crashed` in
`tests/simulation/scheduling/test_correct_workers.py`, and `test_stream_whose_slot_was_lent_gets_an_end_after_four_reports_of_harm`
in `tests/simulation/scheduling/test_harmful_prompts.py`.

**Cost.** A request whose reader leaves before each crash can crash three of its four workers twice.
