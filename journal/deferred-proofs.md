# Verifying a caller at its first token

## The problem
A reader is charged only after its TCP has [acknowledged a byte](bugs/record-1-caller-without-a-byte.md) that was written after the leader learned of it. The kernel
signals no ACK, so each new stream wrote a probe, [repeated it](delayed-acks.md), and polled `TCP_INFO` from 1 ms on, each time 1.5 times later. An ACK after 40 ms takes eight polls,
and each wakes the event loop. The answer then went to the leader as a `Subscribe`. If `ASSIGN` had committed by then, the stream had paused, and its worker got a second `Assign`.

In `evening-peak` the polls took 159 µs of each request and those messages 94, without the loop's passes and the second write. Yet nothing needs the proof before the first
token, which comes a second later at the median.

## Options
| Option | Verdict |
|---|---|
| Poll less often | Not built. The writes and messages stay, and a later answer pauses more streams. |
| Read `TCP_INFO` once, when `ASSIGN` commits | Not built. That is one tick after the receipt. On loopback the ACK is there by then, so the benchmark would gain. A client 50 ms away would miss it, and pause its stream. |
| Read it at the predicted end of the prefill | Not built. A cache hit ends the prefill early, and the closed writer would drop the first tokens. |
| **Read it when the first run reaches the leader** | Chosen. |

## The design
The receipt is itself written after the leader has learned of the caller, so it serves as the probe. Until its proof is required, the caller counts as verified, and its writer's row has
`awaits_proof`. A kernel lists the writers with that flag that have a run in a batch, and each is asked before the batch passes the fences. If the receipt is unacknowledged, the stream pauses
before that run, and the ordinary verification begins. It also accepts the receipt's ACK.

So the rule is unchanged: no token is accepted for a reader without a proof. Every other event of a reader, a long pause of the leader, and a periodic check after 1 s also require the proof first.
No other billing rule therefore sees a caller that only counts as verified.

Two kinds of stream are verified at once, as before:

- One whose first token is predicted within 0.2 s. Without the second probe, a Linux client's ACK takes 40 ms longer.
- A non-streaming or `background` one, whose receipt is withheld.

## Result
One run of three routers side by side, of which the first had the old code. The values are µs per request, from [the sampler](cpu-per-request.md#fourth-round-the-whole-request-with-tls).

| | Before | After, on two routers |
|---|---|---|
| Probes and polls | 159 | 10, 21 |
| The leader's handling of `Subscribe`, which includes resumes | 94 | 16, 12 |
| The event loop's own time | 595 | 510, 528 |
| The deferred proof | | 30, 33 |
| The writers' kernels, with the new one | 94 | 101, 111 |
| **Sum** | **942** | **667, 705** |

That is about 250 µs, or 1.6% of a router, and one write to the client less.

## Costs
- A client that acknowledges nothing keeps its slot until the first token or the first periodic check, which is at most 4.5 s after the start, and then for 3 s as before.
- If the prediction was too late, as after a cache hit, and the client is distant, the first token can wait up to 40 ms longer for a delayed ACK. This follows from the design, and was not measured.

## A race
A `Subscribe` can be queued, without an answer, when the leader takes the proof directly. The leader then forgets the proof and repeats the challenge, which the reader had ignored as known.
A local reader renews no lease, so its stream would have paused for good. It now answers again. `tests/simulation/billing/test_deferred_proofs.py` has this case, and kills five new mutants.
