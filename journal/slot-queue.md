# Waiting for a slot

## Problem
A full fleet answered 429 at once, with `Retry-After: 1`. A request that arrived a moment before a slot became free was refused, and a backlog of
retries returned far faster than slots did. Who was served was a matter of chance.

## The queue
A request that finds no slot waits in its process, by model and wallet. It has no receipt, hold or reservation meanwhile, so closing it needs no cleanup.
An ordinary request costs two tests of an empty dictionary.

| Choice | Reason |
|---|---|
| It waits 1 s | Clients hedge after 1.2 s, and each hedge would be another handshake and another entry. No wait helps a lasting overload. |
| 64 requests, and the longest wallet's newest gives way | A full process frees about as many slots in that second. |
| Local slots go out in each tick; other pools are asked for one request every 0.1 s | That is the rate at which refused requests already asked them. It proved too slow, and now [doubles while the searches succeed](bugs/routing-4-queue-ignores-remote-slots.md). |
| A repeat looks up its key first | It may need no slot, and its stream is cancelled if it returns late. |
| Accept the request, and send keepalives | Not built. Acceptance promises capacity, and reserves credits. |

**The first version was unfair between routers.** It gave every free local slot to the queue at once, and put a wallet's new requests behind its waiting ones.
A pool leaves only one slot for a lighter wallet, so the local wallet took all others when several streams ended together. In
`test_wallets_that_flood_different_routers_at_different_rates_get_similar_shares`, over six seeds:

| | Ratio of the two wallets' streams after 12 s | After 24 s | Open streams of a light wallet beside a flood, of 10 |
|---|---|---|---|
| No wait | 0.80 to 1.22 | 0.89 to 1.12 | 8.47 |
| First version | 1.03 to 1.76 | 0.92 to 1.57 | 8.31 |
| New requests do not queue behind their wallet's | 1.08 to 1.53 | 0.96 to 1.33 | 8.29 |
| **Also, the queue takes no slot while a lighter wallet asks** | 0.86 to 1.31 | 0.83 to 1.21 | 8.50 |

So the order within one wallet is not strict, and the shares of two floods vary a little more than before.

**The queue exposed an older race.** After a link's stall, a leader stops its stream's held job and seeks another slot. The pool learned of that demand only by gossip,
0.2 s after the slot was free, and any request in between took it. A waiting request always did. A pool now keeps a slot for 1.5 s after such a stop.

**No request waits while the ledger is overloaded.** A flood's requests otherwise passed the ledger's window into this queue, and their refusals' lookups came later and outside it.
Other wallets then had 68 to 93% of their requests accepted over four seeds, against 86 to 100% without the queue and 89 to 100% with this rule.

## Retry-After
Each refusal counts as part of a backlog until its `Retry-After` has passed. The next one gets the backlog ahead of it, times the measured time between two slots,
halved so that no slot stays idle. With wallets taking turns, a wallet's request is behind at most as many of each other wallet as of its own. The limit is 15 s.
Our clients wait at least that long, and the OpenAI SDKs already did.

## Measurements
Three real routers with 150 slots, 200 wallets and the Python client, which gives up after 60 s. One run each of 0.5.0 and of this change, which has other changes too. The machine was
busy, and the load's arrivals were late and uneven in the first case.

| Case | 0.5.0 | With the queue |
|---|---|---|
| Ten times the capacity for 25 s: served, of 2,929 | 1,434 | 1,345 |
| Their first token, p50 | 20.5 s | 20.2 s |
| 1.4 times the capacity for 150 s, half from one wallet: the others' 951 calls; first token p50 / p99 | All served; 0.32 / 2.21 s | All served; 0.38 / 1.93 s |
| That wallet's calls served, of 942 | 677 | 701 |

**A lasting overload is no better.** The fleet was full in both, with four to eight free slots, so the number served depends only on how long the load lasted. A retry still competes with new
requests on equal terms. Serving the oldest first would need a signed ticket in the refusal, which was not built. The wait helps a fleet that is full only for moments, and that gain is shown only by the tests.
