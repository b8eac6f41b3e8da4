# The ledger's identity

## Problem
An independent test of release 0.6.0 (run by a model) started the ledger for a few seconds on an empty directory, as after a reboot whose mount is late. The routers logged the replacement and went on.
They took two things from that ledger which no later step could undo: its cluster version, which ended every router of 0.5.0 for good (admin-1), and its refusals of the pending settlements (admin-10).

Three conditions limited the fix. A new cluster must start without another step. The link's handshake, in which both ends adopt the higher version, cannot change. And routers of 0.5.0 and 0.6.0 must be safe too,
because the ledger is upgraded first. Only the chosen options were built.

## Telling a first start from an accident
| Option | Verdict |
|---|---|
| `ledger init`, without which an empty directory is refused | Every documented first start would break. It also misses a wrong `--dsn`, and a ledger that an earlier accident left below the mount point. |
| A new ledger starts at version 1, and the first new router raises it | `key create` with limits would fail before the first router, three nodes would need etcd again, and refusals would still count. |
| Refuse every ledger that lacks a commit marker | Each restore would need a confirmation. |
| **A random id in the database, which routers store** | Chosen. It is a row of `fences`, so every backup has it, and 0.6.0 ignores it. It needs no new cluster version. |

An existing ledger gets its id from the first service of this release. So a backup from before that gets another, and an upgraded router has no id at first. One rule covers both: a ledger is also the same if it
knows any of the 16 writers whose commit markers the router has. That works with a service of 0.6.0 too.

| The confirmation | Verdict |
|---|---|
| A call to all routers | One that is down would refuse the ledger for good. |
| A flag in the ledger | A ledger that was confirmed once would be accepted in place of any later one. |
| **A row in the ledger that names the replaced id** | Chosen. The operator copies the id from the log, which also makes a slip unlikely. |

## The version
Each link to the ledger has its own `ClusterVersion`. The process adopts it after the probe has verified the ledger, and before any other frame.

An earlier release adopts the version in the handshake, so only the service can protect it. The ledger stores the version at which it was created. A release that lacks this version cannot have used that ledger,
so the service answers its handshake with version 1 and a range that excludes it. A standby has not read the ledger yet, so it announces nothing to earlier releases, and closes those links when it has.

The first design had four holes, found by following a wrong version through each process that can hold one.

- **The auditor** would carry the empty ledger's version to the real one. So only a router, whose id is stored, announces its version before the ledger is verified. It must, because the nodes of a restored backup of version 1 wait for it.
- **The service itself** would, if its PostgreSQL database is replaced while it runs. It exits then.
- **`status`** opens links to all ledger nodes, and adopted their versions.
- **A router on the same unmounted disk** is empty too, and would pass the version on to the others. A router without an id now asks the nearest routers first, for up to 5 s. Beside a router of an earlier release, it takes no higher version from a ledger.

An independent test then found [three](bugs/identity-1-restore-needs-a-router.md) [more](bugs/identity-2-late-mount-finalizes-upgrade.md) [holes](bugs/identity-3-empty-routers-skip-the-wait.md).

## What remains
- An empty router that reaches no router with an id trusts the first ledger. That cannot be told from a new cluster.
- Commands know no id. `wallet create` on the wrong ledger succeeds, and is lost with that ledger.
- A ledger that 0.6.0 creates still raises routers of 0.5.0.

## Cost
A service reads the identity in one more transaction each time it opens the database, so also in a failover. A client's first probe always has an operation. The first router of a new cluster with seeds waits for all of them, or for 5 s.
Nothing changes for a request.
