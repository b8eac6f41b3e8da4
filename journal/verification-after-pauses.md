# Checking the readers after a short pause

## Problem

While a leader does not run, its workers' tokens and its clients' closes both wait in the kernel. If it then reads the tokens first,
it charges them to a client that has left ([unread-5](bugs/unread-5-pause-is-billed.md)). The manual promises that billing pauses
within 0.1 s of a reset, but readers were verified again only after a pause of 1 s. A `SIGSTOP` of 0.4 s charged 31 tokens for 10.

The threshold was that high because a verification is expensive. The writer closes, the client must acknowledge a probe, and the
worker sends its tokens again. A loaded process is often 0.1 s late, and each verification of all its streams would make it later.

## The rule

`PauseDetector` measures the time since the last timer, which shows that the event loop has polled its sockets. It also measures the
gap since the core's previous step, and the thread's CPU time within that.

| Time without handling input | Local reader | Reader on another process |
|---|---|---|
| Over 0.1 s, in which the process kept running | Verified only if the kernel has its FIN or reset | Not checked |
| Over 0.1 s without running, in one gap | The same | Verified |
| Over 1 s in one gap | Verified | Verified |

Asking the kernel is one `getsockopt`, and delays no connected reader. It does not find a half-open client, but that is billed for 5 s
without any pause too. Most readers are local, except after a router's failure, which is when a process is busiest. So its own work
never causes their verification.

A stream is not verified twice in 3 s without a token in between. Otherwise pauses that follow each other faster than a round trip would
stop it for good.

**A wrong guess.** The first version measured only the gap between two steps. In a benchmark whose event loop was late 42 times, by up
to 0.61 s, it detected nothing: a starved iteration consists of many short steps. So the time since the last timer counts too.

## Measurements

`nobleflow bench` ran for 45 s with the evening peak's requests, answers of at most 700 tokens, and three routers on one core. The
machine was busy with other work, so many runs were invalid (\*) because the load generator lagged. "All" is the simple alternative,
which verifies every reader after any gap of 0.1 s. Each cell lists its runs, and stalls are in seconds.

A saturated core (scale 0.032), with one router killed:

| Variant | Streams verified | Tokens/s | p99 stall of unaffected streams | Violations |
|---|---|---|---|---|
| Before | 0, 0, 0 | 56,158\*, 59,734\*, 59,736 | 0.71, 0.59, 0.44 | None |
| All | 11,287, 9,305, 0 | 27,462\*, 20,874\*, 59,155 | 18.6, 0.77, 0.41 | In the first two runs |
| **The rule** | 0, 1, 0 | 60,028\*, 59,104\*, 59,207 | 0.57, 0.39, 0.36 | None |

"All" collapsed in two of three runs, and in a fourth at scale 0.035: it rejected over 60% of the requests, and each verification caused
the next. With a busy loop on the same core (scale 0.03), the rule and the old code ran side by side twice:

| Variant | Late iterations | Streams verified | Tokens/s | p99 stall of unaffected streams | CPU, µs/token |
|---|---|---|---|---|---|
| Before | 4, 85\* | 0, 0 | 55,023, 52,536 | 0.36, 0.68 | 13.3, 16.5 |
| **The rule** | 4, 80\* | 0, 6 | 55,097, 51,848 | 0.38, 0.69 | 13.7, 16.6 |

Fourteen `SIGSTOP`s of 0.3 s (scale 0.022):

| Variant | Streams verified | p50 stall at the seventh | p99 added latency | CPU, µs/token |
|---|---|---|---|---|
| Before | 0, 0, 0, 0, 0 | 0.37, 0.37, 0.40, 0.40, 0.37 | 0.36, 0.32, 0.37, 0.33, 0.34 | 17.1, 15.5, 18.2, 16.1, 16.5 |
| All | 4,263, 4,286 | 0.52, 0.60 | 0.43, 0.48 | 16.0, 17.7 |
| **The rule** | 59, 51, 48, 50, 53 | 0.49\*, 0.45\*, 0.38\*, 0.44, 0.43 | 0.41, 0.38, 0.38, 0.34, 0.36 | 19.0, 18.9, 18.4, 16.3, 16.6 |

Only the last three runs of the old code and of the rule ran side by side. In those, the rule used about 1% more CPU, and in the two valid
pairs the median stall at that pause was 0.04 and 0.06 s longer.

## The charges on starved machines

Four reports (open-3, open-4, open-6 and open-15) say only that on starved machines a few callers paid up to 79 credits after leaving, or
without reading a receipt. To imitate that, a real leader was stopped again and again for 0.12 to 0.33 s, while clients left at random times.

| Clients that paid for over 4 tokens that they did not get | Local | On another router |
|---|---|---|
| Before | 17 of 36 | 2 of 36 |
| The rule | 3 of 36, and 2 of 60 | 2 of 36, and 1 of 60 |

In the run of 120 clients, the 56 that left during a pause paid for at most one such token. The three that paid more had left within 8 ms after
a pause, so they were still connected when their backlog was accepted.

So the charges after leaving were probably of this kind, but not all of them are closed. With pauses of up to 0.55 s, another router took over, and 12
of 36 local clients still paid for up to 18 tokens (before: 18 of 36). Their reader was then on a silent router, which a leader trusts for 2.5 s.
That is a documented limit. A charge without a receipt is now [refunded](callers-without-a-receipt.md) if the client reports it. The late
keepalives of those reports are a lack of CPU.

## A client on its own core

An independent test later saw two non-streaming callers pay in full after leaving, and a streaming one pay for 163 unread tokens. Its client lagged by seconds, so that proved nothing.

Three routers therefore ran at 60% of the peak's density, and only one of them was disturbed, in five phases: stops of 0.12 to 0.33 s, stops of 30 to 90 ms with 10 to 30 ms between them, five busy loops on its core,
stops of 0.4 to 0.9 s, and one of 3 s. A client on its own core, never over 17 ms late, sent 70 keyless chat completions a second. It left each at a random time, directly after it had emptied the socket, with a FIN or a reset.
The non-streaming answers took about 2 s, so that many callers left near their end.

| Code | Non-streaming callers that left | Of those, paid | Refunded | Got the answer, and did not pay | Streaming callers | Paid for over 12 unread tokens | At most |
|---|---|---|---|---|---|---|---|
| Before | 1,931 | 45 | 0 | 0 of 441 | 1,224 | 58 | 47 |
| Refund if the caller is gone at END | 2,103 | 7 | 40 | 0 of 328 | 1,187 | 59 | 47 |
| **Refund if it is gone at the response** | 1,956 | 2 | 44 | 0 of 383 | 1,202 | 53 | 138 |

Each row is one run. There were three causes:

- A non-streaming caller left between its proof and its response, which also happened without a fault. That is now [refunded](bugs/credits-3-caller-leaves-while-its-end-commits.md). The last two had left under 50 ms after the probe, on an unstopped router.
- A streaming caller left while its own router was stopped and another led its stream. That explains all 94 who paid for over 12 tokens after leaving during a stop of over 0.1 s. The leader trusts a silent router for 2.5 s, which is a documented limit.
- The other streaming callers left between two stops, or in one of under 0.1 s, probably while a [backlog](bugs/credits-4-backlog-is-charged-at-once.md) was being committed or delivered.

The busy loops alone made no streaming caller pay for over 6 unread tokens in the first run. No caller that left during a long stop of its own leader paid for over 12.
