# readers-2: a close through a transport was forgotten after a failover

Found as readers-2 by an independent tester of the fixes of clients-5 and load-2 (a model). Those fixes caused it.

## How it showed

The path to a router failed, the transport continued at another, and the user stopped the answer 1.6 s after the fault.
The stream was not cancelled, and its credits stayed reserved.

## Cause

The call's own half-open connection stayed attached for 4 to 5 s, so it counted as another reader that had outlasted the
close.

## Fix

A subscription says whether it is an attempt of the transport's call. A reported close detaches all of those, and the
leader refuses further ones.

## Failed attempts and rejected options

Verifying all readers again would stop the billing, but a half-open connection cannot be told from a slow reader within
the 2 s.

## Test

`test_half_open_connection_of_the_closed_call_is_no_other_reader` in `tests/simulation/billing/test_cancellations.py`.

## Cost

One more field in a message between routers.
