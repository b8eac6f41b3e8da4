# saturation-3: after a crash among busy routers, resumes get no response for 10 to 23 s

Status: open

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

One of three routers was killed at half speed and a load density of 0.85. Each resume should get a response within about
4 s, and new requests should be refused instead. In 2 of 2 runs, streams stalled for 10 s at p50 and 22 to 23 s at p99,
with 728 to 1,031 `silence` violations. A resume was reset or timed out up to seven times in a row, while new streams
were accepted. Almost no stream was accepted for 15 s, and refusals lasted for 40 s. Without the crash, the p99 was 0.3
s. At a density of 0.75 it was 19 s.

It also showed with five routers at 0.75 (p99 13 s), and after a pause of 5 s beside one slow and one stuttering router
(12 s). The load generator was late in both. If new requests pause for 8 s, the p99 is still 8.4 s.

The same queue answers no 429 when requests are the load. With answers of four tokens at three times the capacity for 15
s, 27,871 requests made 152,000 retries and got 69 refusals, and the backlog lasted 40 s longer. `LoadShedder` limits
only open streams.

## Cause

The time passes before the request is read, not in the takeover (`benchmarks.time_budget`: 9.0 of 13.1 s in further
attempts). In `connections/table.py` and `read_queue.py`, resumes, their hedges and new requests share one queue of
handshakes with a fraction of the CPU (`BatchBudget`), and `MAX_QUEUED_SECONDS` resets them after 4 s. A long queue
makes each client hedge, which doubles it. Of 1,439 attempts sent 2 to 5 s after the crash, none got a response,
although reading took a quarter of the CPU. By reading, the oldest connections are served just before their clients give
up, and that work counts as a flood, which disables the newest-first order and `BACKLOG_FACTOR`.

A trace showed two further causes. On a contended CPU the queue got only a part of its share, because its batches
compared elapsed time with CPU time. And the routers kept accepting new streams for 2 to 3 s after the crash.

## Partial fix

Both of those are fixed: the queue keeps its share, and for 10 s after a failover, new streams get 429 while a
connection has waited for 0.4 s. That costs more refusals near saturation.
[The design entry](../returning-connections.md) has the runs, and the attempts that failed: longer batches, shorter
batches and session tickets.

That left a p99 of 2 to 16 s. [A trace of the messages](../backlogs.md) then showed that the queue was only one cause: the survivors' long passes made every request be repeated, and a busy successor passed its segment on.
Those are fixed too. At the density at which the p99 was 17 s with 261 late keepalives, it was 4.9 s with none. A backlog of short answers now serves its newest connections first.

## What remains

The target of 4 s is [not met in every run](../backlogs.md#the-runs-at-the-limits). The survivors' CPUs are full, and the resumes wait for their handshakes in turn. A tick that yields to the queue was built in two forms, and both were worse.

At three times the capacity for short answers, most requests are still reset. Refusing all new streams during a backlog was built, and failed: the handshakes and refusals alone need the whole CPU.

## Test

Expected to fail, in `tests/known_issues/test_saturation_issues.py`: `test_saturation_3_backlog_after_a_crash_serves_a_connection_before_its_client_hedges`.
It shows only the queue's order. The stall itself needs real processes at saturation.

The fixed parts have `tests/simulation/router/test_late_event_loops.py`, `tests/simulation/admission/test_resume_priority.py` and `tests/unit/connections/test_work_accounting.py`.

## Cost

While an event loop is over 0.1 s late, a lost message is repeated up to 0.5 s later, and a lease on a silent peer lasts up to 1 s longer. During a backlog, the oldest connections may be reset while newer ones are served.
