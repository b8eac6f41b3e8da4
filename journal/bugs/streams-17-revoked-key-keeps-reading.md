# streams-17: a revoked key's open connection kept receiving another key's answer

**Found by** an independent tester of streams (a model).

**How it showed.** A key that read a stream of another key of its wallet got tokens long after its revocation, and kept
that stream billed.

**Cause.** A revocation cancelled only the streams that the key had created. A credential was checked only at the start
of a request.

**Fix.** A connection remembers the credential of its current request. When the revocations or the signing secrets
change, the router resets each unfinished response of an invalid key or resume token.

**Rejected options.** An immediate reset would keep the `cancelled` end from the readers of the key's own streams, so
the reset follows after 1.5 s.

**Test.** `test_revoked_key_stops_reading_the_stream_of_another_key`.

**Cost.** One pass over the connections after each change; not measured.
