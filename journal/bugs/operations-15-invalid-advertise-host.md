# operations-15: a mistyped `advertise_host` kept the corrected router out

Found by the independent tester of operations (a model).

## How it showed
After one start with HOST:PORT, the router failed `quorum` with the correct value too.

## Cause
The peers' dialing task died of a `ConfigError`, and left its link in the table.

## Fix
The router refuses an invalid host at startup, and peers treat an invalid address as a failed connection.

## Tests
`test_link_to_an_invalid_address_is_reported_and_removed`, and two cases in `test_config.py`.

## Cost and limits
Not measured.
