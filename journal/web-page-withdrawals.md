# The web page's unanswered requests

## Problem

A request that got no response may have been accepted. The page returned its prompt to the composer and remembered the key, in case the
user sent the same text again. A user who did not was charged for tokens that nobody saw, and a Cancel had no receipt to name
([web-1](bugs/web-1-page-drops-unanswered-turn.md)).

## Options

| Option | Result |
|---|---|
| Remember the key for the same question | [The previous fix](bugs/known-4-web-page-key.md). It depends on what the user does next. |
| On Cancel, repeat the request to get the receipt, and cancel that | Not built. It pays for what was written meanwhile, and starts a stream if the first attempt never arrived. |
| Keep repeating after a router's 503 too | Not built. Every open page would add load to an overloaded ledger. |
| **Repeat until a router answers, and withdraw what the page gives up** | Chosen. |

A turn without a receipt now has three ends: a receipt, a refusal, or Cancel. The last two put its key into a stored list, which the page sends to
`POST /v1/streams/close` until a router confirms. A refusal is included because an earlier attempt may have been accepted. This replaced the
list of unanswered questions. The routers refund such a caller in full, so the earlier objection, that an outage would lock the composer, is gone.

The page must send `Nobleflow-Attempt` with its own key. The report detaches only such connections. Any other that is half-open
would count as a second reader, and void the close.

## Test

Chromium connects through a SOCKS proxy that drops the `accepted` event and cuts the link. It keeps reading from the router, which is the worst case:
the router takes its caller for present, and writes the answer.

## Cost

Each refusal of the page costs one lookup in the ledger. A Cancel just before the receipt returns the prompt to the composer instead of
showing a cancelled answer. The list is in the tab's storage, like the credentials, so a tab that is closed during the outage sends nothing,
and the page says so.
