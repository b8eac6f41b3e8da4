# saturation-1: streams whose clients had left made routers refuse new requests

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With about 6,000 streams without a reader on each process, routers refused up to 89% of the peak's requests beside free slots. On a faster
machine it took 1.25 times that density, and 35% were refused.

**Cause.** A paused stream was never quiet, so each was checked four times a second, all in one pass. The shedder saw the late timers, and limited the readers.

**Fix.** Such a stream is checked only for its next `UNREAD` record and its end, and [each pass is bounded](../bounded-passes.md). The same run then refused nothing.

**A second cause** showed only in a longer run, in which 40% of the peak's clients left. From 340 s on, over half of the requests were refused again. A job that
finishes within its 10 s holds no slot and stays for the whole resume window, and each reported to its leader twice a second. That took about a third of the time. Such a job
now sends no idle report to a local leader. The next run was steady for all its 400 s, with about 500 MB a process and no retry. It rejected 0.3% of the requests, at an even
rate. Some of its wallets are nearly empty, and the reasons were not counted. No run lasted 15 minutes.

**Tests.** `test_stream_without_a_reader_is_checked_only_for_its_records_and_its_end`, `test_finished_job_without_a_reader_sends_no_reports_and_delivers_its_tokens_later` and `test_checks_beyond_the_budget_continue_in_later_passes`, in
`tests/simulation/router/test_bounded_passes.py`.

**What remains.** The stream still costs one record every 5 s. A finished job whose leader is in another process, as after a takeover, still reports and is checked.
