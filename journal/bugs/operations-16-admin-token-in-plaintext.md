# operations-16: commands sent the admin token unencrypted

## Found
operations-16, by an independent tester of the operators' tools (a model).

## How it showed
With an `http://` URL outside loopback, `status`, `drain` and `volunteer list` sent the token.

## Cause
Only the scheme's spelling was checked.

## Fix
`AdminClient` refuses such a URL without `--allow-plaintext`. `drain` skips those that the routers advertise.
`nobleflow chat` had the same mistake with API keys, and has the same check.

## Test
`tests/unit/test_admin_client.py`.

## Cost
Operators of a cluster without TLS must give `--allow-plaintext` or set `NOBLEFLOW_ALLOW_PLAINTEXT`.
