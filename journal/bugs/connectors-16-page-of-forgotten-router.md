# connectors-16: the web page stopped working once the cluster forgot its router

Found as connectors-16 by the independent tester of the clients, connectors and web page (a model).

## How it showed

After a drain of the page's router, and the member retention or a restart of the others, the page said that no router
answers beside three healthy ones.

## Cause

CORS allowed only the origins of current members.

## Fix

The page fetches its router's signature of that router's own origin from `/origin-token`, and sends it to the others as
`origin_token`. It is in the query because a preflight carries no header values. Verifying it needs no state. It
replaces no credential.

## Failed attempts and rejected options

Remembering former origins fails at routers that restarted or joined later. Allowing every origin would remove
`cors_origins`.

## Test

`test_page_continues_at_a_router_that_does_not_know_its_origin`, in Chromium, and
`test_origin_token_allows_only_the_origin_of_the_router_that_issued_it`.

## Cost

One more request when the page loads. A former router's origin passes CORS with its token until the signing secret is
retired.
