# interrupts-2: the Python transport raised an error for a complete answer

**Found by** an independent tester of the fixes to the clients (a model).

**How it showed.** A stream was closed at its last event, and read again by `get_final_response()` or its loop. That
raised `APIConnectionError`.

**Cause.** Since the fix of [connectors-14](connectors-14-close-during-backoff.md), every read after a close raised.

**Fix.** A closed stream returns the events that it has received, and raises only if the last one is missing. Nothing
else was tried.

**Test.** `test_transport_stream_that_is_closed_at_its_last_chunk_ends_normally`.

**Cost.** None.
