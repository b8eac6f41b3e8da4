# Cluster versions

## Problem

Every upgrade up to 0.5.0 needed a full stop, and the last one failed every open call of a plain OpenAI SDK. Nothing negotiated a
version. An unknown journal record raises in a follower, a service exited on any later schema, and a node of the previous release
that was promoted after a migration stopped the ledger (failover-5). When a tester did roll an upgrade from 0.4.0,
[settlements were lost](bugs/undecodable-settlement.md).

## Decision

One number, the cluster version, says what may be written. [The manual](../docs/versions.md) has the rules.

**It travels on the links.** The handshake carries each side's range and version, and both adopt the higher version. A later rise is a
notice on every open link, before the next frame. The receiver syncs its file before it handles that frame. So no process holds data
of version 2 on a disk that says 1, and the same code covers routers, ledger services and commands. The notice uses a length that no
frame may have, so it is found in the branch that already refused such a frame. A frame, and so a token, costs no further instruction.

**An operator raises it.** `upgrade finalize` asks every router that is not retired, as a revocation does, and opens a link to
every ledger node.

**Migrations are of two kinds.** One that only adds tables, views or indexes runs when the first upgraded service becomes active. Any
other waits for the version. The ledger's copy of the version is a row of `fences`, so it has both copies and needed no schema change.

## Options

None of these was built or measured.

| Option | Why not |
|---|---|
| Rise by itself once all nodes are upgraded | The last restart would end the chance to turn back, just when the whole cluster first runs the new code. |
| Store it only in the ledger | A restore would lower it, and a follower could receive a new record before its next poll. |
| Spread it by gossip | A record can overtake gossip. The follower would then store data that its version file does not admit. |
| Let followers skip unknown records | The replicas of a stream would differ, and an older leader would bill from the wrong state. |
| Let a new column count as an expansion | The PostgreSQL adapter writes arrays of whole rows, for speed, and reads `SELECT *`. An earlier service fails on any new column. |
| Store a schema's minimum reader in the database | The cluster version already says it, because a breaking migration runs only after the rise. |

A version that spreads by itself and never falls makes one wrong value fatal. So the file has a checksum, the notice has an HMAC, and
SQLite's row is read from both files. A damaged file counts as version 1, and the next link corrects it.

A first idea was to give a node without a stored version the oldest one of its range. One wrongly installed router with an empty disk
would then have raised the version of the whole cluster. It counts as version 1 instead. The first release that drops version 1 must
therefore add a way to start a new cluster.

## Measurements

`tests/integration/upgrade/test_rolling_upgrade.py` has three routers, three PostgreSQL nodes, HAProxy and seven SDK callers. It replaces
a node's release 16 times, once by SIGKILL, turns back completely after five of six nodes, and finalizes. The later side is this source
with one more record and two more migrations. All processes shared three cores of a busy machine.

| Run | Calls | Failed | Longest gap between tokens | Longest wait for the first token |
|---|---|---|---|---|
| 1 (its final audit failed, because the test's own client was of version 1) | 567 | 0 | 0.34 s | 1.57 s |
| 2 | 626 | 0 | 0.34 s | 1.58 s |

With the record's gate removed, the test fails.

Since 0.6.0 the test starts from the real 0.5.0, has eleven callers, and kills a router before and after `finalize`. In its first such run, on three busy cores,
1,337 calls completed, the longest gap between tokens was 0.32 s, and the longest wait for a first token 3.3 s. It now asserts the limit of 2 s for gaps, so it runs in the real-time step.

Version 2 adds no record type, but gates fields of existing ones. The test crosses `Accept.reserved_token_count` with its ledger operation
`ExtendReservation`: a small wallet's stream reserves everything at version 1 and a part at version 2, and survives its router's crash both times.
It also crosses `CloseIdempotencyKey`, and the ledger's switch to the log.

## Limits

- A streaming chat call fails if its own connection ends at the router that crashes. HAProxy has sent the status by then and cannot resume a body, the protocol has no
  cursor, and the SDK retries only before the body. Chat calls run through both crashes, and all others must complete. The test repeats a cut one with its key,
  four times in that run, and requires the same text and one charge. Our SDK transports do continue such a call.
- A node that is turned back between the check and the rise exits when it learns the version, and must be upgraded again.
- A router with an empty or old disk opens its journal before its first link tells it to exit.
- The snapshot test checks that a new type declares its version, and only the upgrade test checks that the code obeys it.
