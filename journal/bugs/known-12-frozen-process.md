# known-12: A frozen router process kept taking connections

## Found by

known-12, an admitted limit that an independent tester (a model) reproduced.

## How it showed

60 s after SIGSTOP to one of two processes, half of the router's new connections got no byte.

## Cause

The supervisor noticed only exits, and the process kept its `SO_REUSEPORT` listener.

## Fix

The event loop sets a byte of shared memory twice a second. After 20 s without it, the supervisor kills and restarts the
process. Only time in which the supervisor ran counts, so a pause of the whole machine kills nothing.

## Other attempts and options

A timeout of a few seconds would turn a full garbage collection or swapping into a crash. The start of a process is not
timed, because reading the journal may take long, and it has no listener yet.

## Test

`tests/unit/router/test_supervisor.py`.

## Cost

Connections that reach the frozen process still wait for up to 20 s, and are then reset.
