# storage-4: a service could not connect again at a round trip of 250 ms

**Found by** an independent tester of the storage (a model).

**How it showed.** Requests succeeded with that delay until one connection was lost, and none afterwards.

**Cause.** About nine round trips of `open` shared one timeout of 2 s.

**Fix.** Each of its four steps has that timeout.

**Rejected options.** One longer timeout would detect a silent connection later.

**Test.** `test_open_succeeds_with_a_round_trip_of_300_milliseconds`.

**Cost.** A failing attempt can take 8 s. A limit remains: the handshake, with TLS and authentication, must take under 2 s.

That limit breaks no promise: such a database counts as unreachable, so new requests get 503 and settlements wait.
