# The delivery of close reports

**Problem.** A caller that gives up without a receipt is refunded only if its report reaches a router. It most often gives up during an outage,
which is when the report fails. Four clients had four rules, and an independent test paid for 175 to 204 unseen tokens through two of them
([callers-1](bugs/callers-1-native-report-is-lost-in-an-outage.md)). [sdks-3](bugs/sdks-3-close-discards-reports.md) and
[interruptions-2](bugs/interruptions-2-exit-precedes-report.md) had been documented as limits.

**Rule.** A report is repeated for 5 minutes, whatever happens to its stream, client or event loop, and once more at the program's exit.
It is in `client/background_reports.py`, and in `sendCloseReport` in JavaScript.

| Option | Result |
|---|---|
| Repeat until the retry timeout, as the transports did | Rejected. That timeout bounds how long a caller waits, and nobody waits for a report. The web page sets it to 2 s. |
| Let a client's close wait for its reports | Rejected. An outage would block the close for minutes. |
| A task in the caller's event loop | It ends with `asyncio.run`, and does not run while the loop is stopped. The transport keeps it for the first round, which reuses an open connection. |
| A shared thread, with new connections for each round | Chosen. All three variants of callers-1 were refunded in full, 203 to 207 credits, in one run each. |
| Store reports on disk for the next run | Rejected. A library has no directory of its own, and the file would hold API keys. |

Only the chosen option was built. The backoff grows by 1 s a round, so a report makes about 25 rounds at most. A constant one would have the reports of a long
outage flood the routers as they return.

At most 16 repeats of a process run at once, and in JavaScript all share one backoff. [The first version](bugs/reports-6-repeats-exhaust-the-caller.md) had neither.

**A JavaScript stream has no `close`.** After a failed read it may be read again, so it is reported only at an abort, at its garbage collection, at the
program's end, or [after 30 s](bugs/callers-6-dropped-stream-is-not-reported.md). The first attempt at the second never fired: the report kept its attempts, and the stack of an aborted attempt's reason refers to the stream.
It now keeps only their outcomes. A stream with the application's own key and `attemptIndex` is reported only at an abort during a read, because
the web page continues such a request in a new stream.

**What remains.** A program that ends during the outage loses its report. So does one that is killed. The reports of an outage share the exit's 1 s, so with 0.15 s for a connection only about 100 are sent. At a Python program's exit, only the open streams
that the main thread read last are reported, since another thread may still be reading its own. That happens [after the other threads have ended](bugs/reports-7-exit-cancels-another-threads-stream.md).
