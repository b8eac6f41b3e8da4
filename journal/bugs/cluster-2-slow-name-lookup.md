# cluster-2: no link opened while the first name server was down

Found by the independent tester of networks (a model).

## How it showed
After a network fault of 5 s, all routers failed `quorum`.

## Cause
The lookup counted toward the connection timeout, and its late result was discarded.

## Fix
A host's lookup outlives its callers. If it fails or takes over 0.25 s, the previous addresses are used.

## Tests
`test_lookup_that_outlasts_its_caller_serves_the_next_attempt`.

## Cost and limits
With a slow name server, an attempt may use an outdated address; not measured.
