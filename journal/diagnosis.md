# Why a request was slow, and each model's capacity

## Problem
`receipt show` had a stream's time to the first token and its longest stall, but only from the journal, which forgets a stream after 10 minutes. A complaint
arrives later than that. Nothing showed the prompt's length or the time before the acceptance, and only event streams had an `X-Request-Id`.
The loss of one model's last worker left `status` healthy ([launch-2](bugs/launch-2-lost-model-not-reported.md)).

## Decisions
| Question | Choice | Instead of |
|---|---|---|
| Where is it kept? | In the receipt, as one opaque field of the settlement. It adds no call, row or index. | Logs or traces, which need another service and lose what a crashed router had not written. A longer journal retention, which also keeps the text. |
| How does it survive a crash? | ACCEPT has the four phases before it, and END its time. The rest was in the committed records already, so any leader builds the same bytes. | Timers at the leader, which a takeover loses just when a request is slow. |
| The encoding | A MessagePack array of milliseconds: 14 bytes for a typical stream, and about 12 more for each handoff. | The struct as it is, 18 bytes: msgspec writes the trailing defaults of an array even with `omit_defaults`. |
| Which stalls? | The longest, from 0.25 s on. | One for each handoff, which would need state in the token path. |
| Worker ids | Only the payee's, as before. | Each replaced worker's, which would take more than all the rest. The journal has them for 10 minutes. |
| The request id | The receipt, on every response that names it anyway. | An id for refusals too, which would need a record of each. A 503 must not name its stream, because the rules for a caller without a receipt assume that it has none. |
| When is a model down? | It has had a worker and has none. A file for each model remembers that across restarts. | Any model without workers, which fails `status` in the procedure for adding one. |

The queue's time was first derived from the reader's deadline. A pause of the process extends that deadline, so the pause vanished from the phases. The reader now keeps its start.

After a takeover, the phases span two routers' clocks, and include their offset.

## Cost
A receipt grows by the field and its header: 16 bytes for a typical stream.

The router's cost, with the moderation hook unused, comes from `benchmarks/request_cost.py` on a loaded machine. It leaves out sockets, TLS and the ledger.

| Method | Before | After |
|---|---|---|
| Bytecodes for each request, apart from its tokens | 24,608 | 24,939 |
| Microseconds for the same, run alternately | 2,106, 1,708, 2,244 | 2,410, 2,304, 2,345 |
| The same, with both versions running at once on the same two cores | 3,057, 1,927, 2,139 | 3,019, 2,024, 2,178 |

The alternating runs looked like a loss of 16%, but the old version alone varies by more than that. In the simultaneous runs, which share the machine's noise, the mean difference is 33 µs.
Timers around the added functions gave 18 µs in two runs: 11 for the diagnosis, 4 for the phases and 3 for `screen_request`. A whole stream with its tokens
took 6,500 to 7,000 µs in those runs, so the cost is 0.3 to 0.5%.

## Verification
`tests/simulation/streams/test_diagnosis.py` compares each phase with the client's times, through a wait for a slot, a ledger outage, a lost worker, a lost leader and
a restart of all routers before the settlement. `tests/integration/test_moderation_and_diagnosis.py` reads it with every router down.
