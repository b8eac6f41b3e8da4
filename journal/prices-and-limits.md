# Prices, limits of keys, and usage

## The problem
An operator who tried to launch 0.4.0 could charge only one credit per token, all of it the volunteer's. A prompt of 2,932 tokens occupied two workers for over a minute each, for one credit. Keys had no limits,
`user` was ignored, and one request without `max_tokens` reserved a whole small wallet. None of the fixes may cost a stream that does not use them a round trip, or more than 2% of the router's CPU.

In the tables below, only the options with a measurement or marked as chosen were built.

## Prices
The router resolves the model's entry to three integers, and sends them with the reservation. **The settlement still carries token counts, and the ledger applies the price that it stored.** So no leader, whatever its
configuration, can settle at another price, and a repeated settlement is compared by its counts. The journal has the price too, for `usage` and for workers' claims. A stream at the default price stores none.
Routers refuse a priced model below cluster version 2, at which release 0.5.0 cannot run.

| The prompt's count | Verdict |
|---|---|
| The first worker's | It is paid by that count. |
| The lower of the worker's and a bound from the bytes | The worker can still inflate up to the bound, and the reservation must cover it. |
| Two workers' agreement | Most streams have one worker. |
| A tokenizer and the chat template in the router | It costs CPU for every priced request, and a dependency. |
| **The router's estimate, bytes / 4 plus 4 for each message** | Chosen. The client can compute it, and it is known before the reservation. Dense text is underpriced by up to four times. |

Three rules had the default price built in. The refund budget's allowance of 4,096 credits would have covered 41 tokens at a price of 100, so it is now in tokens. The self-dealing report compared pay with charges,
so a share of 20% hid a ratio of 12. The web page compared a balance with `max_tokens`, and would have said that the credits were free now.

The tables have no columns for any of this. A migration of every hourly table for a format that is about to be removed was not worth it, so a ledger without the log refuses prices and limits.

## Limits
| Where the rates are counted | Verdict |
|---|---|
| In each process, with a share of the limit | A key's requests mostly go to one router, so its share would be wrong by the number of processes. |
| In each process, with gossip | The bound grows with the delay and the cluster, and the gossip with the active keys. |
| **In the reservation** | Chosen. Every request makes that round trip already, and the count is exact. |

A refusal in the ledger costs a slot, a journal record and a row. So after one, the existing read of the wallet also returns the key, and the same function predicts the next ones. In the simulator, 600 requests against a limit of 30 a minute wrote fewer than 100 rows.

With moderation, that prediction also precedes the call, or an empty wallet could make the operator pay for any number of them.

A flag in the wallet says whether any of its keys has a limit, so other reservations look nothing up. Registering each key at its first use was rejected for that reason: with 10 million wallets, most reservations would load a page for it.

**Wrong first design: debit `max_tokens` from the token bucket, and return the unused part.** The bucket refills while the streams are open, so a client could bank any amount in paused streams and have it all returned at once.
Now open streams hold tokens beside the bucket, as they hold credits beside the balance, and only a settlement fills it.

## Requests without `max_tokens`
| Option | Verdict |
|---|---|
| Reserve a part, and end the answer there | It cuts answers that the wallet could pay for. |
| Let the second request shrink the first reservation | The ledger would have to ask the first stream's leader. |
| Reserve nothing, and allow a negative balance | It breaks a promise. |
| **Reserve a quarter, and extend it ahead of the answer** | Chosen. Only wallets with less than four default answers are affected. |

No token beyond the reservation is journaled. The kernel needed no new field for that: it already stops at the end of the context.
The price is that such a stream can wait for the ledger, which no other running stream does.

The simulator found two mistakes.

- The first version let an answer wait up to 2.75 s at the end of its reservation, for the credits of a request that had just been closed. Seed 12 of `faults` showed a stall of 1.2 s after the first token, without any fault. That wait is now before the acceptance again, and a refused extension ends the answer.
- The kernel cut a run at the limit before it checked it, so the start of an invalid run was charged (2 of 500 seeds of `prices`). The end of the context had the same flaw. It now checks the whole run first.

