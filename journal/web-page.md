# The web page's state

## Problem
The page kept a conversation only in its objects, and treated every failure of the client as the end. A reload lost an
answer that stayed reserved and was charged. Cancel appeared under the pointer that had just clicked Send, and aborted a
request that the router had accepted. A cancellation waited 6 s for a paused router while the answer resumed elsewhere:
319 tokens were charged for 34.

## Decisions
| Question | Choice | Instead of |
|---|---|---|
| What is a turn? | Plain JSON with its idempotency key, saved before the request is sent. One loop continues it from any state, so a reload is the normal path. | Saving only receipts: a reload before the acceptance would lose the stream, and old turns expire after 10 minutes. |
| Where? | `sessionStorage`, per API key, like the credentials. | `localStorage`, which leaves prompts on a shared computer and lets two tabs write one conversation. |
| Cancel | Detach first, since nothing is charged without a reader; then cancel, hedged after 0.25 s; then read what was charged. Before the acceptance, wait for the receipt. | Aborting the request, which cannot tell whether it was accepted. |
| Why was it refused? | After 2 s of retries, ask `/v1/service`. `overloaded` covers both busy and absent workers, and `unavailable` both the ledger and the quorum. | Matching the text of error messages. |
| Which other routers? | The page's own router lists them, also those that are down, and the page asks again every 5 s. | A list in the link of `nobleflow dev`, which production never has. Only live routers left a page that opened during an outage with none. |
| The balance | Read every 5 s while the tab is visible, with the held credits apart. | Only the available credits, which told a user whose other tab was answering to deposit. |
| Following the answer | Until the user scrolls up. | While the end is within 60 pixels, which a growing input field ends on a phone. |
| Rendering | Build the new nodes, and patch the old ones to match, so text nodes and the selection survive. | Replacing the answer for each token. |

## Verification
Each case is a Chromium test against a real cluster. Three fixes were removed again as a check (the patching, the order
of Cancel, and the `localhost` origin), and each made its test fail.

A selection is still shortened if it reaches into text that a late poll attributes to a new worker.
