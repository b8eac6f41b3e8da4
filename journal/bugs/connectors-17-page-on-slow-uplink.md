# connectors-17: on a slow uplink, the web page never got a long prompt accepted

Found as connectors-17 by the independent tester of the clients, connectors and web page (a model).

## How it showed

Every Send of 125 kB at 128 kbit/s failed after 13 s. A plain request took 8.3 s.

## Cause

The page's retry timeout of 2 s ended the call after the first round, before the longer timeouts of clients-19 applied.
So did any short retry timeout, in every client.

## Fix

A body above 16 kB that has timed out at every router gets one round with the longer timeouts, whatever the retry
timeout. The same Send now completes after 38 s.

## Failed attempts and rejected options

A longer retry timeout for the page would also hide refused connections and overload for that long.

## Test

In `tests/unit/client/test_disconnection.py`: `TestShortRetryTimeoutAllowsOneSlowUpload`.

## Cost

If all routers are silent, such a request fails one round later, in which each attempt has 26 s.
