# closes-3: the blocking transport dropped an open response

**Found by** the fixer of [connectors-18](connectors-18-interrupted-read-skips-tokens.md) (a model), in a search for the
same mistake.

**How it showed.** A signal handler raised just as a streaming response arrived. The stream stayed open, and the
application had no object to close.

**Cause.** The loop's thread completed the call while the caller's thread was leaving its wait.

**Fix.** The transport closes a response that its caller did not get.

**Test.** `test_transport_call_that_is_interrupted_as_its_response_arrives_is_closed`.

**Cost.** The exception waits for that close.
