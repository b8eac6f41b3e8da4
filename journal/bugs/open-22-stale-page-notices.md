# open-22: the web page kept its outage notices after recovery

Found as open-22 by the independent reviewer of the web page (a model).

## How it showed

"No router answers" and "The ledger is down" stayed until the next Send. During a prefill, the page said "waiting for a
worker" although one had the answer.

## Cause

Only Send cleared the notice. The page does not know whether a worker is assigned before the first token.

## Fix

Each successful read of the wallet, which needs a router and the ledger, clears those two notices. The status is now
"waiting for tokens", which is true in both cases.

The same find noted that `volunteer earnings` shows 0 for a mistyped id. That stays: credentials are signed and not
stored, so the ledger cannot tell an unknown volunteer from one that has earned nothing.

## Test

`test_refusals_name_their_cause_and_keep_the_prompt` in `tests/integration/test_web_page.py`.

## Cost

None.
