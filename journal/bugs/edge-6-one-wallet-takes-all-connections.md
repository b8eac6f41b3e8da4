# edge-6: one wallet took all client connections of a process

Found as edge-6 by the independent tester of workers and the routers' ports (a model).

## How it showed

A wallet opened four readers for each of 600 streams, most of which waited for a slot. The connections of other wallets,
`/healthz` and `/admin` were closed without a response.

## Cause

A started reader is exempt from eviction, and nothing limited a wallet's readers in all.

## Fix

A wallet gets a further reader only while it has fewer than nine for each connection that has none. One wallet thus
takes 90% at most, and the next 90% of the rest. The owner of the stream counts, also with a resume token. The refusal
is 503, because another process may have room, and because the request may be a repeat.

## Failed attempts and rejected options

Evicting readers that get only keepalives would cut off streams in a long prefill or a handoff, and would not stop a
wallet that pays for its streams.

## Test

`test_readers_of_one_wallet_leave_connections_for_others` in `tests/simulation/admission/test_wallet_limits.py`.

## Cost

A deployment with a single wallet can use 90% of `max_connections` for streams.
