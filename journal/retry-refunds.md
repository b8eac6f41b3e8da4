# Keyless SDK retries: a new answer, and a refund

## The problem
OpenAI's SDKs retry without an idempotency key. Only `X-Stainless-Retry-Count` changes. Until 0.4.0, a router derived a key from the
body, so that a retry [joined its earlier attempt](openai-compatibility.md#retries). But a body identifies a request, not a call.
Each fix added another guess from arrival times, refusals and verified readers, exchanged between three processes, and each guess was
wrong in a second history with the same messages. Nine bugs stayed open: known-1, open-11, readers-3 and stress-3 gave a call another
call's answer, and charges-3, charges-7, known-3, trace-2 and minority-2 charged twice. In stress-3, one answer went to 23 calls
without any fault.

"Answered, lost, retry" and "answered, a second call reached no router, retry" are the same messages. No choice of a stream is right in
both. A new answer with a refund is safe in both: in the second, it only costs the operator one answer.

## The rule
A keyless attempt always starts its own stream and cancels nothing. Among one key's identical requests, each retry refunds the largest
remaining charge with a lower retry count. A prototype compared the candidates in 227,269 histories of two identical calls:

| Refund (the prototype's numbers) | Histories in which the caller overpays | In which the operator loses |
|---|---|---|
| None | 223,380 | 0 |
| The latest attempt with the previous count | 10,956 | 9,564 |
| **The largest charge with any lower count** | **0** | 11,574 |
| All charges with lower counts | 0 | 18,450 |

The second fails if the middle attempt reaches no router, or if identical answers differ in length. The chosen sum is a function of the
group's rows, and each retry or settlement credits the increase that it causes. So a running, a late or a repeated attempt needs no
special case. A refund for an [undelivered answer](billing-undelivered-answers.md) is subtracted from the charge first. Otherwise that
answer would use up a retry that another call needs.

**Which receipt shows it.** The prototype credited the wallet only. The increase now goes to the latest earlier attempt first, because
that is the lost one whenever identical calls are sequential, and the rest to the others. Moving a refund to a larger charge that settles
later would look tidier, but `refunded` could then fall.

## Getting the retry to the ledger
| Option | Result |
|---|---|
| The request waits for its own ledger operation (the prototype) | Rejected after it was built. A timeout dropped the record of a call's last attempt, and a slow ledger was waited for twice. It also needs a third operation for each accepted retry: by arithmetic, at most 13.5 streams/s in the overload test, which requires 14.4. |
| Records in the reservations' queue, without waiting | Not built. Refused retries would fill the window and starve the reservations. |
| **The reservation carries the record, and every retry is also queued in the background** | The refund precedes the reservation in one transaction. The queue sends one record at a time while the ledger is slow, and the overload test passes unchanged. |

A request that reads its wallet before reserving sends the record first, or the lost answer's charge would give it 402. If only open
reservations block a retry, it gets 429 with `Retry-After: 8`, because the SDKs do not retry a 402 (pauses-2).

## Storage
No table or column was added. A column on `receipts` would lock every hourly table, of which an old ledger has more than PostgreSQL has locks.
A refund is a transfer whose id starts with the receipt, so operators' earlier refunds count in `refunded` as they are. Retries and the used
budget are rows of `fences`. A keyless receipt uses the columns of the idempotency key, and so its index.

**Wrong guess: the receipt's hour.** The prototype grouped by date. With the simulator's new check that an accepted retry refunds its earlier
attempt exactly, seed 7 of `busy` failed: a date was 30 days off. Groups now follow the ledger's running time, as idempotency keys do.

**Bounded groups.** The prototype loaded a whole group for each operation, so a load test with one prompt would have made each settlement read
an hour of receipts. Only the latest 256 settled attempts and 256 retries count now. Beyond that, a retry still refunds one answer, but not
always the largest. Counters of open retries would be exact in the number of answers at any size, but not in their lengths, even for two calls.

| Requests | SQLite | PostgreSQL |
|---|---|---|
| Without the SDK's header | 47 to 49 | 26 to 28 |
| Keyless, without retries | 55 to 61 | 31 to 32 |
| Keyless, a tenth of them retries | 64 to 71 | 38 to 40 |
| All identical, a tenth of them retries | 674 to 845 | 642 to 831 |

These are µs of the service's CPU per operation, without PostgreSQL's own, in three alternating runs of 31 batches of up to 160 operations
on a busy machine, before the tables were mirrored. Listing a group's charges once instead of twice then lowered the last row to 378 to 616
on PostgreSQL. So one key that sends several hundred identical requests a second, with retries, can still occupy the ledger's writer.

## The budget
A retry count and a close report are the client's word. A forged one makes an answer free while its worker is paid, so a user who also
volunteers gains credits.

| Option | Result |
|---|---|
| No limit | Every answer is free. |
| Take back the worker's pay | Self-dealing gains nothing, but any client could cancel an honest volunteer's earnings with a header. |
| Refund only from the operator's share | That share is 0 for an answer without a handoff. |
| A number of refunds per hour | Unbounded over time, and too small for one router crash at a large customer. |
| **4,096 credits plus 2% of the deposits, for the wallet's lifetime** | The gain is bounded by what the wallet has paid in. |

The ledger cannot tell a self-dealer from an honest caller and an honest worker, so it cannot make both whole and that gain zero. The prototype
counted gross deposits, so depositing and withdrawing the same credits raised the budget. A withdrawal now takes its 2% along.

A wallet overpays in total only if its lost answers alone exceed the budget: whatever else used the budget was a free answer.

## What it costs
- A retry does not get the lost answer, so workers write it again, and a non-streaming answer starts again at each SDK timeout.
- A retry beside an identical call makes a delivered answer free, even after a 429. Three tests of concurrent calls now assert that.
  Under overload it adds up: of 150 identical calls in 10 s to three workers, 48 succeeded, and 35 of those were free on SQLite and 36 on PostgreSQL.
  Only the budget bounds that. Letting a refused attempt use up the next retry was not built: if that call gives up while an identical one loses its
  answer, the caller would overpay, and every refusal would need a write.
- A retry within 15 minutes of the end of a group's hour counts in both hours, and can refund one identical answer in each.
- A refused retry that is still queued when its router stops causes no refund.

It deleted the exchange of outcomes between processes, the verification of other calls' readers, and half of `api/openai/retries.py`.

## The digest is a stored format

The call's digest was that of the parsed body, defaults included. Tool calls added and moved fields, so during a rolling upgrade from 0.5.0 a retry on the other release refunded nothing.
The independent check found two calls that paid twice. The upgrade's own test had not, and the schema check does not see a digest.

A digest of the raw body would never change again, but it could start only with a cluster version, and a call across that switch would still pay twice. So `call_digest.py` fixes the order of 0.5.0's fields,
and appends others only if they are set. A test pins both this digest and the idempotency key's hash to values from 0.5.0. It showed one more difference, which stays: the hash now covers ignored tools.
