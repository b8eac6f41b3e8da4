# clients-1: behind HAProxy, HTTP/2 clients took a cut answer for a complete one

## Found by

clients-1, independent tester of the clients (a model).

## How it showed

A router was killed after about 20 of 300 tokens. The JavaScript SDK, Chromium and curl all reported success.

## Cause

`deploy/haproxy.cfg` offered `h2` first. HAProxy 2.6 turns a chunked body that ends with a FIN into a clean end of the
HTTP/2 stream. Our only test of the file removed TLS and ALPN from it, so it never ran what browsers choose.

## Fix

The file offers only HTTP/1.1, where the missing last chunk reaches the client.

## Other attempts and options

A router cannot help: a killed process sends nothing, and the plain SDKs do not check for the last event. Newer versions
of HAProxy were not tested, so the file does not enable `h2` for them.

## Test

`tests/integration/test_proxies.py`: `test_client_that_offers_http_2_to_haproxy_notices_a_cut_response` keeps both
`bind` lines as shipped.

## Cost

A browser opens at most six connections to the balancer, and each answer needs its own TLS connection. Not measured. An
operator must install the new file.
