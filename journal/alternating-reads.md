# Alternating reads instead of a longer tick

## The problem
Half of a router's CPU is one `recv` for each worker and one `send` for each stream in every tick, and the budget for the added latency rose to 125 ms.
[A tick of 80 ms](cheaper-routers.md#a-tick-of-80-ms) saved 12 to 13%, but everything else waits for ticks too: a request's handshake and records, its first token, and the
detection of a silent worker. The first token came 16 to 22 ms later, and neither it nor a stall may get worse.

## Options
| Option | For | Against |
|---|---|---|
| A tick of 90 ms | No new code | By calculation the first token is 45 ms later, and a silent worker is found 15 ms later. |
| That, with each awaited frame read and proposed at once | The earliest first token | A request has about eight such frames. At over 0.1 ms each for a pass of the event loop, and a log write for each first token, that spends the gain. |
| That, with a light second tick in between | The fewest entries | Two kinds of tick, and each timer must choose one. The long tick's reads and writes take 30 ms of the budget. |
| **A tick of 50 ms, which reads each decoding worker only every second time** | Nothing but steady tokens waits longer. Each tick has half of the sockets, so its steps are shorter, and the interval can be 100 ms. | 20 ticks a second instead of 16.7 |

## A defect that the shorter tick exposed
The test in which one wallet overloads the ledger requires that over 70% of the other wallets' requests are accepted. It failed with 21 of 30. On six seeds,
release 0.5.0 accepted 39 to 89%, so it had passed by chance: a request was refused after 0.8 s, which is also about how often a saturated ledger frees its window.
A wallet with less than half of the mean number of waiting requests now waits twice as long, and the same seeds accept 88 to 100%.
