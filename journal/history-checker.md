# The history checker

## Problem

The promises must be checkable from outside, for 1.4 million streams and 800 million tokens, by a tool that neither
shares the router's mistakes nor raises false alarms. `src/nobleflow/bench/checker/README.md` lists the rules.

## One expected answer

The obvious check compares readers with each other. Most streams have one reader, so it would check almost nothing, and
a router that gave every reader a replaced worker's tokens would pass. The checker instead builds the answer from the
workers' side: each epoch's output, cut at the length of the next epoch's prefix. A read, a prefix and the author of each
token are then one `bytes` comparison each, and per-token work happens only to describe a mismatch.

Epochs come from what workers received, and the admin API's list is only compared with them. It is needed for one case:
an assignment that committed but never reached its worker makes that worker the payee, for 0 credits. The admin API
forgets a stream after the retention period, so without its list the checker accepts a payment of 0 for a stream that
did not end with `stop`.

## Time limits without false alarms

An outside observer does not see when a leader began to search. The 10 s rule therefore uses only events that must precede
the search (the request, a worker's acceptance, the last token) and the end marker, which must follow it. The time at
which a fault dropped the worker is no such event, because the router may have given the worker up earlier. It is valid
for the 15 s rule, which needs the opposite bound.

"Never negative" says little about wallets that are read after the run. The checker also sums, at every moment, the
charges of ended streams and the `max_tokens` of streams that were certainly still open. That catches a missing
reservation even when the answers were short enough to be paid for.

Two wrong assumptions were corrected before they raised a false alarm in a real run. A job's finish time bounds the last token that it
generated, which is not the last that it sent if the reader had left. And a payee of 0 credits needs no earnings record.

## Can it fail?

Every rule has a broken history in the tests, beside 21 legal histories that come close to a rule. One-line defects were
also put into copies of the real router, each run once with `mixed-faults` at scale 0.01 (about 575 streams).

| Defect | Violations |
|---|---|
| A resume starts one token early | `repeated_or_skipped_token` 121 |
| The standby's prefix is reversed | `wrong_prefix` 52 |
| Keepalives every 2 s | `silence` 37 |
| Interruption without a search | `early_interruption` 578 |
| One token too many is charged | `wrong_charge` 532, `wrong_wallet_balance` 94 |
| The last worker is paid for the whole answer | `wrong_payment` 55, `wrong_claim_result` 54, `wrong_earnings` 37 |
| Tokens are journaled without a reader | **none** |

The last was missed because that workload's answers end within the 10 s that the rule allows for detecting a half-open
client. On 40 s of `evening-peak` (1,601 streams) the same defect gave one `charge_without_reader`. This is the weakest
rule: it needs long answers and many abandoned streams. Recording whether a disconnect was a reset would allow a much
shorter limit for half of them.

The unmodified router gave no violation on `mixed-faults` (twice), 120 s of `laptop-wake` (4,747 streams), `router-crash`
at scale 0.004 (8,428 streams), and a variant of `mixed-faults` that drops the whole fleet (40 interruptions).

## Acceptance without capacity

A stream that was accepted and then interrupted before its first worker broke no rule, because the 10 s had passed and no
slot was free. "Some worker had a fault" would excuse every such stream, since most workloads lose workers all the time.
So each worker fault excuses only as many streams as that worker has slots. On the build before admission held slots,
`ledger-outage` (scale 0.01, 6 routers) interrupted 69 of 4,562 streams, and the rule reported all 69.

## Tokens that are held back

A router can keep each stream's newest token, and release it in the middle of a gap. We built that as a proxy in front of
each router, with a release after 0.4 s (`tests/integration/test_held_back_tokens.py`). Its report looked fine: a p99
added latency of 46 ms, and a longest storm stall of 0.72 s although no silent worker was fenced before 0.85 s.

| Option | Why not |
|---|---|
| A limit on the largest added latency | One slow sync would fail an honest run, and at full size only about one stream in 1,000 is timed. |
| Add a late token's delay back to the stall | It needs the time of every token, and it hides the cheating instead of reporting it. |
| Count late tokens before gaps (chosen) | |

Every stream records when its longest stall began and ended. Neither time may fall between the last frame of a lost
worker and the first token that the next can have. Timed streams add their other gaps, and show when the whole cluster
was slow: a late token with four more waiting behind it was not kept for a gap.

| Run | Late of handoffs | Late of sampled gaps |
|---|---|---|
| The holding proxy, scale 0.003 | 9 of 11 | 3 of 3 |
| `short-storm`, scale 0.015 | 0 of 81 | 0 of 2,587 |
| `bad-network`, scale 0.015, first version of the rule | **3 of 79** | 0 of 2,801 |

That false alarm was a single frame. A hung worker sent the last tokens of its three streams with its heartbeat, 0.1 s
later, and the frame drew a long jitter. The rule now allows for both, and requires three different workers.

The proxy's test later failed once on a busy machine. Only 4 handoffs could be judged. All 4 had a late token, but two fell
in seconds with a backlog, which left two workers. Its workers now decode 10 tokens/s, so that more streams are open at a
drop and a backlog needs a longer delay. Six runs then had late tokens of 12 to 16 workers, and three without the hold had none.

## Speed

Records are partitioned by receipt, so 32 partitions are checked independently, and only reservations and payments are
merged. A synthetic history of full size (4.0 GB, one epoch per stream) took 30 s on 8 processes, about 100 µs of CPU per
stream, on a fully loaded 32-core AMD EPYC virtual machine. Nothing was optimized further.
