# Invitations and a volunteer's standing

## Problem

The operator created each credential and sent it to its volunteer, which does not scale to 30,000 strangers. Volunteers could not read their earnings without the router's
extra and the cluster's secrets. In a trial, a worker with poor Wi-Fi was paid for none of 20 answers, and nothing told it why.

## Invitations

| Question | Choice | Rejected |
|---|---|---|
| Who counts? | The ledger, in the transaction that records the worker. | The routers, which cannot agree on a count. Or numbered, pre-signed credentials, which two volunteers could pick at once. |
| What makes a repeat free? | The worker stores a random secret before its first request, and the worker's id is a hash of it. | An id that the volunteer chooses: the request would then return another volunteer's credential. |
| What does a repeat get after a reissue? | A refusal. | The current credential, which would undo the reissue for whoever has the secret. |
| Where is the request sent? | The worker port, under the path of the upgrade. | The client port, which volunteers do not know. Another path, which every load balancer would have to learn. |
| Where is the credential stored? | In a file that is named after the router. | One file for all: joining a second cluster would send it the first one's credential. |
| Which rows? | Five in `fences` for an invitation, and one for a worker. | New tables, with a migration, a mirror and a repair in two dialects. Pages, which a ledger without the log lacks. |

The token only proves that the operator issued the id, so a forged one costs the ledger nothing. The limits are in the ledger. A router process has at most four open requests for one invitation or worker, and 32 in all.

## Standing

One struct, `WorkerStatus`, is the operator's row, the answer to `nobleflow standing`, and a field of the `earnings` frame, so the three cannot differ. The request is plain HTTP because a suspended worker's `hello` is refused, and a second
`hello` would displace the running worker.

A settlement names the cause for each worker that earns nothing, and the log counts it in that worker's row. A stream without a handoff sends an empty tuple. Two alternatives were rejected without being built: counts in the routers are lost at a restart, and
receipts have no index by worker. So the standing has lifetime counts, and no list of the single answers.

## Unknown ids

`volunteer enroll` has always worked without a ledger, so a complete list cannot exist. It now records the id if it can, and a router records each worker that [connects](shared-credentials.md). What remains needs `--allow-unknown`, as for keys.

## Measurements

One run each, on three routers and SQLite, with the clients, on three cores of a busy machine.

| Operation | Time |
|---|---|
| One redemption, or one standing (median of 20) | 22 ms and 20 ms, which is the ledger's batch interval |
| 980 redemptions at once, for the last 880 of 900 enrollments | 14 s, with 2,759 answers of 429 and the worker's backoff. Exactly 880 succeeded. |
| `volunteer list` of 30,902 workers, sorted or as JSON | 2.1 s and 1.0 s |
| Enrolling 1,000 ids through the management API | 0.3 s |

## What remains

An invitation has no expiry, and counts workers instead of people. A restore of the ledger lowers its count. A revoked volunteer cannot read the standing.
