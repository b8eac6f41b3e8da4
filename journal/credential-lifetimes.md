# Ending what a credential started

## Problem

Credentials are signed and checked once, when a connection opens. Outside tests of the first release found what that
leaves running: workers stayed connected and paid after their signing secret was retired, and a revoked key's streams
kept billing, with resume tokens that still worked. Each router's cluster secret also yielded PostgreSQL superuser certificates.

## Revocation

| Option | Result |
|---|---|
| Close the client connections of an invalid key | Billing follows the reader, but a background stream has none. |
| The leader cancels when it learns of a revocation | Misses a stream that it takes over later, and a retired secret, which the ledger does not know. |
| Each process checks its streams and workers on every revocation, and once a second | Chosen. A few set lookups per stream and second. |

A stream records a 4-byte id of the secret that signed its key. A resume token carries that id and a digest of the key's
ids, so a router refuses it without asking the stream, and a browser learns nothing about the wallet.

A reissue needs no counter. It appends "worker W now uses credential C" to the revocation log, and routers refuse the ids
that an entry has replaced. Accepting only the newest id was rejected: the new credential would be refused, permanently
for the agent, in the half second before its entry reaches a router.

The management token is a list of its own. Deriving it from the admin token, as the metrics token is, would have needed
no upgrade step, but would let every holder of the admin token create credits.

## Renewal

Retiring the signing secret took a fleet of 8 workers to 0, including one whose file had been replaced, and `status`
exited with 0. Routers now sign a connected worker's credential again, with the same ids, so revocations still apply.

| Question | Choice | Instead of |
|---|---|---|
| How does it travel? | As a last element of `earnings`, which is already paced and repeated. Old workers ignore it. | A new frame, on which old workers disconnect, so `hello` would have to announce support. |
| How does a router know that it was stored? | The worker writes its file and then reconnects, keeping its jobs. | An acknowledgement, which would leave the spare connection on the old credential. |
| What if a new credential is refused? | The worker returns to its previous one. | Exiting, which would turn one router with an outdated secrets file into the loss of the fleet. |
| What after a leak? | `--leaked` turns renewal off, since a forged credential is indistinguishable. | Renewing connections older than the leak, whose time nobody knows. |

The list of old credentials covers only connected workers. Covering the others would need a ledger write for each renewal.

Certificates are reloaded too. The first version swapped contexts in an SNI callback, the usual way in Python. The ledger
service died at its next handshake, presumably because aiofastnet creates sessions without the Python object that the callback
expects. Links now load the new files into their listening context. OpenSSL keeps one certificate per key algorithm there,
so a change of algorithm is refused instead of leaving the old one in use. Ledger services have no metrics port, so each
router makes a handshake with them every 10 s, which also shows what a standby really serves.

## The ledger secret

Ledger nodes already rotate their secret in three steps while they serve. So the upgrade is a rotation whose first
step is prepared: `secrets split` writes a file that presents the old cluster secret and also trusts a new one, and
upgraded nodes work beside old ones. `promote` and `retire` follow.

One trial upgraded a running `dev --ledger postgres` of release 0.1.0, with its routers left at 0.1.0 and one client
sending requests without pause. It took 114 s, with the migration to schema 2. None of 1,499 requests failed, the longest
gap was 0.8 s, and the audit matched the client's count. The cluster secret opened a superuser session on all three nodes
before, and on none after.

## Output

`receipt list --json` stopped at 64 KiB on a slow pipe with `PYTHONUNBUFFERED=1`. Python's unbuffered text stream
ignores a partial write, and a signal or a non-blocking pipe causes one. Commands now reopen their streams with a buffer.

`status` printed a token that ended in CR, because `http.client` quotes an invalid header. The same kind of leak was in
usage errors (a key given in place of its id) and in asyncpg's error for a password with `#`. So tokens are checked before
use, and error messages pass through one redaction.
