# Reversals: convictions and pardons that cannot create credits

## The problem

In 0.6.0 the auditor sent an operator's refund and a clawback for each stream of a convicted worker, independently. The design treated the user and the worker as strangers.
A user who also volunteers got 60,000 tokens for nothing ([pricing-12](bugs/pricing-12-conviction-bypasses-refund-budget.md)), or 30,000 credits twice
([pricing-13](bugs/pricing-13-conviction-refunds-released-pay.md)). Neither operation knew its reason, so both also outlived a pardon ([pricing-2](bugs/pricing-2-reversal-outlives-pardon.md)).

## The rule

For each receipt, `refunded + kept pay - charged` is at most what the wallet's refund budget has covered for it. Summed over receipts, that bounds the gain of somebody who owns
every wallet and worker. `ReverseReceipt` and `RestorePay` each compute the operator's share that is left, and take anything beyond it from the budget, in one transaction.
Both name the worker's `change_number`, which every failure and pardon raises. The ledger also decides whether the conviction covers the receipt, so the auditor only searches.

A refund's id says whether it used the budget. So `ledger audit` recomputes each wallet's gain from the transfers and receipts, without the rules.

## What a conviction refunds if another worker was paid

| Option | The honest user | The self-dealer of pricing-12 |
|---|---|---|
| The whole charge, as before | Pays nothing | Gains 59,988, bounded only by the balance |
| Only the liar's own tokens | Pays for the continuation of a false answer | Gains nothing |
| Also claw back the successor's pay | Pays nothing | Gains nothing, but an honest successor works unpaid, and a liar can choose its victims |
| **The rest within the budget** | Pays nothing, unless 4,096 tokens and 2% of the deposits are used up | Gains at most 6,096 |

## What a pardon restores

Restoring the pay while the user keeps the refund creates exactly the refund. That would be a second way to the same gain, with one request to the operator.

- **Charging the user again** restores the state before the conviction. But a pardon is also mercy for a faulty GPU, and then callers would pay for garbage, days after their refund. It also needs negative refunds in receipts, keys and usage sums.
- **Delaying all money until an appeal period has passed** leaves nothing to undo, but every user of a real liar waits for the refund.
- **Restoring within the wallet's budget** was chosen. Random placement gives a worker few streams of one wallet, so an honest worker gets everything back. Pay stays clawed back only if one wallet's reversed streams exceed its budget,
  which is what self-dealing looks like. The wallet loses that much budget, but has had as much for free.

The ledger cannot restore thousands of receipts in the pardon's own transaction, so the command lists the worker's clawbacks and sends one operation for each. A repeat continues.

## Version 2

The operations need cluster version 3. Until then a conviction stands, its pay stays withheld, and its samples wait. Keeping the old requests for that time would have kept both holes, and their code.

## Wrong guesses

- The idle week was a pure function of the running time, which looked safest because it stored nothing. But a payout relies on it, so it must be stored before anything can change its inputs.
- A first version made `status` exit with 4 as soon as an audited model had no log. An operator's script that waits for 0 before it starts the model's workers then hangs without ever seeing a request fail. Like a model that is `new`, it now counts once a worker is connected, and the message is always printed.
- PostgreSQL's `sum` is a decimal, so the audit's budget had a fraction there and none in SQLite. The test that plants a violation runs on both, and showed it.

## Tests and cost

`tests/unit/ledger/test_self_dealing_gain.py` applies 60 seeded histories of streams, retries, reports, verdicts, reversals, pardons, payouts, idle weeks and delayed copies. It checks the bound after each step,
and that some history comes within 10% of it. A reversal is now one operation instead of two. A settlement of an audited stream has one more comparison for each worker; that was not timed.

The search for a convicted worker's receipts still has no index, and the auditor's round waits for it.
