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

## Verification
`tests/simulation/streams/test_diagnosis.py` compares each phase with the client's times, through a wait for a slot, a ledger outage, a lost worker, a lost leader and
a restart of all routers before the settlement. `tests/integration/test_moderation_and_diagnosis.py` reads it with every router down.