An independent test (run by a model) found two more.

- Extensions had no journal record, because a new leader can start from the committed tokens and ask again. That is safe, but after a router's crash during an outage of the ledger, every extended stream stalled at once, below its reservation. `EXTEND` now records them.
- An extension also raised the hold on the token rate, in a rich wallet to the whole default, so one answer locked its key. The two holds are now separate, and that on the rate never grows.

Two more of the simulator's seeds were the wait for an unreliable ledger, which the check of latency now accepts for the tokens beyond the first reservation.

## Usage
| Option | Verdict |
|---|---|
| Sums by hour, wallet, key, user and model, updated by each settlement | With many wallets there are almost as many rows as receipts. Each settlement would pay for one more page, and the log would grow. |
| The same sums, made when an hour is deleted | They would outlast the retention, and so grow without bound. |
| **Add up the receipts** | Chosen for reports by wallet, key or user. A settlement does nothing for it, and it cannot disagree with the audit. It reaches back only as far as the retention. |
| Sums by hour and model | `--hours 24` starts within an hour, whose 14 million receipts at the peak would still have to be read. |
| Sums by second and model | Every period would be exact without a receipt, but a batch's settlements were accepted in about 50 different seconds, and would change as many rows. |
| **Sums by minute and model** | Chosen for reports of all wallets. A batch changes a few rows, in the same commit as the receipts and the refunds. |

At first there were no sums, so a report of a day without a wallet would have read 345 million receipts at the peak. The sums are in one page for each partition, and are deleted with it. They do not cover the receipts from before
the switch to the log, so the hours up to that switch are still read. A report by wallet, key or user of *all* wallets has no such shortcut. The sums say how many receipts it would read, so a hopeless one is refused at once, and the default grouping becomes `hour,model`.

On SQLite, with 144,000 receipts of two models in all 1,440 minutes of a day, which makes as many sums as the peak does, three alternating reports by hour and model took 1.02, 1.05 and 1.01 s from the receipts, and 0.028, 0.024 and 0.028 s from the sums.
The totals were equal. Updating the sums took 2.9 µs for each settlement in batches of 100, which was 2.6% of the ledger's 112 µs for a request.

## Results
All runs were on three cores of a shared machine, at load averages of 19 to 50.

`python -m benchmarks.request_cost` counts 25,005 bytecodes for a request before, and 25,225 after, which is 0.9% more. No Python runs for a token. The extra check of a cut run was added to the kernel later, and not timed.

`python -m benchmarks.ledger_batches DIR --batch-sizes 400 --operations 60000`, with the log on SQLite, in three alternating runs. The rates follow the machine's load more than the code.

| Workload | µs of CPU before | After | Operations/s before | After |
|---|---|---|---|---|
| `keys` | 44, 45, 41 | 45, 44, 43 | 14,251, 16,337, 17,954 | 17,238, 18,058, 20,177 |
| `keyless` | 43, 43, 40 | 46, 48, 39 | 17,979, 17,677, 19,663 | 12,793, 14,344, 22,991 |
| `limited`: a price, a `user`, and all limits on every key | | 78, 75, 70 | | 8,701, 8,742, 12,941 |

So a limited key costs about 70% more. The profile is flat: one more row to locate, decode and encode for each operation, and its pages.

`benchmarks.ledger_throughput --log` on PostgreSQL at 6,000 operations/s with 100,000 wallets, changed to run four usage reports in a loop during every second interval of 20 s:

| The report's groups | p99 of the operations without reports, ms | With reports |
|---|---|---|
| Sorted whenever there were 40,000 | 252, 135 | 485, 300 |
| **Kept in order, with packed sums** | 104, 155, 246 | 248, 113, 122 |

Beside that load, a report for a wallet with a few receipts took 0.07 to 0.3 s, and one for a wallet with a fifth of all receipts 0.8 to 12 s. A report of all 140,000 to 650,000 receipts read 11,000 to 65,000 of them a second.
The first version read up to 94,000 in its first interval and 29,000 in its second, so the machine's noise hides any difference between them.
